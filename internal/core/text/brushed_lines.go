package text

import (
	"iter"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Lines are some whole lines of a text, as a text of their own. Reading them costs nothing for the rest.
type Lines struct {
	// Text has every version from their base on, with looks, pins and all the registers. It has no conflicts, and must not be released or encoded.
	// It begins and ends with parts of other lines, which are the same in all those versions.
	Text    *Frozen
	Brushes []Brush
	// Size is the number of characters that they store, deleted or not.
	Size int
}

// LinesOf yields the lines that have some brushes of some writing. Lines that any edit since a base has joined or split come together.
func (r *RecentEdits) LinesOf(brushes []Brush, writing Edits, base mesh.Vector) iter.Seq[Lines] {
	return func(yield func(Lines) bool) {
		for g := range r.byLines(brushes, base) {
			lines := r.noLines(writing.From)
			if r.addLines(&lines, g); !yield(lines) {
				return
			}
		}
	}
}

// LinesOfEdit joins all the lines that a recent edit has written in, with its brushes, so that its words can be followed
// from one line to another. It reports false if the edit has written in more than so many places.
func (r *RecentEdits) LinesOfEdit(painting, edit Edits, base mesh.Vector, mostPlaces int) (all Lines, found bool) {
	places := r.search(painting, edit, true)
	if len(places) > mostPlaces {
		return all, false
	}
	all, last := r.noLines(edit.From), spot{leaf: -1}
	for g := range r.byLines(places, base) {
		if g.start == last {
			g.start.segment++
		}
		r.addLines(&all, g)
		last = g.end
	}
	all.Brushes = slices.DeleteFunc(all.Brushes, func(b Brush) bool { return b.isHarmless })
	return all, true
}

// lineGroup is some brushes, and the segments with the line feeds before and after them.
type lineGroup struct {
	start, end spot
	brushes    []Brush
}

func (r *RecentEdits) byLines(brushes []Brush, base mesh.Vector) iter.Seq[lineGroup] {
	return func(yield func(lineGroup) bool) {
		v := versionSetOf(base)
		for len(brushes) > 0 {
			start, end, count := r.lineEndBefore(brushes[0].first, 0, &v), brushes[0].first, 0
			for ; count < len(brushes) && !end.before(brushes[count].first); count++ {
				if !brushes[count].last.before(end) {
					end = r.lineEndAfter(brushes[count].last, &v)
				}
			}
			if !yield(lineGroup{start, end, brushes[:count]}) {
				return
			}
			brushes = brushes[count:]
		}
	}
}

// endsALine is true of a segment with a line feed that every version from a base on has.
func (l *leaf) endsALine(s *segment, body []byte, base *versionSet) bool {
	return s.del == refNever && base.has(l.dots[s.ins]) && hasLineFeed(s, body)
}

// lineEndBefore finds the last such segment before a spot, or else gives the start of the first leaf that it may read.
func (r *RecentEdits) lineEndBefore(limit spot, firstLeaf int, base *versionSet) spot {
	for rank := limit.leaf; rank >= firstLeaf; rank-- {
		r.read++
		l, at, last := r.leaves[rank], spot{leaf: rank}, -1
		for s, body := range l.all() {
			if !at.before(limit) {
				break
			}
			if l.endsALine(s, body, base) {
				last = at.segment
			}
			at.segment++
		}
		if last >= 0 {
			return spot{rank, last}
		}
	}
	return spot{leaf: firstLeaf}
}

// lineEndAfter finds the first such segment after a spot, or else gives the text's last.
func (r *RecentEdits) lineEndAfter(limit spot, base *versionSet) (at spot) {
	for rank := limit.leaf; rank < len(r.leaves); rank++ {
		r.read++
		at = spot{rank, -1}
		for s, body := range r.leaves[rank].all() {
			if at.segment++; limit.before(at) && r.leaves[rank].endsALine(s, body, base) {
				return at
			}
		}
	}
	return at
}

// noLines is quick to read at one version, in which its brushes will have their offsets.
func (r *RecentEdits) noLines(at mesh.Vector) Lines {
	f := *r.frozen
	f.blocks, f.measured, f.length, f.leafEnds, f.lines, f.coldHistory = nil, at, 0, nil, lineLog{}, nil
	return Lines{Text: &f}
}

func (r *RecentEdits) addLines(lines *Lines, g lineGroup) {
	f, v := lines.Text, versionSetOf(lines.Text.measured)
	for rank := g.start.leaf; rank <= g.end.leaf; rank++ {
		r.read++
		l, first, end := r.leaves[rank], 0, len(r.leaves[rank].segments)
		if rank == g.start.leaf {
			first = g.start.segment
		}
		if rank == g.end.leaf {
			end = g.end.segment + 1
		}
		l = l.part(first, end)
		at, length := spot{rank, first}, 0
		for s, body := range l.all() {
			for ; len(g.brushes) > 0 && g.brushes[0].first == at; g.brushes = g.brushes[1:] {
				lines.Brushes = append(lines.Brushes, g.brushes[0])
				lines.Brushes[len(lines.Brushes)-1].At = f.length + length
			}
			at.segment, length = at.segment+1, length+f.lengthAt(&v, l.dots, s, body)
		}
		f.blocks = append(f.blocks, frozenBlock{leaves: []*leaf{l}, length: length})
		f.length, lines.Size = f.length+length, lines.Size+l.stored
	}
}

// part gives the segments [first, end) as a leaf that may only be read, with their looks and pins.
func (l *leaf) part(first, end int) *leaf {
	if first == 0 && end == len(l.segments) {
		return l
	}
	offset, size := 0, 0
	for _, s := range l.segments[:first] {
		offset += int(s.size)
	}
	for _, s := range l.segments[first:end] {
		size += int(s.size)
	}
	part := newLeaf(l.segments[first:end], l.data[offset:][:size], l.dots, borrowed)
	from := storedChars(l.segments[:first])
	part.looks = l.looks.cut(from, from+part.stored)
	part.pins.take(&l.pins, slotOf(from, 0), slotOf(from+part.stored, 0), -slotOf(from, 0))
	return part
}
