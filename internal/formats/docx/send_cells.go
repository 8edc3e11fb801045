package docx

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// Here a paragraph's end says which cell it is in, so words go wherever the next end is. Word keeps the last end of a cell, and joins no words
// across the edge of a cell or a table. So a turn's lines are fitted to those rules, and then checked against the laws.

func (s *sending) ourWay(t tracking) bool { return accepting(s.isOurs)(t) }

func (s *sending) theirWay(t tracking) bool {
	return accepting(func(author string) bool { return !s.isOurs(author) })(t)
}

func isSameCell(a, b *line) bool {
	return slices.Equal(withoutWrappers(a.path), withoutWrappers(b.path))
}

// fitToWord changes nothing of what either side's way reads.
func (s *sending) fitToWord(lines []line) []line {
	lines = s.shareLastEnds(lines)
	keepOutOfCells(lines, s.ourWay, tracking{inserted: s.as})
	keepOutOfCells(lines, s.theirWay, tracking{deleted: s.as})
	return lines
}

// shareLastEnds gives each cell that both ways have one untracked last end, in the place of the last that each way had.
func (s *sending) shareLastEnds(lines []line) []line {
	shared := make([]line, 0, len(lines))
	for i, l := range lines {
		shared = append(shared, l)
		for depth := len(l.path); depth > 0 && (i+1 == len(lines) || !isWithin(&lines[i+1], l.path[:depth])); depth-- {
			if l.path[depth-1].Kind == grid.Cell {
				shared = s.shareLastEnd(shared, l.path[:depth])
			}
		}
	}
	return shared
}

func isWithin(l *line, cell []grid.Container) bool {
	return len(l.path) >= len(cell) && slices.Equal(l.path[:len(cell)], cell)
}

// shareLastEnd is given the lines up to the end of a cell.
func (s *sending) shareLastEnd(lines []line, cell []grid.Container) []line {
	lastThatStays := func(way func(tracking) bool) int {
		for i := len(lines) - 1; i >= 0 && isWithin(&lines[i], cell); i-- {
			if way(lines[i].mark) {
				return i
			}
		}
		return -1
	}
	ours, theirs, closing := lastThatStays(s.ourWay), lastThatStays(s.theirWay), line{path: cell}
	other, last := min(ours, theirs), len(lines)-1
	if other < 0 || other == last {
		return lines
	}
	by, isOwn := lines[last].mark, isSameCell(&lines[other], &closing)
	isTheirTable := func(l line) bool { return !isSameCell(&l, &closing) && cmp.Or(l.mark.inserted, l.mark.deleted) != s.as }
	switch {
	case slices.ContainsFunc(lines[other+1:], isTheirTable): // The words above it could pass it only as a change that they never made.
		return lines
	case isSameCell(&lines[last], &closing):
		lines[last].mark = tracking{}
	case isOwn: // Word needs a paragraph behind a table, and that serves the way which lacks the table.
		closing.props = lines[other].props
		lines = append(lines, closing)
	}
	switch {
	case !isOwn:
	case lines[other].mark == tracking{}:
		lines[other].mark = by
	default:
		next := other + 1 + slices.IndexFunc(lines[other+1:], func(l line) bool { return isSameCell(&l, &closing) })
		lines[next].pieces = append(lines[other].pieces, lines[next].pieces...)
		lines = slices.Delete(lines, other, other+1)
	}
	return lines
}

// keepOutOfCells is for the words that stay one way, while all the ends behind them go as far as the edge of a cell or a table.
// They move to the next line that stays, by a change of ours if they had none.
func keepOutOfCells(lines []line, stays func(tracking) bool, moved tracking) {
	hasEnd, isLast := make([]bool, len(lines)), true
	for i, l := range slices.Backward(lines) {
		hasEnd[i] = stays(l.mark) || isLast || hasEnd[i+1] && isSameCell(&l, &lines[i+1])
		isLast = isLast && !stays(l.mark)
	}
	var carried []piece
	for i, l := range lines {
		if hasEnd[i] {
			if len(carried) > 0 {
				lines[i].pieces, carried = append(carried, l.pieces...), nil
			}
			continue
		}
		for j, p := range l.pieces {
			if !p.isShown() || p.isUnseen || !stays(p.tracking) {
				continue
			}
			if l.pieces[j].tracking = (tracking{moved.deleted, moved.inserted}); p.tracking == (tracking{}) {
				p.tracking = moved
			} else {
				l.pieces[j] = piece{}
			}
			carried = append(carried, p)
		}
	}
}

