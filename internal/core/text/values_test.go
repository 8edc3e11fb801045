package text

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

func writeValues(d *Doc, v *Values, patches ...Patch) Change {
	return d.Apply(&Edit{Base: d.Version(), Seen: d.Version(), Key: d.Version().Sum(), Patches: patches, Values: v})
}

// withLooks shows the value of the key "k" in brackets after each run that has one.
func withLooks(d *Doc) string {
	var out strings.Builder
	at := 0
	for r := range d.Runs(d.Version(), 0, math.MaxInt) {
		words := d.Slice(d.Version(), at, at+r.Length)
		if at += r.Length; r.Look != "" {
			words = fmt.Sprintf("[%s %s]", words, r.Look.Get("k"))
		}
		out.WriteString(words)
	}
	return out.String()
}

func paintK(from, to int, value string, reaches bool) *Values {
	return &Values{Paints: []Paint{{from, to, "k", value, reaches}}}
}

func lookK(length int, value string) *Values {
	return &Values{Looks: []Run{{length, Look("").With("k", value)}}}
}

// inEveryOrder applies edits to "abcde", if d is nil, in each order that their bases allow. After each edit it goes on
// both without purging, and having purged all that it may. An edit's Base counts from the text's own insert.
func inEveryOrder(d *Doc, edits []Edit, check func(*Doc)) {
	if d == nil {
		d = New()
		write(d, Patch{Insert: "abcde"})
	}
	if len(edits) == 0 {
		check(d)
	}
	for i, e := range edits {
		e.Base[0]++
		isNext := !slices.ContainsFunc(edits[:i], func(earlier Edit) bool { return earlier.Site == e.Site })
		if !isNext || !d.Version().Includes(e.Base) {
			continue
		}
		next, rest := must(Decode(d.Freeze().Encode())), slices.Delete(slices.Clone(edits), i, i+1)
		next.Apply(&e)
		inEveryOrder(next, rest, check)
		watermark := next.Version()
		for _, later := range rest {
			later.Base[0]++
			watermark = watermark.Meet(later.Base)
		}
		next.Settle(watermark)
		tidyAll(next)
		inEveryOrder(next, rest, check)
	}
}

