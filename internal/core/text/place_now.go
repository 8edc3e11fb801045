package text

import "quillmesh.dev/quillmesh/internal/mesh"

// PlaceNow returns where a code point of the text at base lies in the newest text, or would lie if it had not been deleted.
func (d *Doc) PlaceNow(base mesh.Vector, at int) int {
	d.use(base)
	v := versionSetOf(base)
	c, within := d.locate(&v, at)
	return c.newest + min(within, d.leafAt(c.address).segments[c.segment].newest())
}
