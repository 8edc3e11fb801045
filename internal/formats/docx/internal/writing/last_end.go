package writing

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// A text need not end with \n, but a file's last paragraph always has an end. So "a" and "a\n" give the same file,
// and a change to the last line can make that implied end come or go.

// TrackLastEnd gives the implied end to the agreed text and to the proposed one only if each would have it by itself.
func (w *Weave) TrackLastEnd(lines []wordfile.Line) []wordfile.Line {
	ended, last := lines, wordfile.Line{End: w.Len()}
	if n := len(lines) - 1; n >= 0 && lines[n].End == w.Len() {
		ended, last = lines[:n], lines[n]
	}
	if len(ended) == 0 {
		return lines
	}
	above := &ended[len(ended)-1]
	if w.dropsLastEnd != nil && len(ended) < len(lines) && !slices.ContainsFunc(last.Pieces, func(p wordfile.Piece) bool { return p.IsShown() && !p.IsUnseen && drafts.IsProposed(p.Tracking) }) {
		return withoutLastEnd(ended, last, w.dropsLastEnd)
	}
	by := cmp.Or(above.Mark.Deleted, above.Mark.Inserted)
	for _, p := range last.Pieces {
		by = cmp.Or(p.Deleted, p.Inserted, by)
	}
	switch inAgreed, inProposed := w.impliesEnd(ended, last, drafts.IsAgreed), w.impliesEnd(ended, last, drafts.IsProposed); {
	case by == nil:
		return lines
	case inAgreed && inProposed:
	case inProposed:
		last.Mark.Inserted = by
	case !inAgreed:
		above.Pieces = append(above.Pieces, last.Pieces...)
		return ended
	case len(last.Pieces) == 0 && len(above.Path) == 0 && drafts.IsProposed(above.Mark): // The end that they insert stands for it.
		above.Mark = wordfile.Tracking{}
		return ended
	default:
		last.Mark.Deleted = by
	}
	return append(ended, last)
}

// withoutLastEnd tracks the implied end as deleted, unless an end that they insert in the same cell can stand for it.
func withoutLastEnd(ended []wordfile.Line, last wordfile.Line, by *wordfile.Revision) []wordfile.Line {
	kept := -1
	for i := len(ended) - 1; i >= 0 && len(last.Pieces) == 0 && ended[i].Mark.Inserted != nil; i-- {
		isSameCell := func(i int) bool {
			return slices.Equal(drafts.WithoutWrappers(ended[i].Path), drafts.WithoutWrappers(last.Path))
		}
		if isSameCell(i) && (i+1 == len(ended) || !isSameCell(i+1)) {
			kept = i
		}
		if slices.ContainsFunc(ended[i].Pieces, func(p wordfile.Piece) bool { return p.IsShown() && drafts.IsAgreed(p.Tracking) }) {
			break
		}
	}
	if kept < 0 {
		last.Mark.Deleted = by
		return append(ended, last)
	}
	ended[kept].Mark = wordfile.Tracking{}
	return ended
}

// impliesEnd is NeedsLastLine for one view of the lines.
func (w *Weave) impliesEnd(ended []wordfile.Line, last wordfile.Line, shows func(wordfile.Tracking) bool) bool {
	last.Pieces = slices.Clone(last.Pieces)
	var above []wordfile.Line
	for _, l := range slices.Backward(ended) {
		if shows(l.Mark) {
			above = []wordfile.Line{{Path: l.Path}}
			break
		}
		last.Pieces = append(last.Pieces, l.Pieces...)
	}
	last.Pieces = slices.DeleteFunc(last.Pieces, func(p wordfile.Piece) bool { return !shows(p.Tracking) || p.Text == "" && p.ID == "" })
	return w.NeedsLastLine(last, above)
}
