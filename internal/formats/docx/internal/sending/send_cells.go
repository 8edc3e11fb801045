package sending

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
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/translating"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// Here a paragraph's end says which cell it is in, so words go wherever the next end is. Word keeps the last end of a cell, and joins no words
// across the edge of a cell or a table. So a turn's lines are fitted to those rules, and then checked against the laws.

func (s *sending) ourWay(t wordfile.Tracking) bool { return drafts.Accepting(s.isOurs)(t) }

func (s *sending) theirWay(t wordfile.Tracking) bool {
	return drafts.Accepting(func(author string) bool { return !s.isOurs(author) })(t)
}

func isSameCell(a, b *wordfile.Line) bool {
	return slices.Equal(drafts.WithoutWrappers(a.Path), drafts.WithoutWrappers(b.Path))
}

// fitToWord changes nothing of what any of the ways reads.
func (s *sending) fitToWord(lines []wordfile.Line) []wordfile.Line {
	s.rejoinRows(lines)
	lines = s.shareLastEnds(lines)
	s.keepOutOfCells(lines)
	return lines
}

// rejoinRows moves a line up to the rest of its row, past lines that no way has together with it. Those would cut the row in two.
func (s *sending) rejoinRows(lines []wordfile.Line) {
	waysOf := func(l wordfile.Line) ways {
		all := s.waysOf(l.Mark)
		for _, p := range l.Pieces {
			if p.IsShown() && !p.IsUnseen {
				all |= s.waysOf(p.Tracking)
			}
		}
		return all
	}
	lastOf := map[grid.Container]int{}
	for i, l := range lines {
		path := drafts.WithoutWrappers(l.Path)
		if len(path) == 0 {
			continue
		}
		at := i
		if last, isBegun := lastOf[path[len(path)-2]]; isBegun && !slices.ContainsFunc(lines[last+1:i], func(between wordfile.Line) bool { return waysOf(between)&waysOf(l) != 0 }) {
			at = last + 1
			copy(lines[at+1:], lines[at:i])
			lines[at] = l
		}
		for ; at <= i; at++ {
			for _, c := range lines[at].Path {
				lastOf[c] = at
			}
		}
	}
}

// partCutRows makes a row of each later piece of one that others cut in two, as a file must.
func (s *sending) partCutRows(lines []wordfile.Line) {
	var above []grid.Container
	ids := map[grid.Container]uint64{}
	for i, l := range lines {
		for k, c := range l.Path {
			if _, isBegun := ids[c]; !isBegun {
				ids[c] = c.ID
			} else if c.Kind == grid.Row && !slices.Contains(above, c) {
				ids[c] = translating.NewContainerID(s.plan)
			}
			if ids[c] != c.ID {
				lines[i].Path = slices.Clone(lines[i].Path)
				lines[i].Path[k].ID = ids[c]
			}
		}
		above = l.Path
	}
}

// shareLastEnds gives each cell one last end for all the ways that have that cell, in the place of the last that each way had.
func (s *sending) shareLastEnds(lines []wordfile.Line) []wordfile.Line {
	shared := make([]wordfile.Line, 0, len(lines))
	for i, l := range lines {
		shared = append(shared, l)
		for depth := len(l.Path); depth > 0 && (i+1 == len(lines) || !isWithin(&lines[i+1], l.Path[:depth])); depth-- {
			if l.Path[depth-1].Kind == grid.Cell {
				shared = s.shareLastEnd(shared, l.Path[:depth])
			}
		}
	}
	return shared
}

func isWithin(l *wordfile.Line, cell []grid.Container) bool {
	return len(l.Path) >= len(cell) && slices.Equal(l.Path[:len(cell)], cell)
}

