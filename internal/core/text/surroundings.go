package text

import "quillmesh.dev/quillmesh/internal/mesh"

// Unseen describes the inserts, deleted or not, which a base lacks at one of its offsets.
type Unseen struct {
	Any bool
	// Ahead and Behind are the greatest keys of those that went that way, or 0: see PatchSide.
	Ahead, Behind uint64
}

// UnseenAt reads only the leaves at that offset.
func (d *Doc) UnseenAt(base mesh.Vector, at int) (unseen Unseen) {
	d.use(base)
	v := versionSetOf(base)
	var c cursor
	if at > 0 {
		var rest int
		c, rest = d.locate(&v, at-1)
		l := d.leafAt(c.address)
		if rest+1 < l.segments[c.segment].length() {
			return unseen
		}
		c.step(l)
	}
	for ; c.block < len(d.blocks); c = (cursor{address: d.following(c.address)}) {
		for l := d.leafAt(c.address); c.segment < len(l.segments); c.step(l) {
			s := &l.segments[c.segment]
			if d.lengthAt(&v, l.dots, s, l.data[c.offset:]) > 0 {
				return unseen
			}
			if s.is(head) && !d.inserted(&v, l.dots.insertion(s)) {
				unseen.Any = true
				if key := d.record(l.dots[s.ins]).key(); s.is(ahead) {
					unseen.Ahead = max(unseen.Ahead, key)
				} else if s.is(behind) {
					unseen.Behind = max(unseen.Behind, key)
				}
			}
		}
	}
	return unseen
}
