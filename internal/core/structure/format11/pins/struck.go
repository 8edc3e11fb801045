package pins

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A paragraph that is rewritten, \n and all, hands its items to the one that takes its place. One that is deleted must not,
// even if someone has put a new paragraph before it. The text looks the same after both, so a deletion leaves a pin that says so.
// Nor must a deletion that begins or ends in the middle of a paragraph hand the objects within it to the words that are left.

// A span is the numbers of some imported paragraphs or items, with both ends included. The zero value has none.
type span struct{ first, last int }

// fates is what has become of the import's paragraphs and items, where their own pins do not tell.
type fates struct {
	struck spans        // of sources
	cut    spans        // of items' names
	joined map[int]bool // the paragraphs whose \n alone was deleted, by a tracked change

	removed  map[int]bool // Orders: see Removed
	retired  spans        // of names: see memento
	inserted insertions
}

func (d *Document) readFates() fates {
	f := fates{joined: map[int]bool{}, removed: d.Removed(), inserted: d.readInsertions()}
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindStruck, kindJoined, kindCut)) {
		if isMemento(pin) {
			_, items := readMemento(pin)
			for it := range items {
				f.retired = f.retired.with(it.name)
			}
			continue
		}
		for data := fields(pin.Data); data != ""; {
			switch pin.Kind {
			case kindJoined:
				f.joined[data.int()] = true
			case kindStruck:
				f.struck = append(f.struck, span{data.int(), data.int()})
			case kindCut:
				f.cut = append(f.cut, span{data.int(), data.int()})
			}
		}
	}
	f.struck, f.cut, f.retired = f.struck.merged(), f.cut.merged(), f.retired.merged()
	return f
}

type spans []span

// with extends the last span if it can.
func (all spans) with(n int) spans {
	if last := len(all) - 1; last >= 0 && all[last].last == n-1 {
		all[last].last = n
		return all
	}
	return append(all, span{n, n})
}

// merged puts them in order, so that none overlaps another.
func (all spans) merged() (merged spans) {
	slices.SortFunc(all, func(a, b span) int { return a.first - b.first })
	for _, s := range all {
		if last := len(merged) - 1; last >= 0 && s.first <= merged[last].last {
			merged[last].last = max(merged[last].last, s.last)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// has is for merged spans.
func (all spans) has(n int) bool {
	i, _ := slices.BinarySearchFunc(all, n, func(s span, n int) int { return s.last - n })
	return i < len(all) && all[i].first <= n
}

// of says whether an item at a paragraph's start lay in one that has been deleted there, and if so whether nothing took its place.
// It lay in the first of those from its own source on, since its own may have had a \n that was only suggested.
func (f fates) of(source int, p *Paragraph) (deleted, struck bool) {
	if len(p.deleted) == 0 {
		return false, false
	}
	for f.joined[source] {
		source++
	}
	i, _ := slices.BinarySearch(p.deleted, source)
	if i == len(p.deleted) {
		return false, false
	}
	return true, f.struck.has(p.deleted[i])
}

// allFates reads them once.
func (d *Document) allFates() *fates {
	if d.fates == nil {
		read := d.readFates()
		d.fates = &read
	}
	return d.fates
}
