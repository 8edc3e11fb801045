package text

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// ChangesWithin reports whether the newest text has words that a login has put, since a base, among the characters [from, to) of that,
// and whether anybody has deleted only some of those characters. It reads only that range.
func (d *Doc) ChangesWithin(login string, base mesh.Vector, from, to int) (hasTyped, hasLostSome bool) {
	d.use(base)
	v := versionSetOf(base)
	return d.changesIn(login, &v, from, to, func(yield func(*leaf, int) bool) {
		for a, start := range d.addressesAround(&v, from, to) {
			if !yield(d.leafAt(a), start) {
				return
			}
		}
	})
}

// ChangesWithin is as for a Doc.
func (f *Frozen) ChangesWithin(login string, base mesh.Vector, from, to int) (hasTyped, hasLostSome bool) {
	f = f.holding(base)
	v := versionSetOf(base)
	return f.changesIn(login, &v, from, to, f.around(&v, from, to))
}

// changesIn counts words at the range's start only if they have replaced its first character.
func (r *metadata) changesIn(login string, base *versionSet, from, to int, leaves iter.Seq2[*leaf, int]) (hasTyped, hasLostSome bool) {
	isAtStart, hasLost, hasKept := false, false, false
	for l, at := range leaves {
		for s, body := range l.all() {
			was, isThere := r.lengthAt(base, l.dots, s, body), s.newest() > 0
			if was == 0 && isThere && from <= at && at < to && LoginOf(r.names.get(uint32(r.authorOf(l.dots[s.ins]))).Name) == login {
				isAtStart, hasTyped = true, hasTyped || at > from
			} else if was > 0 && at < to && at+was > from {
				hasTyped, hasKept, hasLost = hasTyped || isAtStart && at == from && !isThere, hasKept || isThere, hasLost || !isThere
			}
			at += was
		}
	}
	return hasTyped, hasLost && hasKept
}
