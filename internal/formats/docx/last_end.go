package docx

import (
	"cmp"
	"slices"
	"strings"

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

// beforeLastEnd keeps the hunks away from an implied end. But no empty paragraph is implied, so if their wording ends with one, the last hunk writes its end.
func (r *receiver) beforeLastEnd(hunks []collate.Hunk) []collate.Hunk {
	last, length, end := len(hunks)-1, len(r.sent.Words), r.agreed.atomAt(len(r.agreed.Words)-1)
	if last < 0 || end == nil || r.weave.agreedOffset(r.agreed.lineOf(end).end) < r.doc.Sheet.Len() {
		return hunks
	}
	writesEnd := strings.HasSuffix(r.wording.wordsIn(collate.Span{To: len(r.wording.Words)}), "\n\n") &&
		!r.weave.needsLastLine(line{props: r.weave.agreed.ParagraphAt(r.doc.Sheet.Len()).Props()}, []line{{path: r.wording.cellAt(len(r.wording.Words) - 2)}})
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
