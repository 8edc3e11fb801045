package text

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// HasTypedWithin reports whether the newest text has words that a login has put, since a base, among the characters [from, to) of that.
// It reads only that range.
func (d *Doc) HasTypedWithin(login string, base mesh.Vector, from, to int) bool {
	d.use(base)
	v := versionSetOf(base)
	return d.hasTypedIn(login, &v, from, to, func(yield func(*leaf, int) bool) {
		for a, start := range d.addressesAround(&v, from, to) {
			if !yield(d.leafAt(a), start) {
				return
			}
		}
	})
}

// HasTypedWithin is as for a Doc.
func (f *Frozen) HasTypedWithin(login string, base mesh.Vector, from, to int) bool {
	f = f.holding(base)
	v := versionSetOf(base)
	return f.hasTypedIn(login, &v, from, to, f.around(&v, from, to))
}

// hasTypedIn counts words at the range's start only if they have replaced its first character.
func (r *metadata) hasTypedIn(login string, base *versionSet, from, to int, leaves iter.Seq2[*leaf, int]) bool {
	isAtStart := false
	for l, at := range leaves {
		for s, body := range l.all() {
			was := r.lengthAt(base, l.dots, s, body)
			if was == 0 && s.newest() > 0 && from <= at && at < to && LoginOf(r.names.get(uint32(r.authorOf(l.dots[s.ins]))).Name) == login {
				if isAtStart = true; at > from {
					return true
				}
			}
			if isAtStart && was > 0 && at == from && s.newest() == 0 {
				return true
			}
			at += was
		}
	}
	return false
}
