package text

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func writePins(d *Doc, patches []Patch, pins ...Pin) Change {
	return d.Apply(&Edit{Base: d.Version(), Seen: d.Version(), Key: d.Version().Sum(), Patches: patches, Pins: pins})
}

// withPins shows each pin's data at its offset.
func withPins(d *Doc) string {
	text := d.Slice(d.Version(), 0, 1<<30)
	for _, p := range slices.Backward(slices.Collect(d.Pins(d.Version(), 0, 1<<30, AllPinKinds))) {
		text = text[:p.At] + p.Data + text[p.At:]
	}
	return text
}

func TestWhereTextLandsAmongPins(t *testing.T) {
	for _, c := range []struct {
		start, end Side
		patch      Patch
		want       string
	}{
		{Right, Left, Patch{4, 0, "new "}, "The new [Buyer] pays"},
		{Right, Left, Patch{9, 0, "s"}, "The [Buyer]s pays"},
		{Left, Right, Patch{9, 0, "s"}, "The [Buyers] pays"},
		{Right, Left, Patch{5, 4, "ank"}, "The [Bank] pays"},
		{Right, Left, Patch{4, 5, "Purchaser"}, "The Purchaser[] pays"},
		{Left, Left, Patch{4, 5, "Purchaser"}, "The [Purchaser] pays"},
	} {
		d := New()
		writePins(d, []Patch{{Insert: "The Buyer pays"}}, Pin{4, c.start, 4, "["}, Pin{9, c.end, 4, "]"})
		write(d, c.patch)
		before := withPins(d)
		d.Settle(d.Version())
		tidyAll(d)
		if after := withPins(d); before != c.want || after != c.want {
			t.Errorf("%+v gives %q, and %q once purged", c, before, after)
		}
	}
}

func TestPinsOutsideTheTextAreRejected(t *testing.T) {
	for _, p := range []Pin{{At: 3, Kind: 4}, {At: -1, Kind: 4}, {Side: 2, Kind: 4}, {Kind: 3}, {Kind: 32}} {
		if !writePins(New(), []Patch{{Insert: "né"}}, p).Rejected {
			t.Errorf("%+v was accepted", p)
		}
	}
}

// BenchmarkImport is one edit with 350,000 pins in 3 MB of text.
func BenchmarkImport(b *testing.B) {
	patches, pins := []Patch{{Insert: strings.Repeat("The Buyer pays. ", 3<<20/16)}}, make([]Pin, 350_000)
	for i := range pins {
		pins[i] = Pin{i * 8, Side(i % 2), 16, fmt.Sprintf("%0100d", i*i%101)}
	}
	var d *Doc
	without := liveHeap()
	for b.Loop() {
		d = New()
		writePins(d, patches, pins...)
	}
	b.ReportMetric(float64(liveHeap()-without)/1e6, "heap-MB")
	b.ReportMetric(float64(d.Weight())/1e6, "weight-MB")
	image := d.Freeze().Encode()
	b.ReportMetric(float64(len(image))/1e6, "encoded-MB")
	b.ReportMetric(fastest(func() { must(Decode(image)) }), "decode-ms")
	b.ReportMetric(fastest(func() { write(d, Patch{len(pins), 5, "shall"}) }), "edit-ms")
	b.ReportMetric(fastest(func() { _ = slices.Collect(d.Pins(d.Version(), 1e6, 1e6+100, AllPinKinds)) }), "range-ms")
}

func TestAnEditAppliesWithoutItsStrayPins(t *testing.T) {
	d := New()
	writePins(d, []Patch{{Insert: "Fee"}})
	e := &Edit{Base: d.Version(), Seen: d.Version(), Key: 7, Patches: []Patch{{At: 3, Insert: "s"}},
		Pins: []Pin{{At: 4, Kind: 4, Data: "]"}, {At: 5, Kind: 4}, {At: -1, Kind: 4}}, Unpins: []Unpin{{At: 4}}}
	e.DropStrayPins(3)
	if d.Apply(e); withPins(d) != "Fees]" {
		t.Errorf("the text is %q", withPins(d))
	}
}
