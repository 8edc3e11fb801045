package rewrite

import (
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// A line's words can be followed anywhere, but its cell belongs to its place: a cell that moved with them would tear its table.

func pathOf(mark sheet.Mark) string { return mark.Props().Get(vocab.PathKey) }

func isInTable(mark sheet.Mark) bool {
	return slices.ContainsFunc(vocab.PathOf(mark.Props()), func(c grid.Container) bool { return c.Kind == grid.Cell })
}

// adoptCellsInTurn is for a table's lines that are replaced by as many. Each takes the place of one, whatever its words.
func (c *change) adoptCellsInTurn(r region) {
	first, last := map[int]int{}, map[int]int{} // by old line, its children in this region
	for i := r.new.to - 1; i >= r.new.from; i-- {
		first[c.new.lines[i].parent] = i
	}
	for i := r.new.from; i < r.new.to; i++ {
		last[c.new.lines[i].parent] = i
	}
	last[r.old.from-1], first[r.old.to] = r.new.from-1, r.new.to
	for k := r.old.from; k < r.old.to; k++ {
		old := bounds{k, k}
		for ; k < r.old.to && isInTable(c.old.lines[k].mark); k++ {
			old.to++
		}
		if old.count() == 0 {
			continue
		}
		// A clause beside the table that was deleted, or rewritten beyond recognition, leaves one end unknown.
		before, hasStart := last[old.from-1]
		behind, hasEnd := first[old.to]
		if hasStart && hasEnd && behind-before-1 == old.count() && !c.areRowsBelowNewLines(old, bounds{before + 1, behind}) {
			c.pairInTurn(old, c.new.lines[before+1:behind])
		}
	}
}

// areRowsBelowNewLines reports whether some lines are new ones, and then whole rows of a table as they were, in order from its first.
// Those rows keep their own cells. Words that the table has twice do not say which cell is theirs.
func (c *change) areRowsBelowNewLines(old, lines bounds) bool {
	isOfTable := func(l line) bool { return old.from <= l.parent && l.parent < old.to }
	added := slices.IndexFunc(c.new.lines[lines.from:lines.to], isOfTable)
	if added <= 0 || c.new.lines[lines.from+added].parent != old.from || isInTable(c.markAt(c.old.start(old.from)-1)) {
		return false
	}
	times := map[string]int{}
	for k := old.from; k < old.to; k++ {
		times[c.old.words(k)]++
	}
	stays, previous := map[int]bool{}, none
	for i := lines.from + added; i < lines.to; i++ {
		l, words := c.new.lines[i], c.new.words(i)
		if !isOfTable(l) || l.parent <= previous || words != c.old.words(l.parent) || times[words] > 1 {
			return false
		}
		stays[l.parent], previous = true, l.parent
	}
	for k := old.from; k < old.to; k++ {
		next := c.markAt(c.old.end(k).at + 1)
		nextStays := stays[k+1] || k+1 == old.to
		if stays[k] != nextStays && isInOne(grid.Row, c.old.lines[k].mark, next) {
			return false
		}
	}
	return true
}

// pairInTurn does nothing if that would part a line from words that no patch touched.
func (c *change) pairInTurn(old bounds, lines []line) {
	for i, l := range lines {
		if l.isRooted && l.parent != old.from+i {
			return
		}
	}
	for i := range lines {
		lines[i].parent = old.from + i
	}
}

// findHolders gives each new line one of the region's cells, so that those stay in their order.
// As many lines as can keep their model's. Any other joins the line before it, unless it is a clause that has only passed a table.
func (c *change) findHolders(r region) {
	cellOf := make([]int, r.old.count()) // by old line, the first one in its cell
	for k := range cellOf {
		cellOf[k] = r.old.from + k
		if k > 0 && pathOf(c.old.lines[r.old.from+k].mark) == pathOf(c.old.lines[r.old.from+k-1].mark) {
			cellOf[k] = cellOf[k-1]
		}
	}
	lines := c.new.lines[r.new.from:r.new.to]
	var candidates, cells []int
	for i, l := range lines {
		if c.old.lines[l.model].region == l.region {
			candidates, cells = append(candidates, i), append(cells, cellOf[l.model-r.old.from])
		}
	}
	inOrder, holder := longestRising(cells), r.old.from
	for i, l := range lines {
		if len(inOrder) > 0 && candidates[inOrder[0]] == i {
			holder, inOrder = cells[inOrder[0]], inOrder[1:]
		} else if isInTable(c.old.lines[holder].mark) && !isInTable(c.old.lines[l.model].mark) {
			before, behind := c.old.lines[holder].mark, c.markAt(c.old.end(r.old.to-1).at+1)
			if i == 0 {
				before = c.markAt(c.old.start(r.old.from) - 1)
			}
			if len(inOrder) > 0 {
				behind = c.old.lines[cells[inOrder[0]]].mark
			}
			if !isInOne(grid.Table, before, behind) { // A line that is in no cell would cut it in two.
				holder = l.model
			}
		}
		lines[i].holder = holder
	}
}

func (c *change) findPossibleRows() {
	for _, r := range c.regions {
		for i := range c.possibleFirstRows(r) {
			c.new.lines[r.new.from+i].mayBeRow = true
		}
	}
}

// possibleFirstRows counts the lines that are added ahead of a table's first words, if they would just fill rows of its several columns.
// They go into its first cell, but flat text does not say that this was meant.
func (c *change) possibleFirstRows(r region) int {
	if r.old.count() != 1 {
		return 0
	}
	first, start := c.old.lines[r.old.from], c.old.start(r.old.from)
	if first.heir <= r.new.from || !isInTable(first.mark) || isInTable(c.markAt(start-1)) {
		return 0
	}
	if added := first.heir - r.new.from; wouldFillRows(added, c.base, start) {
		return added
	}
	return 0
}

// wouldFillRows reports whether so many lines would just fill rows like the one at an offset, and that has several cells.
func wouldFillRows(lines int, s *sheet.Sheet, at int) bool {
	cells := map[string]bool{}
	for line := range s.Paragraphs(rowStart(s, at), rowEnd(s, at)) {
		cells[pathOf(line.Mark)] = true
	}
	return len(cells) > 1 && lines%len(cells) == 0
}

// listPossibleLastRows is for the lines that are added just behind a table. They become paragraphs, but one offset is both there and at the start of a further row.
func (c *change) listPossibleLastRows(p *sheet.Plan) {
	for _, r := range c.regions {
		for i := r.new.from; i < r.new.to; i++ {
			first, worded := i, 0
			for ; i < r.new.to && c.isAdded(i); i++ {
				if c.new.hasWords(c.new.lines[i].tokens) {
					worded++
				}
			}
			if worded < 2 {
				continue
			}
			if from := c.new.start(first); isInTable(markAt(p.Sheet, from-1)) && wouldFillRows(i-first, p.Sheet, from-1) {
				for _, line := range slices.Collect(p.Paragraphs(from, c.new.end(i-1).at)) {
					p.SetParagraph(line.From, p.Copy(with(line.Mark, vocab.DoubtKey, vocab.InRow+p.Edit())))
				}
			}
		}
	}
}

func (c *change) markAt(offset int) sheet.Mark { return markAt(c.base, offset) }

// isInOne reports whether two lines share a container of a kind.
func isInOne(kind grid.ContainerKind, a, b sheet.Mark) bool {
	return slices.ContainsFunc(vocab.PathOf(a.Props()), func(c grid.Container) bool {
		return c.Kind == kind && slices.ContainsFunc(vocab.PathOf(b.Props()), func(d grid.Container) bool { return d.Kind == c.Kind && d.ID == c.ID })
	})
}

// longestRising returns the indexes of the longest series of values that never falls.
func longestRising(values []int) (series []int) {
	var ends []int // by length, the index of the least value that ends such a series
	before := make([]int, len(values))
	for i, value := range values {
		n := sort.Search(len(ends), func(n int) bool { return values[ends[n]] > value })
		if before[i] = none; n > 0 {
			before[i] = ends[n-1]
		}
		if n == len(ends) {
			ends = append(ends, i)
		}
		ends[n] = i
	}
	if len(ends) > 0 {
		for i := ends[len(ends)-1]; i != none; i = before[i] {
			series = append(series, i)
		}
	}
	slices.Reverse(series)
	return series
}
