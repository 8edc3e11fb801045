package format11_test

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestAnOldRevertStillBringsBackACell(t *testing.T) {
	const kindOfMark = 16
	d := load(t, readRecords(t, "testdata/powertools-deleted-cells.zst")[0])
	old := d.reading(d.Version())
	var mark text.Pin
	for pin := range pins.Open(d.pinned(d.Version())).Text().Pins(0, old.Len(), text.KindsOf(kindOfMark)) {
		if old.ParagraphAt(pin.At).Props().Get(vocab.PathKey) != "" {
			mark = pin.Pin
		}
	}
	cell := old.ParagraphAt(mark.At).Props().Get(vocab.PathKey)
	if mark.Data == "" {
		t.Fatal("the text has no cell")
	}
	revert := review.Suggestion{ID: "r~1", Mode: review.Suggest, Guards: review.TextOf(d.Doc, d.Version()).Guards([]text.Patch{{At: old.Len(), Insert: "Fee\n"}})}
	mark.At = revert.Guards[0].Patches[0].At + len("Fee")
	revert.Guards[0].Pins = []text.Pin{mark}
	d.merge(0, d.Version(), sheet.Difference{Pins: revert.Pins()})

	pending := review.TextOf(d.Doc, d.Version()).Find(revert.ID, review.Everywhere)
	p := pending.Plan(stored.At(d.Freeze(), d.Version()).Sheet(), 1)
	if line := p.ParagraphAt(old.Len()); p.Text(line.From, line.To) != "Fee" || line.Props().Get(vocab.PathKey) != cell {
		t.Errorf("%q is in %v", p.Text(line.From, line.To), vocab.PathOf(line.Props()))
	}
}
