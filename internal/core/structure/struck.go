package structure

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A paragraph that is rewritten, \n and all, hands its items to the one that takes its place. One that is deleted must not,
// even if someone has put a new paragraph before it. The text looks the same after both, so a deletion leaves a pin that says so.

// Strike returns the pins to add to an edit that deletes imported paragraphs and writes none in their place.
// They depend only on the text at base, so every copy of the edit gets the same.
func Strike(d *text.Doc, base mesh.Vector, patches []text.Patch) (pins []text.Pin) {
	if !d.MayHavePins(text.KindsOf(kindPack)) {
		return nil
	}
	growth := 0
	for _, p := range patches {
		if p.Delete > 0 && !strings.Contains(p.Insert, "\n") {
			if first, last := sourcesEndedIn(d, base, p.At, p.At+p.Delete); last > 0 {
				var data wire.Writer
				data.Count(first)
				data.Count(last)
				pins = append(pins, text.Pin{At: p.At + growth, Kind: kindStruck, Data: string(data)})
			}
		}
		growth += utf8.RuneCountInString(p.Insert) - p.Delete
	}
	return pins
}

// sourcesEndedIn looks at the marks of the \n in a range. That of a paragraph which has been rewritten lies just after the new one's.
func sourcesEndedIn(d *text.Doc, base mesh.Vector, from, to int) (first, last int) {
	var packs pinPacks
	for pin := range d.Pins(base, from, to, text.KindsOf(kindMark)) {
		if pin.Dead && pin.At == from || !pin.Dead && pin.At == to {
			continue
		}
		if pin.Data == packed {
			if packs == nil {
				packs = packsOf(d.Pins(base, 0, 0, text.KindsOf(kindPack)))
			}
			pin.Data = packs.dataOf(pin.ID)
		}
		if source := decodeMark(fields(pin.Data)).source; source > 0 {
			if first == 0 {
				first = source
			}
			last = source
		}
	}
	return first, last
}

// fates is what has become of the import's paragraphs, where their marks do not tell.
type fates struct {
	struck [][2]int     // ranges of sources, in order, that do not overlap
	joined map[int]bool // those whose \n alone was deleted, by a tracked change
}

func (d *Document) readFates() fates {
	f, ranges := fates{joined: map[int]bool{}}, [][2]int(nil)
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindStruck, kindJoined)) {
		if data := fields(pin.Data); pin.Kind == kindJoined {
			f.joined[data.int()] = true
		} else {
			ranges = append(ranges, [2]int{data.int(), data.int()})
		}
	}
	slices.SortFunc(ranges, func(a, b [2]int) int { return a[0] - b[0] })
	for _, r := range ranges {
		if last := len(f.struck) - 1; last >= 0 && r[0] <= f.struck[last][1] {
			f.struck[last][1] = max(f.struck[last][1], r[1])
		} else {
			f.struck = append(f.struck, r)
		}
	}
	return f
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
	k, _ := slices.BinarySearchFunc(f.struck, p.deleted[i], func(r [2]int, source int) int { return r[1] - source })
	return true, k < len(f.struck) && f.struck[k][0] <= p.deleted[i]
}
