package text

import (
	"iter"
	"maps"
	"math"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// These tell what a patch would meet, without applying it.

// UnseenKeys gives the least and the greatest key of the edits that a base lacks and that have words, deleted or not, at one of its offsets.
// An insert there goes before them all if its key is less, and behind them all if it is greater. If there are none, least > greatest.
func (d *Doc) UnseenKeys(base mesh.Vector, at int) (least, greatest uint64) {
	least = math.MaxUint64
	for in := range d.surroundingsOf(base, Patch{At: at}).unseenInserts() {
		key := d.record(in).key()
		least, greatest = min(least, key), max(greatest, key)
	}
	return least, greatest
}

// MayHaveRival is false only if a patch on a base would conflict with none of the edits that have been applied.
func (d *Doc) MayHaveRival(base mesh.Vector, author string, p Patch) bool {
	s := d.surroundingsOf(base, p)
	if s.lostNeighbour { // Whoever covers that may have no claim here.
		return true
	}
	if !d.Unchanged(base, p.At, p.At+p.Delete) { // Its own author may have replaced those words.
		return true
	}
	for in := range s.unseenInserts() {
		if d.names.get(uint32(d.authorOf(in))).Name != author {
			return true
		}
	}
	own, oldest := codeOfAuthor(author, false), d.patches.log.firstOutside(base)
	for start, end := range d.leavesBetween(s.from, s.to) {
		for c := range d.leafAt(start.leaf).claims.since(oldest, startSlot-1, endSlot) {
			other := d.patches.record(c.patch())
			if c.from <= end && c.to >= start.slot && !s.base.has(other.dot) && !other.author.isSameAuthor(own) {
				return true
			}
		}
	}
	return false
}

// surroundings reach from one neighbour of a patch to the other.
type surroundings struct {
	*merge
	from, to      position
	lostNeighbour bool
}

func (d *Doc) surroundingsOf(base mesh.Vector, p Patch) surroundings {
	d.use(base)
	m, x := &merge{Doc: d, base: versionSetOf(base), dot: never}, &meeting{}
	w := m.newCharWalk()
	first, left := w.findInBase(p.At - 1)
	x.noteNeighbour(&w, p.At-1)
	last, right := w.findInBase(p.At + p.Delete)
	x.noteNeighbour(&w, p.At+p.Delete)
	return surroundings{m, position{first, slotOf(left, rightSide)}, position{last, slotOf(right, leftSide)}, len(x.deletedNeighbours) > 0}
}

func (s surroundings) unseenInserts() iter.Seq[dot] { return maps.Keys(s.unseenBetween(s.from, s.to)) }
