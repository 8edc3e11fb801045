package text

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A brush is a place where some edits deleted or inserted characters that other edits had painted, or were to paint.
// One of the two sides is a single recent edit, and only the leaves of that edit are read.

// Edits are those that one version has, and that an earlier one lacks.
type Edits struct{ From, To mesh.Vector }

func (e Edits) have(w *writer) bool { return w.isIn(e.To) && !w.isIn(e.From) }

// PaintKinds tell which paints can be lost. A look is lost with its characters, and a mark with the line that it ends.
type PaintKinds struct{ IsLook, IsMark func(key, value string) bool }

// RecentEdits knows the leaves in which each edit since some version has written or painted. It holds until its Frozen is released.
type RecentEdits struct {
	frozen  *Frozen
	kinds   PaintKinds
	leaves  []*leaf
	written map[dot][]int // ranks among the leaves, in order
	painted map[dot][]int
	read    int
}

// EditsSince looks into only the leaves that those edits have changed. Oldest is the oldest version that will be asked about.
func (f *Frozen) EditsSince(since, oldest mesh.Vector, kinds PaintKinds) *RecentEdits {
	r := &RecentEdits{frozen: f.holding(oldest), kinds: kinds, written: map[dot][]int{}, painted: map[dot][]int{}}
	for _, b := range r.frozen.leasedBlocks() {
		r.leaves = append(r.leaves, b.leaves...)
	}
	old := versionSetOf(since)
	for rank, l := range r.leaves {
		if !l.touched.allIn(&old) {
			r.noteWriters(rank, &old)
		}
		for _, run := range l.looks.lists().stacks {
			for _, paint := range run.value.all() {
				if !paint.by.isIn(since) {
					addRank(r.painted, dotOf(paint.by.site, paint.by.number), rank)
				}
			}
		}
	}
	return r
}

func (r *RecentEdits) noteWriters(rank int, old *versionSet) {
	for _, d := range r.leaves[rank].dots {
		if !d.real() || old.has(d) {
			continue
		}
		copies := only(d)
		if r.frozen.copies.count > 0 && r.frozen.hasRecord(d) {
			copies = r.frozen.copiesOf(d)
		}
		for _, c := range copies {
			if c != never {
				addRank(r.written, c, rank)
			}
		}
	}
}

func addRank(ranks map[dot][]int, d dot, rank int) {
	if known := ranks[d]; len(known) == 0 || known[len(known)-1] != rank {
		ranks[d] = append(known, rank)
	}
}

// LeavesRead counts the leaves whose segments have been read so far, which measures the work without a clock.
func (r *RecentEdits) LeavesRead() int { return r.read }

// Brush is a run of deletions and insertions that may have cost a paint.
type Brush struct {
	// Cuts are the painted words that an edit deleted there, without writing any in their place. Whoever did so may paste them.
	Cuts []string
	// IsTypedOver means that the new words there do not stand for the old: another edit wrote them, or the old have moved.
	IsTypedOver bool
	// HasOnlyCuts means that nothing else is in doubt: any new words have the paints, and no painted line has changed its ends.
	HasOnlyCuts bool
	// At is where it begins in its Lines, before the writing. Only those set it.
	At int

	first, last spot
	cutters     latest
	replaced    []paintedWords // whose own edits wrote others in their place
	isHarmless  bool
}

// spot names a segment by its leaf's rank and its own.
type spot struct{ leaf, segment int }

func (s spot) before(t spot) bool {
	return s.leaf < t.leaf || s.leaf == t.leaf && s.segment < t.segment
}

// IsCutIn reports whether a version has all the edits that made its Cuts.
func (b *Brush) IsCutIn(version mesh.Vector) bool {
	v := versionSetOf(version)
	return b.cutters.allIn(&v)
}

// Brushes gives them in order. The later of the two sides must be one of the recent edits.
// It leaves out a replacement whose new words have every paint of the old, as those strictly inside a paint do,
// unless its edit may have written the old words again elsewhere.
func (r *RecentEdits) Brushes(painting, writing Edits) []Brush {
	return slices.DeleteFunc(r.search(painting, writing, false), func(b Brush) bool { return b.isHarmless })
}

// search gives harmless replacements too, and may give all other runs.
func (r *RecentEdits) search(painting, writing Edits, findsAll bool) []Brush {
	s := brushSearch{RecentEdits: r, findsAll: findsAll, painting: painting, before: versionSetOf(writing.From), after: versionSetOf(writing.To)}
	ranks := r.written[lastDot(writing)]
	if s.followsPainting = painting.To.Includes(writing.To); s.followsPainting {
		ranks = s.withStarts(r.painted[lastDot(painting)])
	}
	next := 0
	for i, rank := range ranks {
		for next = max(next, rank); next < len(r.leaves) && (next == rank || s.needsNextLeaf()); next++ {
			s.readLeaf(next)
		}
		if i+1 == len(ranks) || ranks[i+1] > next {
			s.endRun(nil)
			s.reshaped = s.reshaped[:0]
		}
	}
	s.noteMoves()
	return s.inOrder()
}

// lastDot is that of the only edit.
func lastDot(e Edits) dot {
	for site := range mesh.Site(mesh.Sites) {
		if e.To[site] > e.From[site] {
			return dotOf(site, e.To[site])
		}
	}
	return never
}

// UnpaintedInserts gives all that each of some edits inserted outside the paints of others, with a NUL after each edit's.
// It reads every leaf that the writing edits have touched.
func (r *RecentEdits) UnpaintedInserts(painting, writing Edits) string {
	inserts := r.unpaintedInserts(painting, writing, func(dot) bool { return true })
	var all strings.Builder
	for _, d := range slices.Sorted(maps.Keys(inserts)) {
		all.Write(inserts[d])
		all.WriteByte(0)
	}
	return all.String()
}

// unpaintedInserts reads the segments of only those leaves that mention a wanted edit.
func (r *RecentEdits) unpaintedInserts(painting, writing Edits, isWanted func(dot) bool) map[dot][]byte {
	before, after := versionSetOf(writing.From), versionSetOf(writing.To)
	isPaint := func(x layer) bool { return !x.spared && painting.have(x.by) && r.kinds.IsLook(x.key, x.value) }
	inserts := map[dot][]byte{}
	for _, l := range r.leaves {
		if l.touched.allIn(&before) || !slices.ContainsFunc(l.dots, isWanted) {
			continue
		}
		r.read++
		char := 0
		for s, body := range l.all() {
			in := l.dots.insertion(s)
			isNew := isWanted(in.dot) && !r.frozen.inserted(&before, in) && r.frozen.inserted(&after, in)
			if isNew && !slices.ContainsFunc(l.looks.lists().stacks.at(char).all(), isPaint) {
				inserts[in.dot] = append(inserts[in.dot], s.text(body)...)
			}
			char += s.length()
		}
	}
	return inserts
}

func hasLineFeed(s *segment, body []byte) bool { return bytes.IndexByte(s.text(body), '\n') >= 0 }
