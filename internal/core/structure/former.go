package structure

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// History keeps only characters, and a deleted cell's marks are removed. So that a revert or a restore can bring the cell back,
// its deletion leaves a pin with the fingerprint of each of its paragraphs, and the mark that it had.

// mostFormer bounds the paragraphs of such a pin.
const mostFormer = 10_000

// rememberBlock is given the offset at which the block's deletion leaves off.
func (p *plan) rememberBlock(b *Block, at int) {
	if b.Last-b.First >= mostFormer {
		return
	}
	var data wire.Writer
	for _, paragraph := range p.paragraphs[b.First : b.Last+1] {
		data.Text(Fingerprint(p.text.Text(paragraph.From, paragraph.To)))
		data.Text(paragraph.mark.inherited().encode())
	}
	p.edit.Pins = append(p.edit.Pins, text.Pin{At: at, Side: text.Right, Kind: kindFormer, Data: string(data)})
}

// rememberEndOfCell is for a patch that deletes a cell's last paragraphs, with the \n before them. If those had no marks, nothing
// else would tell them from the next cell's first. The patch's words will lie at the offset given.
func (k *keeper) rememberEndOfCell(p text.Patch, at int) {
	to := p.At + p.Delete
	if !strikes(p) || to == k.text.Len() || !k.hasMark(to) {
		return
	}
	deleted := k.text.Text(p.At, to)
	unmarked := strings.Count(deleted, "\n")
	if unmarked == 0 || unmarked >= mostFormer {
		return
	}
	for pin := range k.text.Pins(p.At, to-1, text.KindsOf(kindMark)) {
		if !pin.Dead {
			unmarked--
		}
	}
	last := k.ownMarkFrom(to)
	if path, _ := last.changed(pathKey); path == "" || unmarked <= 0 {
		return
	}
	var data wire.Writer
	for _, words := range strings.Split(deleted, "\n")[1:] {
		data.Text(Fingerprint(words))
		data.Text(last.inherited().encode())
	}
	k.pins = append(k.pins, text.Pin{At: at + utf8.RuneCountInString(p.Insert) + 1, Side: text.Right, Kind: kindFormer, Data: string(data)})
}

// FormerMarks returns the pins by which some words, if they are put back at an offset, become the cells that were deleted there.
// Their offsets count from that one.
func FormerMarks(t Text, at int, words string) (pins []text.Pin) {
	if !strings.Contains(words, "\n") || at > 0 && t.Text(at-1, at) != "\n" {
		return nil
	}
	marks := rememberedMarks(t, at, words)
	if marks == nil {
		if marks = deadMarks(unpack(t), at, at); len(marks) != strings.Count(words, "\n") {
			return nil
		}
	}
	passed := 0
	for _, mark := range marks {
		line, rest, _ := strings.Cut(words, "\n")
		passed, words = passed+utf8.RuneCountInString(line)+1, rest
		pins = append(pins, text.Pin{At: passed - 1, Side: text.Right, Kind: kindMark, Data: mark})
	}
	return pins
}

// rememberedMarks gives those of the first paragraphs of some words. Blocks that were deleted one by one may be among them in any order.
func rememberedMarks(t Text, at int, words string) (all []string) {
	formers := slices.Collect(t.Pins(at, at, text.KindsOf(kindFormer)))
	for {
		var marks []string
		var rest string
		i := slices.IndexFunc(formers, func(pin text.PlacedPin) bool {
			marks, rest = cutBlock(words, fields(pin.Data))
			return marks != nil
		})
		if i < 0 {
			return all
		}
		all, words, formers = append(all, marks...), rest, slices.Delete(formers, i, i+1)
	}
}

// cutBlock gives the marks of a deleted block, if some words begin with all its paragraphs.
func cutBlock(words string, former fields) (marks []string, rest string) {
	for former != "" {
		line, after, ends := strings.Cut(words, "\n")
		if !ends || Fingerprint(line) != former.text() {
			return nil, ""
		}
		marks, words = append(marks, former.text()), after
	}
	return marks, words
}

// deadMarks gives those that a plain edit has left behind in a range, if they are of cells. The text must be unpacked.
func deadMarks(t Text, from, to int) (marks []string) {
	hasCell := false
	for pin := range t.Pins(from, to, text.KindsOf(kindMark)) {
		if m := decodeMark(fields(pin.Data)); pin.Dead {
			path, _ := m.changed(pathKey)
			marks, hasCell = append(marks, m.inherited().encode()), hasCell || path != ""
		}
	}
	if !hasCell {
		return nil
	}
	return marks
}

