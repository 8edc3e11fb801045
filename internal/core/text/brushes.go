package text

import (
	"bytes"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Brushes are the places where the paints since some version have met the insertions and deletions since then.
// They are found in one pass, so that the many pairs of edits that have not met need no pass of their own.
type Brushes struct {
	frozen  *Frozen
	since   versionSet
	changed []brushed            // in order
	met     map[*writer][][2]int // ranges of those, in order

	lineStart int // the first of those after the last line feed that was read, and that every version has
}

// brushed is a segment that has been inserted or deleted since that version.
type brushed struct {
	dots    table
	segment *segment
	body    []byte
}

// BrushesSince takes a usable version. The result holds until f is released.
func (f *Frozen) BrushesSince(since mesh.Vector) *Brushes {
	b := &Brushes{frozen: f.holding(since), since: versionSetOf(since), met: map[*writer][][2]int{}}
	isPainted := func(r storedRun[*stack]) bool { return !r.value.all().allIn(since) }
	var unread []*leaf
	for l := range b.frozen.leaves() {
		if !slices.ContainsFunc(l.looks.lists().stacks, isPainted) {
			unread = append(unread, l)
			continue
		}
		first := len(unread) // with a part of the line in which l begins
		for first > 0 && (first == len(unread) || !b.endsALine(unread[first])) {
			first--
		}
		for _, l := range append(unread[first:], l) {
			b.read(l)
		}
		unread = unread[:0]
	}
	return b
}

func (b *Brushes) isKept(l *leaf, s *segment) bool {
	return b.since.has(l.dots[s.ins]) && l.dots[s.del] == never
}

func hasLineFeed(s *segment, body []byte) bool { return bytes.IndexByte(s.text(body), '\n') >= 0 }

// endsALine is true of a leaf with a line feed that all those versions have.
func (b *Brushes) endsALine(l *leaf) bool {
	for s, body := range l.all() {
		if b.isKept(l, s) && hasLineFeed(s, body) {
			return true
		}
	}
	return false
}

func (b *Brushes) read(l *leaf) {
	stacks, char := l.looks.lists().stacks, 0
	for s, body := range l.all() {
		first := len(b.changed)
		if !b.isKept(l, s) && !b.since.has(l.dots[s.del]) {
			b.changed = append(b.changed, brushed{l.dots, s, body})
		}
		if hasLineFeed(s, body) {
			if first = b.lineStart; b.isKept(l, s) {
				b.lineStart = len(b.changed)
			}
		}
		if first < len(b.changed) {
			for _, paints := range stacks.between(char, char+s.length()) {
				b.add(paints.all(), first)
			}
		}
		char += s.length()
	}
}

// add notes that some paints have met the changed segments from one on.
func (b *Brushes) add(paints layers, first int) {
	for _, paint := range paints {
		if paint.by.isIn(b.since.vector) {
			continue
		}
		met, from := b.met[paint.by], first
		for ; len(met) > 0 && met[len(met)-1][1] >= from; met = met[:len(met)-1] {
			from = min(from, met[len(met)-1][0])
		}
		b.met[paint.by] = append(met, [2]int{from, len(b.changed)})
	}
}

// Edits are those that one version has, and that an earlier one lacks.
type Edits struct{ From, To mesh.Vector }

// MayHaveMet is false if some edits have inserted or deleted no character that others have painted, nor any in a line
// whose line feed those have painted.
func (b *Brushes) MayHaveMet(painting, writing Edits) bool {
	before, after := versionSetOf(writing.From), versionSetOf(writing.To)
	isChanged := func(x brushed) bool {
		return b.frozen.lengthAt(&before, x.dots, x.segment, x.body) != b.frozen.lengthAt(&after, x.dots, x.segment, x.body)
	}
	hasChanged := func(met [2]int) bool { return slices.ContainsFunc(b.changed[met[0]:met[1]], isChanged) }
	for by, met := range b.met {
		if by.isIn(painting.To) && !by.isIn(painting.From) && slices.ContainsFunc(met, hasChanged) {
			return true
		}
	}
	return false
}

// MeasuredAt reads as f does, and until f is released. It is quick to find ranges of one version.
func (f *Frozen) MeasuredAt(at mesh.Vector) *Frozen {
	measured, v := *f.holding(at), versionSetOf(at)
	measured.blocks, measured.measured, measured.length = slices.Clone(measured.leasedBlocks()), at, 0
	for i := range measured.blocks {
		b := &measured.blocks[i]
		b.length = 0
		for _, l := range b.leaves {
			b.length += measured.leafLength(l, &v)
		}
		measured.length += b.length
	}
	return &measured
}
