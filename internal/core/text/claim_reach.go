package text

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A swept character no longer says when it was inserted, so a patch whose base is older than the sweep may reach over it unseen.
// Few do, and over few characters. So they are measured once for each sweep, and a search for covering patches ends when it has passed more.
// The measure holds until the next sweep: swept text only shrinks, and the bases of later patches have all of it.
// It bounds only the work, and never what is found, so sites need not agree on it.

// reaches lists the patches that have swept, undeleted characters between their ends.
type reaches struct {
	swept        mesh.Vector
	longestFirst []patchReach
}

type patchReach struct {
	patch patchID
	chars int
}

// longestReachFrom returns the most swept, undeleted characters that lie between the ends of a patch, of those from one on.
// It leaves out the solid ones, which have a claim in every leaf that they reach.
func (d *Doc) longestReachFrom(oldest patchID) int {
	s := &d.sweep
	if s.reaches == nil || s.reaches.swept != s.target {
		s.reaches = d.measureReaches(s.target)
	}
	for _, r := range s.reaches.longestFirst {
		if !r.patch.before(oldest) {
			return r.chars
		}
	}
	return 0
}

func (d *Doc) measureReaches(swept mesh.Vector) *reaches {
	found, firstEnds := &reaches{swept: swept}, map[patchID]int{}
	for id, at := range d.endsAmong(swept) {
		first, isSecond := firstEnds[id]
		if !isSecond {
			firstEnds[id] = at
			continue
		}
		delete(firstEnds, id)
		if at != first {
			found.longestFirst = append(found.longestFirst, patchReach{id, max(at-first, first-at)})
		}
	}
	slices.SortFunc(found.longestFirst, func(a, b patchReach) int { return cmp.Compare(b.chars, a.chars) })
	return found
}

// endsAmong yields, leaf by leaf, the ends of the unsettled patches that are not solid and whose claims have gaps.
// With each comes the number of a version's undeleted characters that lie before it.
func (d *Doc) endsAmong(v mesh.Vector) iter.Seq2[patchID, int] {
	return func(yield func(patchID, int) bool) {
		set, oldest := versionSetOf(v), d.patches.log.firstOutside(v)
		marks := ruler{{}}
		for _, b := range d.blocks {
			for _, l := range b.leaves {
				marks = append(marks[:0], mark{0, marks[len(marks)-1].counted})
				for i := range l.segments {
					last := marks[i]
					marks = append(marks, mark{last.stored + l.segments[i].length(), last.counted + d.survivors(&set, l, i)})
				}
				for c := range l.claims.since(oldest, startSlot-1, endSlot) {
					if c.is(solid) || c.depth() == 0 {
						continue
					}
					end := c.to
					if c.is(opens) {
						end = c.from
					}
					if !yield(c.patch(), marks.countBefore(end)) {
						return
					}
				}
			}
		}
	}
}

// survivors counts the characters of a segment, if a version has inserted them and nobody has deleted them.
func (d *Doc) survivors(v *versionSet, l *leaf, segment int) int {
	if s := &l.segments[segment]; s.newest() > 0 && d.inserted(v, l.dots.insertion(s)) {
		return s.newest()
	}
	return 0
}

// ruler has a mark at the start of each of a leaf's segments, and one at its end. A segment is counted whole, or not at all.
type ruler []mark

type mark struct{ stored, counted int }

func (r ruler) countBefore(s slot) int {
	chars := s.char() + bit(s.part() == rightSide)
	i := sort.Search(len(r)-1, func(i int) bool { return r[i+1].stored > chars })
	if i == len(r)-1 {
		return r[i].counted
	}
	return min(r[i].counted+chars-r[i].stored, r[i+1].counted)
}