func TestLooksAreTheSameInEveryOrder(t *testing.T) {
	t.Parallel()
	insert := func(at int) []Patch { return []Patch{{At: at, Insert: "X"}} }
	undo := paintK(0, 3, "undo", false)
	undo.Strength = Undoing
	for name, c := range map[string]struct {
		edits []Edit
		want  string
	}{
		"a paint reaches only what is strictly inside": {[]Edit{
			{Site: 0, Key: 1, Values: paintK(1, 4, "1", true)},
			{Site: 1, Key: 2, Patches: []Patch{{At: 1, Insert: "X"}, {At: 2, Insert: "Y"}, {At: 4, Insert: "Z"}}},
		}, "aX[bYcd 1]Ze"},
		"a paint that does not reach leaves inserts alone": {[]Edit{
			{Site: 0, Key: 1, Values: paintK(1, 4, "1", false)},
			{Site: 1, Key: 2, Patches: insert(2), Values: lookK(1, "own")},
		}, "a[b 1][X own][cd 1]e"},
		"it spares its own edit's inserts, and later ones": {[]Edit{
			{Site: 0, Key: 1, Patches: insert(2), Values: paintK(1, 4, "1", true)},
			{Site: 1, Key: 2, Base: mesh.Vector{1}, Patches: insert(4)},
		}, "a[b 1]X[c 1]X[d 1]e"},
		"it reaches past an insert that it spares": {[]Edit{
			{Site: 0, Key: 1, Values: paintK(1, 4, "1", true)},
			{Site: 1, Key: 2, Base: mesh.Vector{1}, Patches: insert(2)},
			{Site: 2, Key: 3, Patches: []Patch{{At: 2, Insert: "Y"}}},
		}, "a[b 1]X[Ycd 1]e"},
		"it reaches when its ends have been purged": {[]Edit{
			{Site: 0, Key: 1, Values: paintK(1, 4, "1", true)},
			{Site: 1, Key: 2, Patches: []Patch{{At: 1, Delete: 1}, {At: 3, Delete: 1}}},
			{Site: 1, Key: 3, Base: mesh.Vector{0, 1}, Patches: []Patch{{At: 1, Insert: "X"}, {At: 2, Insert: "Y"}}},
		}, "aX[cY 1]e"},
		"a settled paint still beats a concurrent undo": {[]Edit{
			{Site: 0, Key: 1, Values: paintK(2, 5, "1", false)},
			{Site: 1, Key: 2, Values: undo},
			{Site: 2, Key: 3, Base: mesh.Vector{1}, Patches: insert(0)},
		}, "X[ab undo][cde 1]"},
		"a settled paint still loses to a concurrent paint with a greater key": {[]Edit{
			{Site: 0, Key: 1, Values: paintK(2, 5, "1", false)},
			{Site: 1, Key: 2, Values: paintK(0, 3, "2", false)},
			{Site: 2, Key: 3, Base: mesh.Vector{1}, Patches: insert(0)},
		}, "X[abc 2][de 1]"},
		"an undo replaces what it has seen": {[]Edit{
			{Site: 0, Key: 1, Values: paintK(2, 5, "1", false)},
			{Site: 1, Key: 2, Base: mesh.Vector{1}, Values: undo},
		}, "[abc undo][de 1]"},
		"who has seen one copy has seen them all": {[]Edit{
			{Site: 0, Key: 1, Values: paintK(0, 5, "1", true)},
			{Site: 1, Key: 1, Values: paintK(0, 5, "1", true)},
			{Site: 2, Key: 3, Base: mesh.Vector{1}, Patches: insert(4), Values: undo},
		}, "[abc undo][d 1]X[e 1]"},
		"a copy that reaches further does so even once the other has been replaced": {[]Edit{
			{Site: 0, Key: 1, Values: paintK(1, 3, "1", true)},
			{Site: 1, Key: 1, Values: paintK(1, 5, "1", true)},
			{Site: 0, Key: 2, Base: mesh.Vector{1}, Values: paintK(2, 3, "2", false)},
			{Site: 2, Key: 3, Base: mesh.Vector{2}, Patches: insert(3)},
		}, "a[b 1][c 2][Xde 1]"},
		"of copies' looks the greatest holds": {[]Edit{
			{Site: 0, Key: 1, Patches: insert(1), Values: lookK(1, "1")},
			{Site: 1, Key: 1, Patches: insert(1), Values: lookK(1, "2")},
			{Site: 2, Key: 1, Patches: insert(1)},
		}, "a[X 2]bcde"},
		"a paint on one copy's insert holds over every copy's look": {[]Edit{
			{Site: 0, Key: 1, Patches: insert(1), Values: lookK(1, "1")},
			{Site: 1, Key: 1, Patches: insert(1), Values: lookK(1, "2")},
			{Site: 0, Key: 2, Base: mesh.Vector{1}, Values: paintK(1, 2, "0", false)},
			{Site: 2, Key: 3, Base: mesh.Vector{2}, Patches: insert(0)},
		}, "Xa[X 0]bcde"},
	} {
		results := map[string]bool{}
		inEveryOrder(nil, c.edits, func(d *Doc) { results[withLooks(d)] = true })
		if len(results) != 1 || !results[c.want] {
			t.Errorf("%s: got %v, want %s", name, results, c.want)
		}
	}
}

