package docx

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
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

// fitToWord changes nothing of what any of the ways reads.
func (s *sending) fitToWord(lines []line) []line {
	s.rejoinRows(lines)
	lines = s.shareLastEnds(lines)
	s.keepOutOfCells(lines)
	return lines
}

// rejoinRows moves a line up to the rest of its row, past lines that no way has together with it. Those would cut the row in two.
func (s *sending) rejoinRows(lines []line) {
	waysOf := func(l line) ways {
		all := s.waysOf(l.mark)
		for _, p := range l.pieces {
			if p.isShown() && !p.isUnseen {
				all |= s.waysOf(p.tracking)
			}
		}
		return all
	}
	lastOf := map[grid.Container]int{}
	for i, l := range lines {
		path := withoutWrappers(l.path)
		if len(path) == 0 {
			continue
		}
		at := i
		if last, isBegun := lastOf[path[len(path)-2]]; isBegun && !slices.ContainsFunc(lines[last+1:i], func(between line) bool { return waysOf(between)&waysOf(l) != 0 }) {
			at = last + 1
			copy(lines[at+1:], lines[at:i])
			lines[at] = l
		}
		for ; at <= i; at++ {
			for _, c := range lines[at].path {
				lastOf[c] = at
			}
		}
	}
}

// partCutRows makes a row of each later piece of one that others cut in two, as a file must.
func (s *sending) partCutRows(lines []line) {
	var above []grid.Container
	ids := map[grid.Container]uint64{}
	for i, l := range lines {
		for k, c := range l.path {
			if _, isBegun := ids[c]; !isBegun {
				ids[c] = c.ID
			} else if c.Kind == grid.Row && !slices.Contains(above, c) {
				ids[c] = newContainerID(s.plan)
			}
			if ids[c] != c.ID {
				lines[i].path = slices.Clone(lines[i].path)
				lines[i].path[k].ID = ids[c]
			}
		}
		above = l.path
	}
}

// shareLastEnds gives each cell one last end for all the ways that have that cell, in the place of the last that each way had.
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
	first, closing, ended := len(lines)-1, line{path: cell}, map[int]ways{}
	var passed ways
	for i := first; i >= 0 && isWithin(&lines[i], cell) && passed != inAllWays; i-- {
		if ended[i] = s.waysOf(lines[i].mark) &^ passed; ended[i] != 0 {
			first, passed = i, passed|ended[i]
		}
	}
	isTheirTable := func(l line) bool { return !isSameCell(&l, &closing) && cmp.Or(l.mark.inserted, l.mark.deleted) != s.as }
	if first == len(lines)-1 || slices.ContainsFunc(lines[first+1:], isTheirTable) { // That goes out as their own file had it.
		return lines
	}
	theirs, rest := s.firstTheirs(lines[first:]), slices.Clone(lines[first:])
	if !isSameCell(&rest[len(rest)-1], &closing) { // Word needs a paragraph behind a table, and that serves the way which lacks the table.
		if !isSameCell(&rest[0], &closing) {
			return lines
		}
		closing.props, closing.mark = rest[0].props, tracking{s.as, s.as}
		rest = append(rest, closing)
	}
	lines = lines[:first]
	for i := range rest[:len(rest)-1] {
		l := rest[i]
		if ended[first+i] == 0 || !isSameCell(&l, &closing) {
			lines = append(lines, l)
			continue
		}
		for _, l.mark = range s.trackedFor(s.waysOf(l.mark)&^ended[first+i], l.mark, theirs) {
			lines = append(lines, l)
			l = line{props: l.props, path: l.path, end: l.end}
		}
		next := i + 1 + slices.IndexFunc(rest[i+1:], func(l line) bool { return isSameCell(&l, &closing) })
		rest[next].pieces = slices.Concat(l.pieces, rest[next].pieces)
	}
	if closing = rest[len(rest)-1]; passed == inOurWay|inTheirWay { // No cell can be marked so.
		passed = inAllWays
	}
	closing.mark = s.trackedFor(passed, closing.mark, theirs)[0]
	return append(lines, closing)
}

// ways is a set of those in which a file can be decided.
type ways uint8

const (
	inOurWay ways = 1 << iota
	inTheirWay
	onceAccepted
	inAllWays = inOurWay | inTheirWay | onceAccepted
)

func (s *sending) waysOf(t tracking) ways {
	return inOurWay*ways(oneIf(s.ourWay(t))) | inTheirWay*ways(oneIf(s.theirWay(t))) | onceAccepted*ways(oneIf(isProposed(t)))
}

