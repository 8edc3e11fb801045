package text

import "quillmesh.dev/quillmesh/internal/mesh"

// lengths remembers how long the text is at recent bases. Every edit is checked against that before it is logged,
// and in a long window the root's layout is all cache misses. But many writers share the same bases.
type lengths [1 << lengthsBits]lengthAt

const lengthsBits = 13

type lengthAt struct {
	version mesh.Vector
	length  int
}

func (ls *lengths) placeOf(v mesh.Vector) *lengthAt {
	const odd = 0x9e3779b97f4a7c15
	return &ls[((v[0]*odd+v[1])*odd+v[2])*odd>>(64-lengthsBits)]
}

// Len is the number of code points in the text at a version.
func (d *Doc) Len(at mesh.Vector) int {
	if at == d.version {
		return d.history.newestSum
	}
	if d.inParallel || d.version.Sum()-d.watermark.Sum() <= d.limits.cachedWindow {
		d.lengths = nil
		return d.measureLen(at)
	}
	if d.lengths == nil {
		d.lengths = new(lengths) // Its zero value is true: the text before any edit is empty.
	}
	known := d.lengths.placeOf(at)
	if known.version != at {
		*known = lengthAt{at, d.measureLen(at)}
	}
	return known.length
}

func (d *Doc) measureLen(at mesh.Vector) int {
	d.use(at)
	v := versionSetOf(at)
	return d.whole.take(&d.history, &v).length
}