func TestARegisterKeepsItsConcurrentHeads(t *testing.T) {
	set := func(value string, s Strength) *Values { return &Values{Writes: []Write{{"k", value}}, Strength: s} }
	edits := []Edit{
		{Site: 0, Key: 9, Values: set("replaced", Editing)},
		{Site: 0, Key: 8, Base: mesh.Vector{1}, Values: set("undo", Undoing)},
		{Site: 1, Key: 1, Base: mesh.Vector{1}, Values: set("", Editing)},
		{Site: 2, Key: 3, Values: set("3", Editing)},
		{Site: 2, Key: 2, Values: set("2", Editing)},
	}
	want := []Head{{"", Editing}, {"3", Editing}, {"2", Editing}, {"undo", Undoing}}
	inEveryOrder(nil, edits, func(d *Doc) {
		if got := d.Heads(d.Version(), "k"); !slices.Equal(got, want) {
			t.Fatalf("the heads are %v, want %v", got, want)
		}
	})
}

func TestValuesThatDoNotFitAreRejected(t *testing.T) {
	for name, v := range map[string]*Values{
		"more looks than characters": lookK(3, "1"),
		"a negative run":             {Looks: []Run{{Length: -1}}},
		"runs that overflow":         {Looks: []Run{{Length: 1}, {Length: math.MaxInt}}},
		"no look":                    {Looks: []Run{{1, "bold"}}},
		"a paint past the base":      paintK(0, 4, "1", false),
		"a paint before it":          paintK(-1, 1, "1", false),
		"a paint backwards":          paintK(2, 1, "1", false),
		"a paint of no key":          {Paints: []Paint{{To: 1}}},
		"paints that overlap":        {Paints: []Paint{{From: 1, To: 3, Key: "k"}, {To: 1, Key: "l"}, {To: 2, Key: "k"}}},
		"two writes of a key":        {Writes: []Write{{"k", "1"}, {"l", "1"}, {"k", "1"}}},
		"an unknown strength":        {Writes: []Write{{"k", "1"}}, Strength: Editing + 1},
	} {
		d := New()
		write(d, Patch{Insert: "Fee"})
		if !writeValues(d, v, Patch{Insert: "né"}).Rejected || withLooks(d) != "Fee" || d.MayHaveValues() {
			t.Errorf("%s: it was accepted, and gave %q", name, withLooks(d))
		}
	}
}

func TestValuesSurviveTheirCodec(t *testing.T) {
	w := newWorld(t, 0)
	w.valueHabit = 4
	for range 200 {
		v := w.someValues([]Patch{{Insert: "The Buyer pays."}}, 300)
		var encoded wire.Writer
		WriteValues(&encoded, v)
		r := wire.NewReader(encoded)
		if got := ReadValues(r); r.End() != nil || !reflect.DeepEqual(got, v) {
			t.Fatalf("read %+v, want %+v, with error %v", got, v, r.End())
		}
		r = wire.NewReader(encoded[:w.IntN(len(encoded))])
		if ReadValues(r); r.Err() == nil {
			t.Fatalf("the start of %+v was read without an error", v)
		}
	}
}

func TestAColdLogKeepsAnEditThatHasOnlyValues(t *testing.T) {
	var log editLog
	log.append(&Edit{Patches: []Patch{{Insert: "Fee"}}, Values: lookK(2, "1")}, mesh.Vector{})
	d := New()
	if err := log.replay(d); err != nil || withLooks(d) != "[Fe 1]e" {
		t.Errorf("the replay gives %q, and the error %v", withLooks(d), err)
	}
}

func TestAPlainDocumentStoresNoValues(t *testing.T) {
	d := fragmented(1000)
	writeValues(d, &Values{}, Patch{Insert: "x"})
	for l := range d.leaves {
		if l.looks != nil {
			t.Fatal("a leaf has looks")
		}
	}
	if d.MayHaveValues() {
		t.Error("it counts as having values")
	}
}

