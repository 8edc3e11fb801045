package text

import (
	"bytes"
	"iter"
	"math"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// LineEnds yields the offset and the look of each line feed among the characters [from, to) of a version.
// A look may lack the paints of the keys from one on. No words are copied, and no other look is worked out.
func (f *Frozen) LineEnds(at mesh.Vector, from, to int, firstUnwanted string) iter.Seq2[int, Look] {
	return func(yield func(int, Look) bool) {
		f := f.holding(at)
		q := lineQuery{&f.metadata, versionSetOf(at), coats{painted: at, firstUnwanted: firstUnwanted}, from, to, yield}
		leaves, start := f.unmeasuredFrom(&q.version, from)
		for l := range leaves {
			if start = q.read(l, start); start >= to {
				return
			}
		}
	}
}

// LineEnds is as for a Frozen. The document must not be edited or tidied meanwhile.
func (d *Doc) LineEnds(at mesh.Vector, from, to int, firstUnwanted string) iter.Seq2[int, Look] {
	return func(yield func(int, Look) bool) {
		d.use(at)
		q := lineQuery{&d.metadata, versionSetOf(at), coats{painted: at, firstUnwanted: firstUnwanted}, from, min(to, d.measureLen(at)), yield}
		for next := max(from, 0); next < q.to; {
			a, start := d.leafOf(&q.version, next)
			next = q.read(d.leafAt(a), start)
		}
	}
}

// MostLineFeeds is no fewer than a version has. It reads no segment, and so counts those that are deleted too.
func (f *Frozen) MostLineFeeds(at mesh.Vector) (n int) {
	for l := range f.holding(at).leaves() {
		n += bytes.Count(l.data, []byte{'\n'})
	}
	return n
}

type lineQuery struct {
	*metadata
	version  versionSet
	coats    coats
	from, to int
	yield    func(int, Look) bool
}

// read takes a leaf and its offset. It returns the offset of the next, or q.to if the query is over.
// The leaf's data is searched as a whole, so a byte that is found there may be deleted, or may be no text at all.
func (q *lineQuery) read(l *leaf, start int) (next int) {
	var w segmentWalk
	folded, stacks := runCursor[Look]{l.looks.lists().folded}, runCursor[*stack]{l.looks.lists().stacks}
	for found := bytes.IndexByte(l.data, '\n'); found >= 0; found = bytes.IndexByte(l.data[w.offset:], '\n') {
		w.passBefore(q.metadata, l, &q.version, w.offset+found)
		at, char := start+w.count, w.char
		words := w.passOne(q.metadata, l, &q.version)
		isASCII := len(words) == w.char-char
		for i := bytes.IndexByte(words, '\n'); i >= 0; i = bytes.IndexByte(words, '\n') {
			n := i
			if !isASCII {
				n = countRunes(words[:i])
			}
			if at, char = at+n, char+n; at >= q.to {
				return q.to
			}
			paints, _ := stacks.advanceTo(char)
			look, _ := folded.advanceTo(char)
			if at >= q.from && !q.yield(at, q.coats.of(paints).over(look)) {
				return q.to
			}
			at, char, words = at+1, char+1, words[i+1:]
		}
	}
	if l.touched.allIn(&q.version) {
		return start + l.newest
	}
	w.passBefore(q.metadata, l, &q.version, math.MaxInt)
	return start + w.count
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