// trackedFor gives the copies that some words or an end need, to be there in just some ways. What was an insertion of ours still says so.
func (s *sending) trackedFor(in ways, was tracking, theirs *revision) []tracking {
	if was.inserted != s.as {
		was.inserted = nil
	}
	return [][]tracking{
		inAllWays:                 {{}},
		inOurWay:                  {{was.inserted, theirs}},
		inTheirWay:                {{deleted: s.as}},
		onceAccepted:              {{inserted: theirs.within(s.as)}},
		inOurWay | inTheirWay:     {{deleted: s.as}, {deleted: theirs}},
		inOurWay | onceAccepted:   {{inserted: s.as}},
		inTheirWay | onceAccepted: {{inserted: theirs}},
	}[in]
}

// homesOf gives the line in which each one's words must be written, if some ends go. That is a later one if all go as far as the edge of a cell or a table.
func homesOf(lines []line, stays func(tracking) bool) []int {
	homes, isLast := make([]int, len(lines)), true
	for i, l := range slices.Backward(lines) {
		if homes[i] = i; !stays(l.mark) && !isLast && (homes[i+1] > i+1 || !isSameCell(&l, &lines[i+1])) {
			homes[i] = homes[i+1]
		}
		isLast = isLast && !stays(l.mark)
	}
	return homes
}

// keepOutOfCells writes words wherever each way needs them. So the change that takes away the ends behind them becomes coarser, and replaces them too.
func (s *sending) keepOutOfCells(lines []line) {
	all := []func(tracking) bool{s.ourWay, s.theirWay, isProposed}
	homes := [][]int{homesOf(lines, all[0]), homesOf(lines, all[1]), homesOf(lines, all[2])}
	carried := map[int][]piece{}
	for i, l := range lines {
		furthest := max(homes[0][i], homes[1][i], homes[2][i])
		if furthest == i && carried[i] == nil {
			continue
		}
		theirs := s.firstTheirs(lines[i:])
		for _, p := range l.pieces {
			needed := map[int]ways{}
			for k, stays := range all {
				if stays(p.tracking) && p.isShown() && (!p.isUnseen || len(l.path) == 0) {
					needed[homes[k][i]] |= 1 << k
				}
			}
			if len(needed) < 2 || p.isUnseen { // Hidden words need no copies, but Word would keep an end for them.
				home := slices.Max(append(slices.Collect(maps.Keys(needed)), i))
				carried[home] = append(carried[home], p)
				continue
			}
			was := p.tracking
			for _, home := range slices.Sorted(maps.Keys(needed)) {
				for _, p.tracking = range s.trackedFor(needed[home], was, theirs) {
					if carried[home] = append(carried[home], p); p.note != "" {
						p.item = p.item.With(property.Props{vocab.CopyKey: string(p.note)})
					}
				}
			}
		}
		lines[i].pieces = carried[i]
	}
}

// firstTheirs is the first change of theirs to the end of a line.
func (s *sending) firstTheirs(lines []line) *revision {
	for _, l := range lines {
		for _, by := range []*revision{l.mark.deleted, l.mark.inserted} {
			if by != nil && by != s.as {
				return &revision{author: by.author, unixMS: by.unixMS, isLater: true}
			}
		}
	}
	return nil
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
	accepted := draftOf(lines).view(isProposed).outline(nil)
	lines = t.fitToWord(lines)
	written := draftOf(inWrittenCells(lines))
	check := func(way func(tracking) bool, wanted outline) {
		v := written.view(way)
		for _, s := range append(v.outline(nil).differences(wanted), v.crossings()...) {
			t.unlawful = append(t.unlawful, t.agreedAround(v, s))
		}
	}
	check(t.ourWay, t.ours.view(isAgreed).outline(nil))
	check(t.theirWay, t.theirWording.outline(t.fillers))
	check(isProposed, accepted)
	for _, l := range t.unmarkable(lines) {
		at := t.weave.agreedOffset(l.end)
		t.unlawful = append(t.unlawful, review.Range{From: at, To: at})
	}
	return lines
}

// unmarkable gives the lines of their new rows and cells that we have moved. A row or a cell has room for one insertion,
// so it can depend on both sides only as a cell of theirs in a row of ours.
func (s *sending) unmarkable(lines []line) []line {
	in := map[grid.Container]ways{}
	for _, l := range lines {
		for _, c := range l.path {
			in[c] |= s.waysOf(l.mark)
		}
	}
	return slices.DeleteFunc(slices.Clone(lines), func(l line) bool {
		path := withoutWrappers(l.path)
		return len(path) == 0 || in[path[len(path)-1]] != onceAccepted || in[path[len(path)-2]] == inOurWay|onceAccepted
	})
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
