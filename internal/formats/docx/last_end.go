package docx

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// A text need not end with \n, but a file's last paragraph always has an end. So "a" and "a\n" give the same file,
// and a change to the last line can make that implied end come or go.

// trackLastEnd gives the implied end to the agreed text and to the proposed one only if each would have it by itself.
func (w *weave) trackLastEnd(lines []line) []line {
	ended, last := lines, line{end: w.Len()}
	if n := len(lines) - 1; n >= 0 && lines[n].end == w.Len() {
		ended, last = lines[:n], lines[n]
	}
	if len(ended) == 0 {
		return lines
	}
	above := &ended[len(ended)-1]
	if w.dropsLastEnd != nil && len(ended) < len(lines) && !slices.ContainsFunc(last.pieces, func(p piece) bool { return p.isShown() && !p.isUnseen && isProposed(p.tracking) }) {
		return withoutLastEnd(ended, last, w.dropsLastEnd)
	}
	by := cmp.Or(above.mark.deleted, above.mark.inserted)
	for _, p := range last.pieces {
		by = cmp.Or(p.deleted, p.inserted, by)
	}
	switch inAgreed, inProposed := w.impliesEnd(ended, last, isAgreed), w.impliesEnd(ended, last, isProposed); {
	case by == nil:
		return lines
	case inAgreed && inProposed:
	case inProposed:
		last.mark.inserted = by
	case !inAgreed:
		above.pieces = append(above.pieces, last.pieces...)
		return ended
	case len(last.pieces) == 0 && len(above.path) == 0 && isProposed(above.mark): // The end that they insert stands for it.
		above.mark = tracking{}
		return ended
	default:
		last.mark.deleted = by
	}
	return append(ended, last)
}

// withoutLastEnd tracks the implied end as deleted, unless an end that they insert in the same cell can stand for it.
func withoutLastEnd(ended []line, last line, by *revision) []line {
	kept := -1
	for i := len(ended) - 1; i >= 0 && len(last.pieces) == 0 && ended[i].mark.inserted != nil; i-- {
		isSameCell := func(i int) bool { return slices.Equal(withoutWrappers(ended[i].path), withoutWrappers(last.path)) }
		if isSameCell(i) && (i+1 == len(ended) || !isSameCell(i+1)) {
			kept = i
		}
		if slices.ContainsFunc(ended[i].pieces, func(p piece) bool { return p.isShown() && isAgreed(p.tracking) }) {
			break
		}
	}
	if kept < 0 {
		last.mark.deleted = by
		return append(ended, last)
	}
	ended[kept].mark = tracking{}
	return ended
}

// impliesEnd is needsLastLine for one view of the lines.
func (w *weave) impliesEnd(ended []line, last line, shows func(tracking) bool) bool {
	last.pieces = slices.Clone(last.pieces)
	var above []line
	for _, l := range slices.Backward(ended) {
		if shows(l.mark) {
			above = []line{{path: l.path}}
			break
		}
		last.pieces = append(last.pieces, l.pieces...)
	}
	last.pieces = slices.DeleteFunc(last.pieces, func(p piece) bool { return !shows(p.tracking) || p.text == "" && p.id == "" })
	return w.needsLastLine(last, above)
}

// wouldLeaveLastWordsUnended is true if all the ends behind something that stays are tracked as deleted. Word keeps the file's last.
func (b *bodyReader) wouldLeaveLastWordsUnended() bool {
	for _, t := range slices.Backward(b.tokens) {
		if t.deleted == nil && (t.kind != itemToken || vocab.IsShown(t.itemType)) {
			return t.kind != endToken
		}
	}
	return false
}

func (r *receiver) impliesLastEnd() bool {
	end := r.agreed.atomAt(len(r.agreed.Words) - 1)
	return end != nil && r.weave.agreedOffset(r.agreed.lineOf(end).end) >= r.doc.Sheet.Len()
}

// eitherEndsInCell reports whether the agreed text or their wording does. The last end of one can then not serve the other.
func (r *receiver) eitherEndsInCell() bool {
	endsInCell := func(v *view) bool { return v.Words != "" && len(v.cellAt(len(v.Words)-1)) > 0 }
	return endsInCell(r.agreed) || endsInCell(r.wording)
}

// beforeLastEnd keeps the hunks away from an implied end. But no empty paragraph is implied, so if their wording ends with one, the last hunk writes its end.
// So it does in a table.
func (r *receiver) beforeLastEnd(hunks []collate.Hunk) []collate.Hunk {
	last, length := len(hunks)-1, len(r.sent.Words)
	if last < 0 || !r.impliesLastEnd() || isFiller(r.sent, r.wording, hunks[last]) && (last == 0 || hunks[last-1].Old.To < length) {
		return hunks
	}
	writesEnd := hunks[last].Old.To == length && r.eitherEndsInCell() || strings.HasSuffix(r.wording.wordsIn(collate.Span{To: len(r.wording.Words)}), "\n\n") &&
		!r.endsWithHiddenWords() && !r.weave.needsLastLine(line{props: r.weave.agreed.ParagraphAt(r.doc.Sheet.Len()).Props()}, []line{{path: r.wording.cellAt(len(r.wording.Words) - 2)}})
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