// shareLastEnd is given the lines up to the end of a cell.
func (s *sending) shareLastEnd(lines []wordfile.Line, cell []grid.Container) []wordfile.Line {
	first, closing, ended := len(lines)-1, wordfile.Line{Path: cell}, map[int]ways{}
	var passed ways
	for i := first; i >= 0 && isWithin(&lines[i], cell) && passed != inAllWays; i-- {
		if ended[i] = s.waysOf(lines[i].Mark) &^ passed; ended[i] != 0 {
			first, passed = i, passed|ended[i]
		}
	}
	isTheirTable := func(l wordfile.Line) bool {
		return !isSameCell(&l, &closing) && cmp.Or(l.Mark.Inserted, l.Mark.Deleted) != s.as
	}
	if first == len(lines)-1 || slices.ContainsFunc(lines[first+1:], isTheirTable) { // That goes out as their own file had it.
		return lines
	}
	theirs, rest := s.firstTheirs(lines[first:]), slices.Clone(lines[first:])
	if !isSameCell(&rest[len(rest)-1], &closing) { // Word needs a paragraph behind a table, and that serves the way which lacks the table.
		if !isSameCell(&rest[0], &closing) {
			return lines
		}
		closing.Props, closing.Mark = rest[0].Props, wordfile.Tracking{Inserted: s.as, Deleted: s.as}
		rest = append(rest, closing)
	}
	lines = lines[:first]
	for i := range rest[:len(rest)-1] {
		l := rest[i]
		if ended[first+i] == 0 || !isSameCell(&l, &closing) {
			lines = append(lines, l)
			continue
		}
		for _, l.Mark = range s.trackedFor(s.waysOf(l.Mark)&^ended[first+i], l.Mark, theirs) {
			lines = append(lines, l)
			l = wordfile.Line{Props: l.Props, Path: l.Path, End: l.End}
		}
		next := i + 1 + slices.IndexFunc(rest[i+1:], func(l wordfile.Line) bool { return isSameCell(&l, &closing) })
		rest[next].Pieces = slices.Concat(l.Pieces, rest[next].Pieces)
	}
	if closing = rest[len(rest)-1]; passed == inOurWay|inTheirWay { // No cell can be marked so.
		passed = inAllWays
	}
	closing.Mark = s.trackedFor(passed, closing.Mark, theirs)[0]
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

func (s *sending) waysOf(t wordfile.Tracking) ways {
	return inOurWay*ways(markup.OneIf(s.ourWay(t))) | inTheirWay*ways(markup.OneIf(s.theirWay(t))) | onceAccepted*ways(markup.OneIf(drafts.IsProposed(t)))
}

// trackedFor gives the copies that some words or an end need, to be there in just some ways. What was an insertion of ours still says so.
func (s *sending) trackedFor(in ways, was wordfile.Tracking, theirs *wordfile.Revision) []wordfile.Tracking {
	if was.Inserted != s.as {
		was.Inserted = nil
	}
	return [][]wordfile.Tracking{
		inAllWays:                 {{}},
		inOurWay:                  {{Inserted: was.Inserted, Deleted: theirs}},
		inTheirWay:                {{Deleted: s.as}},
		onceAccepted:              {{Inserted: theirs.Within(s.as)}},
		inOurWay | inTheirWay:     {{Deleted: s.as}, {Deleted: theirs}},
		inOurWay | onceAccepted:   {{Inserted: s.as}},
		inTheirWay | onceAccepted: {{Inserted: theirs}},
	}[in]
}

// homesOf gives the line in which each one's words must be written, if some ends go. That is a later one if all go as far as the edge of a cell or a table.
func homesOf(lines []wordfile.Line, stays func(wordfile.Tracking) bool) []int {
	homes, isLast := make([]int, len(lines)), true
	for i, l := range slices.Backward(lines) {
		if homes[i] = i; !stays(l.Mark) && !isLast && (homes[i+1] > i+1 || !isSameCell(&l, &lines[i+1])) {
			homes[i] = homes[i+1]
		}
		isLast = isLast && !stays(l.Mark)
	}
	return homes
}

// keepOutOfCells writes words wherever each way needs them. So the change that takes away the ends behind them becomes coarser, and replaces them too.
func (s *sending) keepOutOfCells(lines []wordfile.Line) {
	all := []func(wordfile.Tracking) bool{s.ourWay, s.theirWay, drafts.IsProposed}
	homes := [][]int{homesOf(lines, all[0]), homesOf(lines, all[1]), homesOf(lines, all[2])}
	carried := map[int][]wordfile.Piece{}
	for i, l := range lines {
		furthest := max(homes[0][i], homes[1][i], homes[2][i])
		if furthest == i && carried[i] == nil {
			continue
		}
		theirs, hasWholeFields := s.firstTheirs(lines[i:]), hasWholeFields(&l)
		for _, p := range l.Pieces {
			needed := map[int]ways{}
			for k, stays := range all {
				if stays(p.Tracking) && (p.IsShown() || hasWholeFields && marksField(p)) && (!p.IsUnseen || len(l.Path) == 0 && p.Tracking == wordfile.Tracking{}) {
					needed[homes[k][i]] |= 1 << k
				}
			}
			if len(needed) < 2 || p.IsUnseen { // Hidden words need no copies, but Word would keep an end for them.
				home := slices.Max(append(slices.Collect(maps.Keys(needed)), i))
				carried[home] = append(carried[home], p)
				continue
			}
			was := p.Tracking
			for _, home := range slices.Sorted(maps.Keys(needed)) {
				for _, p.Tracking = range s.trackedFor(needed[home], was, theirs) {
					if carried[home] = append(carried[home], p); p.Note != "" {
						p.Item = p.Item.With(property.Props{vocab.CopyKey: string(p.Note)})
					}
				}
			}
		}
		lines[i].Pieces = carried[i]
	}
}

func marksField(p wordfile.Piece) bool {
	return p.Kind == vocab.FieldStart || p.Kind == vocab.FieldCode || p.Kind == vocab.FieldResult || p.Kind == vocab.FieldEnd
}

// hasWholeFields is false if one reaches into another line.
func hasWholeFields(l *wordfile.Line) bool {
	open := 0
	for _, p := range l.Pieces {
		if open += markup.OneIf(p.Kind == vocab.FieldStart) - markup.OneIf(p.Kind == vocab.FieldEnd); open < 0 {
			return false
		}
	}
	return open == 0
}

// firstTheirs is the first change of theirs to the end of a line.
func (s *sending) firstTheirs(lines []wordfile.Line) *wordfile.Revision {
	for _, l := range lines {
		for _, by := range []*wordfile.Revision{l.Mark.Deleted, l.Mark.Inserted} {
			if by != nil && by != s.as {
				return &wordfile.Revision{Author: by.Author, UnixMS: by.UnixMS, IsLater: true}
			}
		}
	}
	return nil
}

// fitted also finds the places where the file would break a law: our way must give the agreed text, their way their wording,
// and accepting everything what accepting their pending changes gives here.
func (t *tracker) fitted(lines []wordfile.Line, letters drafts.Alphabet) []wordfile.Line {
	isPendingEnd := func(l wordfile.Line) bool { return l.Mark != wordfile.Tracking{} }
	if !slices.ContainsFunc(t.ours.Lines, isPendingEnd) || !slices.ContainsFunc(lines, func(l wordfile.Line) bool { return len(l.Path) > 0 }) {
		return t.fitToWord(lines)
	}
	draftOf := func(lines []wordfile.Line) *drafts.Draft {
		return drafts.NewDraft(t.Doc, t.File, lines, letters, drafts.InOurObjects(t.ImportIsOurs), func(string, wordfile.Tracking) bool { return false })
	}
	accepted := draftOf(lines).View(drafts.IsProposed).Outline(nil)
	lines = t.fitToWord(lines)
	written := draftOf(drafts.InWrittenCells(lines))
	check := func(way func(wordfile.Tracking) bool, wanted drafts.Outline) {
		v := written.View(way)
		for _, s := range append(v.Outline(nil).Differences(wanted), crossings(v)...) {
			t.unlawful = append(t.unlawful, t.agreedAround(v, s))
		}
	}
	check(t.ourWay, t.ours.View(drafts.IsAgreed).Outline(nil))
	check(t.theirWay, t.theirWording.Outline(t.fillers))
	check(drafts.IsProposed, accepted)
	for _, l := range t.unmarkable(lines) {
		at := t.Weave.AgreedOffset(l.End)
		t.unlawful = append(t.unlawful, review.Range{From: at, To: at})
	}
	return lines
}

// unmarkable gives the lines of their new rows and cells that we have moved. A row or a cell has room for one insertion,
// so it can depend on both sides only as a cell of theirs in a row of ours.
func (s *sending) unmarkable(lines []wordfile.Line) []wordfile.Line {
	in := map[grid.Container]ways{}
	for _, l := range lines {
		for _, c := range l.Path {
			in[c] |= s.waysOf(l.Mark)
		}
	}
	return slices.DeleteFunc(slices.Clone(lines), func(l wordfile.Line) bool {
		path := drafts.WithoutWrappers(l.Path)
		return len(path) == 0 || in[path[len(path)-1]] != onceAccepted || in[path[len(path)-2]] == inOurWay|onceAccepted
	})
}

// crossings are the places where a paragraph goes on beyond the edge of a cell or a table.
func crossings(v *drafts.View) (places []collate.Span) {
	for i := 1; i < len(v.Shown); i++ {
		before, a := v.Atoms[v.Shown[i-1]], v.Atoms[v.Shown[i]]
		if before.Key != "\n" && slices.ContainsFunc(v.Lines[before.Line:a.Line], func(l wordfile.Line) bool { return !isSameCell(&l, v.LineOf(&a)) }) {
			places = append(places, collate.Span{From: v.Starts[i], To: v.Starts[i]})
		}
	}
	return places
}

// agreedAround gives the agreed text between the atoms on either side of a span.
func (t *tracker) agreedAround(v *drafts.View, s collate.Span) review.Range {
	around := review.Range{To: t.Doc.Sheet.Len()}
	offset := func(a drafts.Atom) int { // It is 0 for their deleted words.
		if p := v.PieceOf(&a); p != nil {
			return p.At
		}
		return v.LineOf(&a).End
	}
	if s.From > 0 {
		for i := v.Shown[v.IndexAt(s.From-1)]; i >= 0 && around.From == 0; i-- {
			around.From = t.Weave.AgreedOffset(offset(v.Atoms[i]))
		}
	}
	if s.To < len(v.Words) {
		rest := v.Atoms[v.Shown[v.IndexAt(s.To)]:]
		if i := slices.IndexFunc(rest, func(a drafts.Atom) bool { return offset(a) > 0 }); i >= 0 {
			around.To = t.Weave.AgreedOffset(offset(rest[i]))
		}
	}
	return around
}

// isUnlawful is true of a change that adds or removes paragraphs in such a place.
func (s *sending) isUnlawful(change *review.Suggestion) bool {
	return change.Part() == nil && slices.ContainsFunc(change.Changes(), func(c review.Change) bool {
		end := c.At + len([]rune(c.Old))
		return (strings.Contains(c.Old+c.New, "\n") || end == s.Doc.Sheet.Len()) &&
			slices.ContainsFunc(s.unlawful, func(r review.Range) bool { return c.At <= r.To && r.From <= end })
	})
}
