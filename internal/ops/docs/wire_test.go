package docs

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/packtest"
	"quillmesh.dev/quillmesh/internal/wire"
)

var origin = packtest.Origin

func samples() []node.Packed {
	author := Author{Name: "ada", Agent: true}
	return []node.Packed{
		&Edit{Doc: "d", ID: "w:1", Base: "b", Tokens: 5, Hold: "h", Author: author, Patches: []Patch{{At: 1, Delete: 2, Insert: "é"}}},
		&Ack{Version: "v", Tokens: 5, Day: origin.UTC(), Duplicate: true, Overlap: true},
		&Text{Text: "é", Length: 9, Version: "v", Passages: []Passage{{From: 1, To: 2, Author: author, Overlap: true}}, AsOf: origin.Add(-time.Second)},
		&changes{[]Patch{{At: 1, Delete: 2, Insert: "é"}}, Text{Length: 9, Version: "v", AsOf: origin}},
		&Inspection{Doc: "d", At: "v", Caller: "ada", Question: clause.Question{To: 9, Search: &clause.SearchQuery{Words: "é"}, Quotation: "<é>"}},
		&Inspected{Text{Length: 9, Version: "v", AsOf: origin}, clause.Answer{Places: clause.Places{{From: 1, To: 2, Text: "é"}}}},
		&CatchUp{Doc: "d", Since: "s", After: "a", Own: []Edit{{Doc: "d", ID: "w:1", Base: "b", Author: author, Patches: []Patch{{At: 1}}}}},
		&CaughtUp{Version: "v", asOf: origin, SplitDiff: text.SplitDiff{Others: []Patch{{At: 1}}, Own: []Patch{{Insert: "é"}}, OwnDeleted: []Patch{{Delete: 1}}}},
	}
}

// The owner's clock is a year ahead, and the question took a second to reach it.
func TestForwardedReadNeverClaimsToBeFresherThanItIs(t *testing.T) {
	const skew = 365 * 24 * time.Hour
	sent, received := origin, origin.Add(time.Second)
	asOf := received.Add(-200 * time.Millisecond)
	var w wire.Writer
	node.Pack(&w, &Text{AsOf: asOf.Add(skew)}, received.Add(skew))
	var got Text
	if err := node.Unpack(wire.NewReader(w), &got, sent); err != nil || !got.AsOf.Equal(asOf.Add(-time.Second)) {
		t.Errorf("as of %v, where the truth is %v: %v", got.AsOf, asOf, err)
	}
}

// As a test, it checks that forwarding loses nothing of the samples.
func FuzzUnpack(f *testing.F) {
	packtest.Fuzz(f, samples()...)
}
