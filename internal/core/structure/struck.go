package structure

import (
	"cmp"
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
	for growth := 0; len(patches) > 0; {
		from, to, inserted, rewrites := patches[0].At, patches[0].At, 0, false
		for ; len(patches) > 0 && patches[0].At == to; patches = patches[1:] { // Patches that touch are one change.
			p := patches[0]
			to, inserted, rewrites = to+p.Delete, inserted+utf8.RuneCountInString(p.Insert), rewrites || strings.Contains(p.Insert, "\n")
		}
		if to > from && !rewrites {
			pins = appendStruck(pins, from+growth, sourcesEndedIn(d, base, from, to))
		}
		growth += inserted - (to - from)
	}
	return pins
}

// sources are the numbers of some imported paragraphs, with both ends included. The zero value has none.
type sources struct{ first, last int }

func appendStruck(pins []text.Pin, at int, struck sources) []text.Pin {
	if struck.last == 0 {
		return pins
	}
	var data wire.Writer
	data.Count(struck.first)
	data.Count(struck.last)
	return append(pins, text.Pin{At: at, Kind: kindStruck, Data: string(data)})
}

// sourcesEndedIn looks at the marks of the \n in a range. That of a paragraph which has been rewritten lies just after the new one's.
func sourcesEndedIn(d *text.Doc, base mesh.Vector, from, to int) (ended sources) {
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
			ended = sources{cmp.Or(ended.first, source), source}
		}
	}
	return ended
}

// fates is what has become of the import's paragraphs, where their marks do not tell.
type fates struct {
	struck []sources    // in order, and none overlaps another
	joined map[int]bool // those whose \n alone was deleted, by a tracked change
}

func (d *Document) readFates() fates {
	f, ranges := fates{joined: map[int]bool{}}, []sources(nil)
	for pin := range d.text.Pins(0, d.text.Len(), text.KindsOf(kindStruck, kindJoined)) {
		if data := fields(pin.Data); pin.Kind == kindJoined {
			f.joined[data.int()] = true
		} else {
			ranges = append(ranges, sources{data.int(), data.int()})
		}
	}
	slices.SortFunc(ranges, func(a, b sources) int { return a.first - b.first })
	for _, r := range ranges {
		if last := len(f.struck) - 1; last >= 0 && r.first <= f.struck[last].last {
			f.struck[last].last = max(f.struck[last].last, r.last)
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
	k, _ := slices.BinarySearchFunc(f.struck, p.deleted[i], func(r sources, source int) int { return r.last - source })
	return true, k < len(f.struck) && f.struck[k].first <= p.deleted[i]
}
