package text

import "quillmesh.dev/quillmesh/internal/mesh"

// keyOfSomeInsert picks an edit that newer has and older lacks. It draws no random number, so that seeds keep their histories.
func (m *model) keyOfSomeInsert(older, newer mesh.Vector) uint64 {
	var keys []uint64
	for _, x := range m.items {
		if anyIn(x.ins, newer) && !anyIn(x.ins, older) {
			keys = append(keys, x.edit.Key)
		}
	}
	if len(keys) == 0 {
		return 0
	}
	return keys[len(m.items)%len(keys)]
}

// splitDiff is DiffAround, one character at a time.
func (m *model) splitDiff(older, newer mesh.Vector, key uint64) SplitDiff {
	inText := func(v mesh.Vector) func(*item) bool {
		return func(x *item) bool { return anyIn(x.ins, v) && !anyIn(x.del, v) }
	}
	inOlder, inNewer := inText(older), inText(newer)
	isOwn := func(x *item) bool { return x.edit.Key == key && anyIn(x.ins, newer) && !anyIn(x.ins, older) }
	withoutOwn := func(x *item) bool { return inNewer(x) && !isOwn(x) }
	withAllOwn := func(x *item) bool { return inNewer(x) || isOwn(x) }
	return SplitDiff{m.patches(inOlder, withoutOwn), m.patches(withoutOwn, withAllOwn), m.patches(withAllOwn, inNewer)}
}

func (m *model) patches(before, after func(*item) bool) []Patch {
	var w patchWriter
	at := 0
	for _, x := range m.items {
		was, is := before(x), after(x)
		if was && !is {
			w.add(at, 1, nil)
		} else if is && !was {
			w.add(at, 0, []byte(string(x.char)))
		}
		if was {
			at++
		}
	}
	return w.finish()
}
