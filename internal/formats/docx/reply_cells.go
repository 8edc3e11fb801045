package docx

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// coarse is the reason of a change that withRightCells has widened.
const coarse = "Replaces whole paragraphs, since their table has these words in other cells."

// withRightCells checks their hunks against the law of a reply. An end that is kept stays in its cell, so accepting them all
// gives their table only if each two such ends lie alike in both files. Any other is replaced, with all since the last that is kept.
func (r *receiver) withRightCells(hunks []collate.Hunk) []collate.Hunk {
	var last collate.Hunk
	var sentAbove, theirsAbove []grid.Container
	var widened []collate.Hunk
	ours := r.sent
	if len(r.ours) == 0 { // A file shows as two rows one that another has cut in two here.
		ours = r.agreed
	}
	for m := range matches(r.sent, r.wording, hunks) {
		if m.old.key != "\n" {
			continue
		}
		sent, theirs := ours.cellAt(m.Old.From), r.wording.cellAt(m.New.From)
		if len(sent) == len(theirs) && sharedCells(sentAbove, sent) == sharedCells(theirsAbove, theirs) {
			last, sentAbove, theirsAbove = m.Hunk, sent, theirs
		} else {
			widened = append(widened, collate.Hunk{Old: collate.Span{From: last.Old.To, To: m.Old.To}, New: collate.Span{From: last.New.To, To: m.New.To}})
		}
	}
	for _, wide := range collate.Join(widened, func(a, b collate.Hunk) bool { return a.Old.From == b.Old.From }) {
		first := 0
		for first < len(hunks) && hunks[first].Old.From < wide.Old.From {
			first++
		}
		end := first
		for ; end < len(hunks) && hunks[end].Old.From < wide.Old.To; end++ {
			wide.By = max(wide.By, hunks[end].By)
		}
		if slices.ContainsFunc(hunks[first:end], func(h collate.Hunk) bool { return h.By == 0 }) {
			wide.By = 0 // What they did not track must not pass for tracked.
		}
		hunks, r.widened = slices.Replace(hunks, first, end, wide), append(r.widened, wide.New)
	}
	return hunks
}

// needsDeletedColumn is true of a hunk that adds a row with a column which we have deleted since it was sent.
func (r *receiver) needsDeletedColumn(h collate.Hunk) bool {
	for a := range r.wording.within(h.New) {
		if cell := withoutWrappers(r.wording.lineOf(a).path); a.key == "\n" && r.translator.isForSentColumn(cell) && r.translator.columns[grid.ColumnOf(cell)] == 0 {
			return true
		}
	}
	return false
}
