package collate

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/formats/redline"
)

// Text is a draft. Each of its paragraphs ends with \n. Words may follow the last, if a decision has taken their end.
type Text struct {
	Words  string
	Blocks []Block
}

// A Block is a paragraph, or else has Parts: a table its rows, a row its cells, and a cell its blocks.
type Block struct {
	Span
	Parts []Block
	// Look tells apart paragraphs that have the same words. It may be 0.
	Look uint64
}

func (b Block) isTable() bool { return b.Parts != nil }

// mostSteps takes about half a second. What is left to compare after so many is reported in larger pieces, which are still exact.
const mostSteps = 150_000_000

type comparer struct {
	old, new string
	fixed    []Span
	steps    int // that are left
	hunks    []Hunk
}

// Compare gives the hunks that turn one text into another. It keeps the fixed spans of the new one whole, if the old has their words there.
func Compare(old, new Text, fixed ...Span) []Hunk {
	c := comparer{old: old.Words, new: new.Words, fixed: byLine(fixed, new.Words), steps: mostSteps}
	oldBlocks, newBlocks := run{old.Blocks, 0}, run{new.Blocks, 0}
	c.blocks(oldBlocks, newBlocks)
	oldRest, newRest := Span{oldBlocks.span().To, len(old.Words)}, Span{newBlocks.span().To, len(new.Words)}
	if oldRest.Of(old.Words) != newRest.Of(new.Words) {
		c.replace(oldRest, newRest)
	}
	return c.hunks
}

// A run is some neighbouring blocks, or the place of none.
type run struct {
	all  []Block
	from int
}

func partsOf(b Block) run { return run{b.Parts, b.From} }

func (r run) span() Span {
	if len(r.all) == 0 {
		return Span{r.from, r.from}
	}
	return Span{r.from, r.all[len(r.all)-1].To}
}

func (r run) cut(from, to int) run { return run{r.all[from:to], run{r.all[:from], r.from}.span().To} }

// keys are equal for blocks that have the same words in the same cells.
func (r run) keys(words string) []string {
	keys := make([]string, len(r.all))
	for i, b := range r.all {
		if keys[i] = b.Of(words); b.Parts != nil {
			keys[i] = string(appendKey(nil, b, words))
		}
	}
	return keys
}

func appendKey(key []byte, b Block, words string) []byte {
	if b.Parts == nil {
		return append(key, b.Of(words)...)
	}
	key = append(key, 0)
	for _, part := range b.Parts {
		key = appendKey(key, part, words)
	}
	return append(key, 1)
}

func (c *comparer) replace(old, new Span) {
	if old.Len()+new.Len() > 0 {
		c.hunks = append(c.hunks, Hunk{Old: old, New: new})
	}
}

// unequal gives the ranges of blocks that differ. Blank paragraphs are too alike to part two of those.
func (c *comparer) unequal(old, new run) (gaps []Hunk) {
	oldKeys, keys := old.keys(c.old), new.keys(c.new)
	for a, b := range redline.Unequal(oldKeys, keys, mostSteps) {
		gaps = append(gaps, Hunk{Old: Span{a[0], a[1]}, New: Span{b[0], b[1]}})
	}
	slideByLooks(gaps, old.all, new.all, oldKeys)
	gaps = Invert(gaps)
	slideByLooks(gaps, new.all, old.all, keys)
	gaps = Invert(gaps)
	c.widenToTwins(gaps, new, keys)
	return Join(gaps, func(a, b Hunk) bool { return old.cut(a.Old.To, b.Old.From).span().Len() == b.Old.From-a.Old.To })
}

// blocks compares all that a body or a cell holds.
func (c *comparer) blocks(old, new run) {
	first := len(c.hunks)
	c.gaps(old, new)
	c.holdTables(old, new, first)
	c.keepLastEnd(old, new, first)
}

func (c *comparer) gaps(old, new run) {
	for _, gap := range c.unequal(old, new) {
		c.sparingFixed(old.cut(gap.Old.From, gap.Old.To), new.cut(gap.New.From, gap.New.To), c.mixed)
	}
}

// keepLastEnd has whole paragraphs come or go by the end of the one before them, if they are the last. Word keeps the last end whatever is decided.
func (c *comparer) keepLastEnd(old, new run, first int) {
	last := len(c.hunks) - 1
	if last < first || c.hunks[last].Old.To < old.span().To {
		return
	}
	h := &c.hunks[last]
	followsParagraph := func(r run, s Span) bool {
		return s.From > r.from && !slices.ContainsFunc(r.all, func(b Block) bool { return b.isTable() && b.To >= s.From })
	}
	if followsParagraph(old, h.Old) && followsParagraph(new, h.New) && (last == first || c.hunks[last-1].Old.To < h.Old.From) {
		h.Old, h.New = Span{h.Old.From - 1, h.Old.To - 1}, Span{h.New.From - 1, h.New.To - 1}
	}
}