// fitted also finds the places where the file would break a law: our way must give the agreed text, their way their wording,
// and accepting everything what accepting their pending changes gives here.
func (t *tracker) fitted(lines []line, letters alphabet) []line {
	isPendingEnd := func(l line) bool { return l.mark != tracking{} }
	if !slices.ContainsFunc(t.ours.lines, isPendingEnd) || !slices.ContainsFunc(lines, func(l line) bool { return len(l.path) > 0 }) {
		return t.fitToWord(lines)
	}
	draftOf := func(lines []line) *draft {
		return newDraft(t.doc, t.file, lines, letters, inOurObjects(t.ImportIsOurs), func(string, tracking) bool { return false })
	}
	none := func(collate.Span) bool { return false }
	accepted := draftOf(lines).view(isProposed).outline(none)
	lines = t.fitToWord(lines)
	written := draftOf(inWrittenCells(lines))
	check := func(way func(tracking) bool, wanted outline) {
		v := written.view(way)
		for _, s := range append(v.outline(none).differences(wanted), v.crossings()...) {
			t.unlawful = append(t.unlawful, t.agreedAround(v, s))
		}
	}
	check(t.ourWay, t.ours.view(isAgreed).outline(none))
	check(t.theirWay, t.theirWording.outline(func(s collate.Span) bool { return collate.Meets(t.fillers, s) }))
	check(isProposed, accepted)
	return lines
}

// crossings are the places where a paragraph goes on beyond the edge of a cell or a table.
func (v *view) crossings() (places []collate.Span) {
	for i := 1; i < len(v.shown); i++ {
		before, a := v.atoms[v.shown[i-1]], v.atoms[v.shown[i]]
		if before.key != "\n" && slices.ContainsFunc(v.lines[before.line:a.line], func(l line) bool { return !isSameCell(&l, v.lineOf(&a)) }) {
			places = append(places, collate.Span{From: v.starts[i], To: v.starts[i]})
		}
	}
	return places
}

// agreedAround gives the agreed text between the atoms on either side of a span.
func (t *tracker) agreedAround(v *view, s collate.Span) review.Range {
	around := review.Range{To: t.doc.Sheet.Len()}
	offset := func(a atom) int { // It is 0 for their deleted words.
		if p := v.pieceOf(&a); p != nil {
			return p.at
		}
		return v.lineOf(&a).end
	}
	if s.From > 0 {
		for i := v.shown[v.indexAt(s.From-1)]; i >= 0 && around.From == 0; i-- {
			around.From = t.weave.agreedOffset(offset(v.atoms[i]))
		}
	}
	if s.To < len(v.Words) {
		rest := v.atoms[v.shown[v.indexAt(s.To)]:]
		if i := slices.IndexFunc(rest, func(a atom) bool { return offset(a) > 0 }); i >= 0 {
			around.To = t.weave.agreedOffset(offset(rest[i]))
		}
	}
	return around
}

// isUnlawful is true of a change that adds or removes paragraphs in such a place.
func (s *sending) isUnlawful(change *review.Suggestion) bool {
	return change.Part() == nil && slices.ContainsFunc(change.Changes(), func(c review.Change) bool {
		end := c.At + len([]rune(c.Old))
		return (strings.Contains(c.Old+c.New, "\n") || end == s.doc.Sheet.Len()) &&
			slices.ContainsFunc(s.unlawful, func(r review.Range) bool { return c.At <= r.To && r.From <= end })
	})
}