// A goneBlock is some paragraphs of a table that were deleted together.
type goneBlock struct {
	marks    []string
	prints   []string // of their words; nil if a plain edit deleted them
	isBack   bool
	endsCell bool         // they were the last of a cell that is still there, so only their words tell them from what follows it
	parts    []*goneBlock // of a row that has been put together
}

// goneBlocks gives them by the index of the paragraph before which they lay.
func (d *Document) goneBlocks() map[int][]*goneBlock {
	all, gone := d.Paragraphs(), map[int][]*goneBlock{}
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindFormer)) {
		b := &goneBlock{}
		for data := fields(pin.Data); data != ""; {
			b.prints = append(b.prints, data.text())
			b.marks = append(b.marks, data.text())
		}
		i := indexAt(all, pin.At)
		b.endsCell = i > 0 && len(b.marks) > 0 && slices.Equal(pathOf(b.marks[0]), all[i-1].Path())
		gone[i] = append(gone[i], b)
	}
	passed := -1
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindMark)) {
		if !pin.Dead || pin.At <= passed {
			continue
		}
		i := indexAt(all, pin.At)
		if marks := deadMarks(d.text, pin.At, all[i].To); marks != nil {
			gone[i] = append(gone[i], &goneBlock{marks: marks})
		}
		passed = all[i].To
	}
	for i, blocks := range gone {
		gone[i] = append(wholeRows(blocks), blocks...)
		sortBlocks(gone[i], all[max(0, i-1)].Path(), all[i].Path())
	}
	return gone
}

// wholeRows gives a block for each row that went in several parts, as it does if a column was deleted first.
// Those parts may have to come back one within another.
func wholeRows(blocks []*goneBlock) (wholes []*goneBlock) {
	var rows []Container
	parts := map[Container][]*goneBlock{}
	for _, b := range blocks {
		if row, found := b.row(); found && b.prints != nil {
			if parts[row] = append(parts[row], b); len(parts[row]) == 2 {
				rows = append(rows, row)
			}
		}
	}
	for _, row := range rows {
		type paragraph struct {
			line        uint64
			mark, print string
		}
		var all []paragraph
		for _, b := range parts[row] {
			for i, mark := range b.marks {
				all = append(all, paragraph{lineIn(row, pathOf(mark)), mark, b.prints[i]})
			}
		}
		slices.SortStableFunc(all, func(a, b paragraph) int { return cmp.Compare(a.line, b.line) })
		whole := &goneBlock{parts: parts[row]}
		for _, p := range all {
			whole.marks, whole.prints = append(whole.marks, p.mark), append(whole.prints, p.print)
		}
		wholes = append(wholes, whole)
	}
	return wholes
}

func pathOf(mark string) []Container { return (&Paragraph{mark: decodeMark(fields(mark))}).Path() }

// row is the innermost that holds the whole block.
func (b *goneBlock) row() (row Container, found bool) {
	last := pathOf(b.marks[len(b.marks)-1])
	for _, c := range slices.Backward(pathOf(b.marks[0])) {
		if c.Kind == Row && slices.Contains(last, c) {
			return c, true
		}
	}
	return row, false
}

// lineIn is that of the row's cell on a path.
func lineIn(row Container, path []Container) uint64 {
	for _, c := range path[slices.Index(path, row)+1:] {
		if c.Kind == Cell {
			return c.Line
		}
	}
	return 0
}

// sortBlocks is given the paths of their two neighbours. It puts first the cells that ended one's row, and last those that began the other's.
func sortBlocks(blocks []*goneBlock, before, after []Container) {
	rankOf := func(b *goneBlock) (side int, line uint64) {
		for _, c := range pathOf(b.marks[0]) {
			switch {
			case c.Kind == Cell:
				line = c.Line
			case c.Kind == Row && slices.Contains(before, c):
				side = -1
			case c.Kind == Row && slices.Contains(after, c):
				side = 1
			}
		}
		return side, line
	}
	slices.SortStableFunc(blocks, func(a, b *goneBlock) int {
		aSide, aLine := rankOf(a)
		bSide, bLine := rankOf(b)
		return cmp.Or(aSide-bSide, cmp.Compare(aLine, bLine))
	})
}
