package rewrite

import (
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Comparer gives patches between two texts. It may spend a share of what the whole comparison may.
type Comparer func(old, new string, share float64) []text.Patch

// PatchesBetween turns one sheet's text into another's, and leaves alone the paragraphs that have the same ID and words in both.
// Words alone do not tell equal cells apart, and what others write meanwhile must stay in its own.
func PatchesBetween(old, new *sheet.Sheet, compare Comparer) (patches []text.Patch) {
	byID := map[sheet.ID]sheet.Paragraph{}
	for p := range new.Paragraphs(0, new.Len()) {
		if p.ID() != "" && p.To < new.Len() {
			byID[p.ID()] = p
		}
	}
	var kept []sheet.Paragraph
	var starts []int // of the same in the new text
	for p := range old.Paragraphs(0, old.Len()) {
		if q, found := byID[p.ID()]; found && p.To < old.Len() && old.Text(p.From, p.To) == new.Text(q.From, q.To) {
			kept, starts = append(kept, p), append(starts, q.From)
			delete(byID, p.ID())
		}
	}
	type gap struct{ from, to, newFrom, newTo int }
	var gaps []gap
	next, total := gap{}, 1
	end := func(to, newTo int) {
		next.to, next.newTo = to, newTo
		gaps, total = append(gaps, next), total+to-next.from+newTo-next.newFrom
	}
	for _, i := range longestRising(starts) {
		end(kept[i].From, starts[i])
		next = gap{from: kept[i].To + 1, newFrom: starts[i] + kept[i].To + 1 - kept[i].From}
	}
	end(old.Len(), new.Len())
	for _, g := range gaps {
		size := g.to - g.from + g.newTo - g.newFrom
		if size == 0 {
			continue
		}
		for _, p := range compare(old.Text(g.from, g.to), new.Text(g.newFrom, g.newTo), float64(size)/float64(total)) {
			p.At += g.from
			patches = append(patches, p)
		}
	}
	return patches
}
