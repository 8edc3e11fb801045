package receiving

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

// Coarse is the reason of a change that withRightCells has widened.
const Coarse = "Replaces whole paragraphs, since their table has these words in other cells."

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
	for m := range drafts.Matches(r.sent, r.wording, hunks) {
		if m.OldAtom.Key != "\n" {
			continue
		}
		sent, theirs := ours.CellAt(m.Old.From), r.wording.CellAt(m.New.From)
		if len(sent) == len(theirs) && drafts.SharedCells(sentAbove, sent) == drafts.SharedCells(theirsAbove, theirs) {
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
	for a := range r.wording.Within(h.New) {
		if cell := drafts.WithoutWrappers(r.wording.LineOf(a).Path); a.Key == "\n" && r.translator.IsForSentColumn(cell) && r.translator.Columns[grid.ColumnOf(cell)] == 0 {
			return true
		}
	}
	return false
}

// noticeShiftedRows lists each row whose cells they have moved to other columns, by changing the room before it.
func (r *receiver) noticeShiftedRows() error {
	isPassed := map[uint64]bool{}
	for m := range drafts.Matches(r.sent, r.wording, r.theirs) {
		was, is := drafts.WithoutWrappers(r.sent.LineOf(m.OldAtom).Path), drafts.WithoutWrappers(r.wording.LineOf(m.NewAtom).Path)
		if cell := len(is) - 1; m.OldAtom.Key != "\n" && cell > 0 && len(was) == len(is) && !isPassed[is[cell-1].ID] {
			isPassed[is[cell-1].ID] = true
			if was[cell].Line != is[cell].Line && r.sent.Doc.Definition(was[cell-1].Def)[grid.RowStart] != r.wording.Doc.Definition(is[cell-1].Def)[grid.RowStart] {
				r.suggestOutdated(nil, r.offsetOf(collate.Follow(r.ours, m.Old.From)), "", "", CannotTake("the column of “"+reading.Excerpt(r.sent.WordsIn(m.Old))+"”"))
			}
		}
	}
	return nil
}