// Two sites write without ever having seen each other's last edit, so the writes never all settle.
func TestValuesDoNotGrowWithTheEdits(t *testing.T) {
	t.Parallel()
	d := New()
	write(d, Patch{Insert: strings.Repeat("The Buyer pays. ", 100)})
	var sizes []int
	for round := range 2000 {
		base, id := d.Version(), fmt.Sprint(10_000+round)
		for site := range mesh.Site(2) {
			d.Apply(&Edit{Site: site, Base: base, Key: uint64(2*round) + uint64(site), Patches: []Patch{{At: 8 + 8*int(site), Delete: 1, Insert: "x"}}, Values: &Values{
				Looks:  []Run{{1, Look("").With(id, "1")}},
				Paints: []Paint{{0, 1000, "k", id, true}, {100, 200, id, "1", false}, {100, 200, fmt.Sprint(9999 + round), "", false}},
				Writes: []Write{{"k", id}, {id, "1"}, {fmt.Sprint(9999 + round), ""}},
			}})
		}
		d.Settle(base.Join(mesh.Vector{d.Version()[0]}))
		tidyAll(d)
		if round == 200 || round == 1999 {
			sizes = append(sizes, d.registers.weight+weighLooks(d.leaves))
		}
	}
	if sizes[1] > sizes[0]*11/10 {
		t.Errorf("the values grew from %d bytes to %d", sizes[0], sizes[1])
	}
}

func TestManyAndLargeRegistersSurviveAnImage(t *testing.T) {
	t.Parallel()
	d, v := New(), &Values{Writes: []Write{{"part", strings.Repeat("<w:p/>", 1<<20)}}}
	for i := range 30_000 {
		v.Writes = append(v.Writes, Write{fmt.Sprintf("p/%016x", uint64(PinIDOf(uint64(i), 0))), fmt.Sprint(i)})
	}
	writeValues(d, v)
	before := d.Freeze()
	want := listRegisters(before, d.Version(), "")
	d.Settle(d.Version())
	steps := 0
	for more := true; more; steps++ {
		if more = d.Tidy(); steps == 3 {
			d = must(Decode(d.Freeze().Encode()))
		}
	}
	d = must(Decode(d.Freeze().Encode()))
	if got := listRegisters(d, d.Version(), ""); len(got) != len(v.Writes) || !reflect.DeepEqual(got, want) || unfoldedValues(d) > 0 || steps < 10 {
		t.Errorf("%d steps left %d registers, of which %d are not folded", steps, len(got), unfoldedValues(d))
	}
	for i := range v.Writes {
		v.Writes[i].Value = ""
	}
	writeValues(d, v)
	if settled(d).registers != (registers{}) || !reflect.DeepEqual(listRegisters(before, before.Version(), ""), want) {
		t.Error("the removed registers left a trace, or a Frozen lost them")
	}
}

func settled(d *Doc) *Doc {
	d.Settle(d.Version())
	tidyAll(d)
	return d
}

// wordLike imports a contract. Each paragraph has 100 characters in three or four runs, and a look of its own on its end.
func wordLike(paragraphs int) *Edit {
	r, looks := rand.New(rand.NewPCG(1, 2)), make([]Look, 300)
	for i := range looks {
		looks[i] = Look("").With("font", "Times New Roman").With("size", fmt.Sprint(i%20)).With("style", fmt.Sprint("Body", i/20))
	}
	v := &Values{}
	for i := range paragraphs {
		runs := 3 + bit(i%3 == 0)
		for k := range runs {
			v.Looks = append(v.Looks, Run{99*(k+1)/runs - 99*k/runs, looks[r.IntN(len(looks))]})
		}
		v.Looks = append(v.Looks, Run{1, Look("").With("paragraph", fmt.Sprintf("%016x", r.Uint64()))})
	}
	text := strings.Repeat(strings.Repeat("The Buyer pays. ", 7)[:99]+"\n", paragraphs)
	return &Edit{Patches: []Patch{{Insert: text}}, Values: v}
}

