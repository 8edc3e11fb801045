package text

import (
	"bytes"
	"iter"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// LineEnds yields the offset and the look of each line feed among the characters [from, to) of a version.
// A look may lack the paints of the keys from one on. No words are copied, and no other look is worked out.
func (f *Frozen) LineEnds(at mesh.Vector, from, to int, firstUnwanted string) iter.Seq2[int, Look] {
	return func(yield func(int, Look) bool) {
		f, v := f.holding(at), versionSetOf(at)
		var lastStack *stack
		var wanted coat
		leaves, offset := f.unmeasuredFrom(&v, from)
		for l := range leaves {
			if offset >= to {
				return
			}
			looks, char := l.looks.lists(), 0
			for s, body := range l.all() {
				length := l.dots.plainLength(&v, s)
				if s.needsFullCheck(length) {
					length = f.lengthAt(&v, l.dots, s, body)
				}
				for words, n := s.text(body), 0; length > 0; n++ {
					i := bytes.IndexByte(words, '\n')
					if i < 0 {
						break
					}
					if n, words = n+countRunes(words[:i]), words[i+1:]; offset+n >= to {
						return
					} else if offset+n < from {
						continue
					}
					if paints := looks.stacks.at(char + n); paints != lastStack {
						lastStack = paints
						wanted = slices.DeleteFunc(paints.all().coatAt(at), func(a assignment) bool { return a.key >= firstUnwanted })
					}
					if !yield(offset+n, wanted.over(looks.folded.at(char+n))) {
						return
					}
				}
				offset, char = offset+length, char+s.length()
			}
		}
	}
}

// unmeasuredFrom gives the leaf that holds an offset, with all later ones, and where it begins. It measures none of those.
func (f *Frozen) unmeasuredFrom(v *versionSet, from int) (leaves iter.Seq[*leaf], start int) {
	var first placedLeaf
	for first = range f.leavesFrom(v, from) {
		break
	}
	return func(yield func(*leaf) bool) {
		if first.leaf == nil {
			return
		}
		for rank, b := range f.blocks[first.block:] {
			for _, l := range b.leaves[first.rank*bit(rank == 0):] {
				if !yield(l) {
					return
				}
			}
		}
	}, first.start
}
