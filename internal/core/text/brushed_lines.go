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

// LinesOf yields the lines that have some brushes, which are in order. Lines that any edit since a base has joined or split come together.
func (r *RecentEdits) LinesOf(brushes []Brush, base mesh.Vector) iter.Seq[Lines] {
	return func(yield func(Lines) bool) {
		v := versionSetOf(base)
		for len(brushes) > 0 {
			start, end, count := r.lineEndBefore(brushes[0].first, 0, &v), brushes[0].first, 0
			for ; count < len(brushes) && !end.before(brushes[count].first); count++ {
				if !brushes[count].last.before(end) {
					end = r.lineEndAfter(brushes[count].last, &v)
				}
			}
			if !yield(r.linesBetween(start, end, slices.Clone(brushes[:count]), &v)) {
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

// linesBetween includes both segments.
func (r *RecentEdits) linesBetween(start, end spot, brushes []Brush, base *versionSet) Lines {
	f := *r.frozen
	f.blocks, f.measured, f.length, f.lines, f.coldHistory = nil, base.vector, 0, lineLog{}, nil
	lines, unplaced := Lines{Text: &f, Brushes: brushes}, brushes
	for rank := start.leaf; rank <= end.leaf; rank++ {
		r.read++
		l, first, count := r.leaves[rank], 0, len(r.leaves[rank].segments)
		if rank == start.leaf {
			first = start.segment
		}
		if rank == end.leaf {
			count = end.segment + 1
		}
		l = l.part(first, count)
		at, length := spot{rank, first}, 0
		for s, body := range l.all() {
			for ; len(unplaced) > 0 && unplaced[0].first == at; unplaced = unplaced[1:] {
				unplaced[0].At = f.length + length
			}
			at.segment, length = at.segment+1, length+f.lengthAt(base, l.dots, s, body)
		}
		f.blocks = append(f.blocks, frozenBlock{leaves: []*leaf{l}, length: length})
		f.length, lines.Size = f.length+length, lines.Size+l.stored
	}
	return lines
}

// part gives the segments [first, end) as a leaf that may only be read, with their looks and pins.
func (l *leaf) part(first, end int) *leaf {
	if first == 0 && end == len(l.segments) {
		return l
	}
	offset := 0
	for _, s := range l.segments[:first] {
		offset += int(s.size)
	}
	part := newLeaf(l.segments[first:end], l.data[offset:], l.dots, borrowed)
	from := storedChars(l.segments[:first])
	part.looks = l.looks.cut(from, from+part.stored)
	part.pins.take(&l.pins, slotOf(from, 0), slotOf(from+part.stored, 0), -slotOf(from, 0))
	return part
}
