package receiving

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

func (r *receiver) impliesLastEnd() bool {
	end := r.agreed.AtomAt(len(r.agreed.Words) - 1)
	return end != nil && r.weave.AgreedOffset(r.agreed.LineOf(end).End) >= r.doc.Sheet.Len()
}

// eitherEndsInCell reports whether the agreed text or their wording does. The last end of one can then not serve the other.
func (r *receiver) eitherEndsInCell() bool {
	endsInCell := func(v *drafts.View) bool { return v.Words != "" && len(v.CellAt(len(v.Words)-1)) > 0 }
	return endsInCell(r.agreed) || endsInCell(r.wording)
}

// beforeLastEnd keeps the hunks away from an implied end. But no empty paragraph is implied, so if their wording ends with one, the last hunk writes its end.
// So it does in a table.
func (r *receiver) beforeLastEnd(hunks []collate.Hunk) []collate.Hunk {
	last, length := len(hunks)-1, len(r.sent.Words)
	if last < 0 || !r.impliesLastEnd() || drafts.IsFiller(r.sent, r.wording, hunks[last]) && (last == 0 || hunks[last-1].Old.To < length) {
		return hunks
	}
	writesEnd := hunks[last].Old.To == length && r.eitherEndsInCell() || strings.HasSuffix(r.wording.WordsIn(collate.Span{To: len(r.wording.Words)}), "\n\n") &&
		!r.endsWithHiddenWords() && !r.weave.NeedsLastLine(wordfile.Line{Props: r.weave.Agreed.ParagraphAt(r.doc.Sheet.Len()).Props()}, []wordfile.Line{{Path: r.wording.CellAt(len(r.wording.Words) - 2)}})
	if hunks[last].Old.To < length {
		if writesEnd && hunks[last].Old.To == length-1 {
			hunks[last] = shifted(hunks[last], 0, 1)
		}
		return hunks
	}
	for ; last > 0 && hunks[last-1].Old.To == hunks[last].Old.From; last-- {
		hunks[last-1] = collate.Join(hunks[last-1:last+1], func(_, _ collate.Hunk) bool { return true })[0]
	}
	switch h := hunks[last]; {
	case writesEnd && h.Old.Len() > 0:
	case !strings.HasSuffix(r.wording.Words, "\n"): // They have deleted even the last end.
	case min(h.Old.Len(), h.New.Len()) > 0:
		hunks[last] = shifted(h, 0, -1)
	case h.Old.From == 0:
	case writesEnd:
		hunks[last] = shifted(h, -1, 0)
	default:
		hunks[last] = shifted(h, -1, -1)
	}
	return hunks[:last+1]
}

// endsWithHiddenWords is true if the last line is written even without any others.
func (r *receiver) endsWithHiddenWords() bool {
	s := r.doc.Sheet
	return slices.ContainsFunc(s.Objects(s.Len(), s.Len()), func(o sheet.Object) bool { return vocab.KindOf(s, o.ID) == vocab.Hidden })
}
