package structure

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A revert knows only the words that were deleted, and a deleted cell's marks are removed. So that it can bring the cell back,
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