// mixed pairs the tables among some blocks, and compares what lies between those.
func (c *comparer) mixed(old, new run) {
	tablesOf := func(r run) (tables []Block, indexes []int) {
		for i, b := range r.all {
			if b.isTable() {
				tables, indexes = append(tables, b), append(indexes, i)
			}
		}
		return tables, indexes
	}
	oldTables, oldIndexes := tablesOf(old)
	newTables, newIndexes := tablesOf(new)
	pairs := c.pair(oldTables, newTables, true)
	for i, p := range pairs {
		pairs[i] = pair{oldIndexes[p.old], newIndexes[p.new]}
	}
	along(old, new, pairs, c.amongTables, c.tables)
}

// along visits some pairs, and what lies between them.
func along(old, new run, pairs []pair, between func(old, new run), paired func(old, new Block)) {
	var next pair
	for _, p := range pairs {
		between(old.cut(next.old, p.old), new.cut(next.new, p.new))
		paired(old.all[p.old], new.all[p.new])
		next = pair{p.old + 1, p.new + 1}
	}
	between(old.cut(next.old, len(old.all)), new.cut(next.new, len(new.all)))
}

// amongTables is for blocks whose tables all come or go.
func (c *comparer) amongTables(old, new run) {
	take := func(r *run, tables bool) (taken run) {
		n := 0
		for n < len(r.all) && r.all[n].isTable() == tables {
			n++
		}
		taken, *r = r.cut(0, n), r.cut(n, len(r.all))
		return taken
	}
	for len(old.all)+len(new.all) > 0 {
		c.paragraphs(take(&old, false), take(&new, false))
		c.replace(take(&old, true).span(), take(&new, true).span())
	}
}

func (c *comparer) tables(old, new Block) {
	c.parts(old, new, func(oldRow, newRow Block) {
		cells := func(old, new Block) { c.blocks(partsOf(old), partsOf(new)) }
		if len(oldRow.Parts) != len(newRow.Parts) {
			c.parts(oldRow, newRow, cells)
			return
		}
		for i := range oldRow.Parts {
			cells(oldRow.Parts[i], newRow.Parts[i])
		}
	})
}

// parts pairs the rows of two tables, or the cells of two rows. The others come or go whole.
func (c *comparer) parts(oldWhole, newWhole Block, compare func(old, new Block)) {
	old, new := partsOf(oldWhole), partsOf(newWhole)
	for _, gap := range c.unequal(old, new) {
		c.sparingFixed(old.cut(gap.Old.From, gap.Old.To), new.cut(gap.New.From, gap.New.To), func(old, new run) {
			along(old, new, c.pair(old.all, new.all, true), func(old, new run) { c.replace(old.span(), new.span()) }, compare)
		})
	}
}

// paragraphs compares each with the one that it has become. Any that are left over may have been split from a neighbour, or joined to one.
func (c *comparer) paragraphs(old, new run) {
	var last Hunk // whose hunks have not been added yet
	var lastHunks []Hunk
	var lastIsPair bool
	add := func(old, new Span, isPair bool) {
		if old.Len()+new.Len() == 0 {
			return
		}
		hunks := c.lines(old, new)
		mustJoin := (c.cutsFixed(lastHunks) || c.cutsFixed(hunks)) && c.steps > 0
		if len(lastHunks) > 0 && len(hunks) > 0 && (mustJoin || !(isPair && lastIsPair)) {
			both := Hunk{Old: Span{last.Old.From, old.To}, New: Span{last.New.From, new.To}}
			c.steps -= stepsPerByte * (both.Old.Len() + both.New.Len())
			if together := c.lines(both.Old, both.New); mustJoin || 2*size(together) < size(lastHunks)+size(hunks) {
				last, lastHunks, lastIsPair = both, together, true
				return
			}
		}
		c.hunks = append(c.hunks, lastHunks...)
		last, lastHunks, lastIsPair = Hunk{Old: old, New: new}, hunks, isPair
	}
	pairs := c.pair(old.all, new.all, false)
	along(old, new, pairs, func(old, new run) { add(old.span(), new.span(), false) }, func(old, new Block) { add(old.Span, new.Span, true) })
	c.hunks = append(c.hunks, lastHunks...)
}

// lines compares whole paragraphs, of which the last ones keep their end.
func (c *comparer) lines(old, new Span) []Hunk {
	if old.Len() == 0 || new.Len() == 0 {
		return []Hunk{{Old: old, New: new}}
	}
	return c.aroundFixed(Span{old.From, old.To - 1}, Span{new.From, new.To - 1})
}

func size(hunks []Hunk) (bytes int) {
	for _, h := range hunks {
		bytes += h.Old.Len() + h.New.Len()
	}
	return bytes
}