// withProperties gives each of n paragraphs a register.
func withProperties(d *Doc, n int) *Doc {
	v := &Values{}
	for i := range n {
		v.Writes = append(v.Writes, Write{fmt.Sprintf("p/%016x/style", uint64(PinIDOf(uint64(i), 0))), fmt.Sprint("Heading", i%9)})
	}
	writeValues(d, v)
	return d
}

func applied(e *Edit) *Doc {
	d := New()
	d.Apply(e)
	return d
}

// BenchmarkWordLike has 3 million characters, with and without their 130,000 runs.
func BenchmarkWordLike(b *testing.B) {
	for _, name := range []string{"plain", "looks"} {
		b.Run(name, func(b *testing.B) {
			var d *Doc
			without := liveHeap()
			e := wordLike(30_000)
			if name == "plain" {
				e.Values = nil
			}
			for b.Loop() {
				d = applied(e)
			}
			var encoded wire.Writer
			WriteValues(&encoded, cmp.Or(e.Values, &Values{}))
			b.ReportMetric(float64(len(encoded))/1e6, "logged-MB")
			settled(d)
			b.ReportMetric(float64(liveHeap()-without)/1e6, "heap-MB")
			b.ReportMetric(float64(d.Weight())/1e6, "weight-MB")
			var image []byte
			b.ReportMetric(fastest(func() { image = d.Freeze().Encode() }), "encode-ms")
			b.ReportMetric(float64(len(image))/1e6, "encoded-MB")
			b.ReportMetric(fastest(func() { d = must(Decode(image)) }), "decode-ms")
			reportTyping(b, d)
			b.ReportMetric(fastest(func() { lastLook(d, 0, math.MaxInt) }), "all-runs-ms")
			b.ReportMetric(fastest(func() { writeValues(d, paintK(0, 3e6, "1", true)) }), "paint-all-ms")
			b.ReportMetric(fastest(func() { lastLook(d, 0, math.MaxInt) }), "all-painted-runs-ms")
			b.ReportMetric(fastest(func() { writeValues(d, paintK(0, 3e6, fmt.Sprint(d.Version()), true)); settled(d) }), "fold-all-ms")
		})
	}
}

func lastLook(d *Doc, from, to int) (last Look) {
	for r := range d.Runs(d.Version(), from, to) {
		last = r.Look
	}
	return last
}

// reportTyping types all over the text. A keystroke looks like the character before it.
func reportTyping(b *testing.B, d *Doc) {
	const count = 20_000
	r := rand.New(rand.NewPCG(3, 4))
	each := func(unit string, do func(at int)) {
		ms := fastest(func() {
			for range count {
				do(1 + r.IntN(3e6-100))
			}
		})
		b.ReportMetric(ms*1e3/count, unit)
	}
	each("keystroke-µs", func(at int) {
		var v *Values
		if d.MayHaveValues() {
			v = &Values{Looks: []Run{{1, lastLook(d, at-1, at)}}}
		}
		writeValues(d, v, Patch{At: at, Insert: "x"})
	})
	each("slice-µs", func(at int) { d.Slice(d.Version(), at, at+100) })
	each("runs-µs", func(at int) { lastLook(d, at, at+100) })
}

// BenchmarkRegisters writes 100,000 in one edit.
func BenchmarkRegisters(b *testing.B) {
	var d *Doc
	without := liveHeap()
	for b.Loop() {
		d = withProperties(New(), 100_000)
	}
	b.ReportMetric(float64(liveHeap()-without)/1e6, "unfolded-MB")
	settled(d)
	b.ReportMetric(float64(liveHeap()-without)/1e6, "heap-MB")
	image := d.Freeze().Encode()
	b.ReportMetric(float64(len(image))/1e6, "encoded-MB")
	b.ReportMetric(fastest(func() { must(Decode(image)) }), "decode-ms")
	b.ReportMetric(fastest(func() { d.Freeze(); withProperties(d, 1) }), "freeze-and-write-ms")
}
