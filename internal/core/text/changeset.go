package text

import (
	"cmp"
	"slices"
	"sync"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// changeSet is the part of a history that some leaves account for. Histories are
// derived from segments or from each other through change sets, and never stored.
type changeSet struct {
	watermark  versionSet
	now        mesh.Vector
	settled    []int32 // by child
	changes    [mesh.Sites][]change
	exceptions []exception
	spare      []change
}

type change struct {
	age   uint32 // of the dot; see dot.age
	child child
	delta int32
}

var changeSets = sync.Pool{New: func() any { return new(changeSet) }}

// newChangeSet returns an empty change set, which the caller may put back in the pool.
func (d *Doc) newChangeSet() *changeSet {
	t := changeSets.Get().(*changeSet)
	t.watermark, t.now = versionSetOf(d.watermark), d.version
	t.settled, t.exceptions = t.settled[:0], t.exceptions[:0]
	for site := range t.changes {
		t.changes[site] = t.changes[site][:0]
	}
	return t
}

// changesOfLeaves accounts for leaves as children 0, 1, ... of a block.
func (d *Doc) changesOfLeaves(leaves ...*leaf) *changeSet {
	t := d.newChangeSet()
	for c, l := range leaves {
		t.settled = append(t.settled, 0)
		body := l.data
		for i := range l.segments {
			s := &l.segments[i]
			if s.is(copied) {
				t.noteAll(d.copiesOf(l.dots[s.ins]), child(c), s.length())
			} else {
				t.note(l.dots[s.ins], child(c), s.length())
			}
			if s.is(redeleted) {
				t.noteAll(l.dots.deletions(s, body), child(c), -s.length())
			} else if s.del != refNever {
				t.note(l.dots[s.del], child(c), -s.length())
			}
			body = body[s.size:]
		}
	}
	t.sort()
	return t
}

// changesOfChildren accounts for a range of a history's children. Its logs are much shorter than their segments.
func (d *Doc) changesOfChildren(h *history, from, to int) *changeSet {
	t := d.newChangeSet()
	for rank := from; rank < to; rank++ {
		t.settled = append(t.settled, h.initialEnd(rank)-h.initialEnd(rank-1))
	}
	inPart := func(c child) (child, bool) {
		rank := int(h.ranks[c])
		return child(rank - from), from <= rank && rank < to
	}
	for _, log := range h.logs {
		for _, p := range log.pages {
			for _, e := range p.events {
				if c, ok := inPart(e.child); ok {
					t.note(e.dot, c, int(e.delta))
				}
			}
			for _, x := range p.exceptions {
				if c, ok := inPart(x.child); ok && !x.lapsedAt(&t.watermark) {
					t.exceptions = append(t.exceptions, exception{x.dot, x.unless, c, x.delta})
				}
			}
		}
	}
	t.sort()
	return t
}

func (t *changeSet) note(d dot, c child, delta int) {
	if t.watermark.has(d) {
		t.settled[c] += int32(delta)
		return
	}
	t.changes[d.site()] = append(t.changes[d.site()], change{uint32(d.age(t.now)), c, int32(delta)})
}

func (t *changeSet) noteAll(ds dots, c child, delta int) {
	if t.watermark.hasAny(ds) {
		t.settled[c] += int32(delta)
		return
	}
	t.note(ds[0], c, delta)
	for i, unless := range [][2]dot{{ds[0], never}, {ds[0], ds[1]}} {
		if ds[i+1] != never {
			t.exceptions = append(t.exceptions, exception{ds[i+1], unless, c, int32(delta)})
		}
	}
}

// clone copies what include needs, with no spare room.
func (t *changeSet) clone() *changeSet {
	u := &changeSet{settled: slices.Clone(t.settled), exceptions: slices.Clone(t.exceptions)}
	for site, changes := range t.changes {
		u.changes[site] = slices.Clone(changes)
	}
	return u
}

// reserve makes room to include some change sets.
func (t *changeSet) reserve(parts []*changeSet) {
	var changes [mesh.Sites]int
	exceptions := 0
	for _, u := range parts {
		exceptions += len(u.exceptions)
		for site := range changes {
			changes[site] += len(u.changes[site])
		}
	}
	t.exceptions = slices.Grow(t.exceptions, exceptions)
	for site, n := range changes {
		t.changes[site] = slices.Grow(t.changes[site], n)
	}
}

// include adds all of u as one more child.
func (t *changeSet) include(u *changeSet) {
	c := child(len(t.settled))
	t.settled = append(t.settled, int32(total(u.settled)))
	for site, changes := range u.changes {
		for _, x := range changes {
			t.changes[site] = append(t.changes[site], change{x.age, c, x.delta})
		}
	}
	for _, x := range u.exceptions {
		x.child = c
		t.exceptions = append(t.exceptions, x)
	}
}

func (t *changeSet) dot(site int, x change) dot {
	return dotOf(mesh.Site(site), t.now[site]-uint64(x.age))
}

// sort puts the oldest changes first, and leaves one for each edit and child.
func (t *changeSet) sort() {
	for site := range t.changes {
		sorted := t.oldestFirst(t.changes[site], t.now[site]-t.watermark.vector[site])
		merged := sorted[:0]
		for _, x := range sorted {
			if k := len(merged) - 1; k >= 0 && merged[k].age == x.age && merged[k].child == x.child {
				merged[k].delta += x.delta
			} else {
				merged = append(merged, x)
			}
		}
		t.changes[site] = merged
	}
	slices.SortStableFunc(t.exceptions, func(a, b exception) int { return cmp.Compare(b.dot.age(t.now), a.dot.age(t.now)) })
}

// oldestFirst is a radix sort: a comparison sort would be most of the pause when a block splits.
func (t *changeSet) oldestFirst(changes []change, ages uint64) []change {
	for shift := 0; ages>>shift > 0 && len(changes) > 1; shift += 8 {
		var starts [256]int32
		for _, x := range changes {
			starts[^uint8(x.age>>shift)]++
		}
		var sum int32
		for digit, n := range starts {
			starts[digit], sum = sum, sum+n
		}
		sorted := slices.Grow(t.spare[:0], len(changes))[:len(changes)]
		for _, x := range changes {
			digit := ^uint8(x.age >> shift)
			sorted[starts[digit]] = x
			starts[digit]++
		}
		changes, t.spare = sorted, changes
	}
	return changes
}

// history builds the history of t's children.
func (t *changeSet) history() history {
	h := newHistory(t.settled...)
	for site, changes := range t.changes {
		for _, x := range changes {
			h.add(t.dot(site, x), int(x.child), int(x.delta))
		}
	}
	for _, x := range t.exceptions {
		h.amend(x, t.now)
	}
	return h
}
