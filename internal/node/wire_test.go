package node

import (
	"reflect"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/wire"
)

var origin = time.Unix(1_800_000_000, 0)

func samples() []packed {
	author := Author{Name: "ada", Agent: true}
	return []packed{
		&Edit{Doc: "d", ID: "w:1", Base: "b", Tokens: 5, Hold: "h", Author: author, Patches: []Patch{{At: 1, Delete: 2, Insert: "é"}}},
		&Ack{Version: "v", Tokens: 5, Day: origin.UTC(), Duplicate: true, Overlap: true},
		&Text{Text: "é", Length: 9, Version: "v", Passages: []Passage{{From: 1, To: 2, Author: author, Overlap: true}}, asOf: origin.Add(-time.Second)},
		&update{Events: []byte("e"), Gap: true, Head: mark{Vector: [3]uint64{1, 2, 3}, Version: "v"}, AsOf: origin.Add(time.Second), Beat: true},
		&changes{[]Patch{{At: 1, Delete: 2, Insert: "é"}}, Text{Length: 9, Version: "v", asOf: origin}},
		&Inspection{Doc: "d", At: "v", Caller: "ada", Question: clause.Question{To: 9, Search: &clause.SearchQuery{Words: "é"}, Quotation: "<é>"}},
		&Inspected{Text{Length: 9, Version: "v", asOf: origin}, clause.Answer{Places: clause.Places{{From: 1, To: 2, Text: "é"}}}},
		&event{1},
		&excerpt{Range: feed.Range{From: 1, To: 2}, Text: "é"},
		&handoffState{1},
		&page{{Doc: "d", ID: "w:1", Tokens: 5}},
		&CatchUp{Doc: "d", Since: "s", After: "a", Own: []Edit{{Doc: "d", ID: "w:1", Base: "b", Author: author, Patches: []Patch{{At: 1}}}}},
		&CaughtUp{Version: "v", asOf: origin, SplitDiff: text.SplitDiff{Others: []Patch{{At: 1}}, Own: []Patch{{Insert: "é"}}, OwnDeleted: []Patch{{Delete: 1}}}},
	}
}

func roundTrip(t *testing.T, p packed) {
	var w wire.Writer
	pack(&w, p, origin)
	again := reflect.New(reflect.TypeOf(p).Elem()).Interface()
	if err := unpack(wire.NewReader(w), again, origin); err != nil || !reflect.DeepEqual(p, again) {
		t.Fatalf("%+v came back as %+v, %v", p, again, err)
	}
}

func TestForwardingLosesNothing(t *testing.T) {
	for _, sample := range samples() {
		roundTrip(t, sample)
	}
}

// The owner's clock is a year ahead, and the question took a second to reach it.
func TestForwardedReadNeverClaimsToBeFresherThanItIs(t *testing.T) {
	const skew = 365 * 24 * time.Hour
	sent, received := origin, origin.Add(time.Second)
	asOf := received.Add(-200 * time.Millisecond)
	var w wire.Writer
	pack(&w, &Text{asOf: asOf.Add(skew)}, received.Add(skew))
	var got Text
	if err := unpack(wire.NewReader(w), &got, sent); err != nil || !got.asOf.Equal(asOf.Add(-time.Second)) {
		t.Errorf("as of %v, where the truth is %v: %v", got.asOf, asOf, err)
	}
}

func FuzzUnpack(f *testing.F) {
	for i, sample := range samples() {
		var w wire.Writer
		pack(&w, sample, origin)
		f.Add(uint8(i), []byte(w))
	}
	f.Fuzz(func(t *testing.T, kind uint8, b []byte) {
		all := samples()
		p := reflect.New(reflect.TypeOf(all[int(kind)%len(all)]).Elem()).Interface().(packed)
		if unpack(wire.NewReader(b), p, origin) == nil {
			roundTrip(t, p)
		}
	})
}

func TestOnlyItsOwnerUsesAHold(t *testing.T) {
	const adas, anyones = "YWRhCmFkYTox", "Cnc6MQ" // "ada\nada:1" and "\nw:1"
	for _, c := range []struct {
		handle, user string
		ok           bool
	}{{adas, "ada", true}, {adas, "bob", false}, {adas, "", false}, {anyones, "bob", true}, {"!", "", false}, {"YWRh", "ada", false}} {
		if _, err := holdKey("deed", c.handle, c.user); (err == nil) != c.ok {
			t.Errorf("%q used by %q: %v", c.handle, c.user, err)
		}
	}
}
