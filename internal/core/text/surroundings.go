package text

import (
	"math"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// UnseenKeys gives the least and the greatest key that order the inserts, deleted or not, which a base lacks at one of its offsets.
// An insert there goes before them all if its key is less, and behind them all if it is greater. If there are none, least > greatest.
func (d *Doc) UnseenKeys(base mesh.Vector, at int) (least, greatest uint64) {
	d.use(base)
	v, least := versionSetOf(base), math.MaxUint64
	var c cursor
	if at > 0 {
		var rest int
		c, rest = d.locate(&v, at-1)
		l := d.leafAt(c.address)
		if rest+1 < l.segments[c.segment].length() {
			return least, greatest
		}
		c.step(l)
	}
	for ; c.block < len(d.blocks); c = (cursor{address: d.following(c.address)}) {
		for l := d.leafAt(c.address); c.segment < len(l.segments); c.step(l) {
			s := &l.segments[c.segment]
			if d.lengthAt(&v, l.dots, s, l.data[c.offset:]) > 0 {
				return least, greatest
			}
			if s.is(head) && !d.inserted(&v, l.dots.insertion(s)) {
				order := orderOf(d.record(l.dots[s.ins]).key(), s.is(ahead))
				least, greatest = min(least, order), max(greatest, order)
			}
		}
	}
	return least, greatest
}
