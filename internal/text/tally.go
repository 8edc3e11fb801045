package text

import (
	"cmp"
	"slices"
	"sync"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// tally is the part of a history that some leaves account for. Histories are
// derived from segments through tallies, and never stored.
type tally struct {
	horizon    view
	now        mesh.Vector
	settled    []int // by child
	changes    [mesh.Sites][]change
	exceptions []exception
	spare      []change
}

type change struct {
	age   uint32 // of the dot; see dot.age
	child child
	delta int32
}

var tallies = sync.Pool{New: func() any { return new(tally) }}

// newTally returns an empty tally, which the caller may put back in tallies.
func (d *Doc) newTally() *tally {
	t := tallies.Get().(*tally)
	t.horizon, t.now = viewOf(d.horizon), d.version
	t.settled, t.exceptions = t.settled[:0], t.exceptions[:0]
	for site := range t.changes {
		t.changes[site] = t.changes[site][:0]
	}
	return t
}

// tally accounts for leaves as children 0, 1, ... of a block.
func (d *Doc) tally(leaves ...*leaf) *tally {
	t := d.newTally()
	for c, l := range leaves {
		t.settled = append(t.settled, 0)
		body := l.data
		for i := range l.segments {
			s := &l.segments[i]
			if s.is(copied) {
				t.noteAll(d.copiesOf(s.ins), child(c), s.length())
			} else {
				t.note(s.ins, child(c), s.length())
			}
			if s.is(redeleted) {
				t.noteAll(s.deletions(body), child(c), -s.length())
			} else if s.del != never {
				t.note(s.del, child(c), -s.length())
			}
			body = body[s.size:]
		}
	}
	t.sort()
	return t
}

func (t *tally) note(d dot, c child, delta int) {
	if t.horizon.has(d) {
		t.settled[c] += delta
		return
	}
	t.changes[d.site()] = append(t.changes[d.site()], change{uint32(d.age(t.now)), c, int32(delta)})
}

func (t *tally) noteAll(ds dots, c child, delta int) {
	if t.horizon.hasAny(ds) {
		t.settled[c] += delta
		return
	}
	t.note(ds[0], c, delta)
	for i, unless := range [][2]dot{{ds[0], never}, {ds[0], ds[1]}} {
		if ds[i+1] != never {
			t.exceptions = append(t.exceptions, exception{ds[i+1], unless, c, int32(delta)})
		}
	}
}

// include adds all of u as one more child.
func (t *tally) include(u *tally) {
	c := child(len(t.settled))
	t.settled = append(t.settled, u.settledSum())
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

func (t *tally) settledSum() (n int) {
	for _, length := range t.settled {
		n += length
	}
	return n
}

func (t *tally) dot(site int, x change) dot {
	return dotOf(mesh.Site(site), t.now[site]-uint64(x.age))
}

// sort puts the oldest changes first, and leaves one for each edit and child.
func (t *tally) sort() {
	for site := range t.changes {
		sorted := t.oldestFirst(t.changes[site], t.now[site]-t.horizon.vector[site])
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
func (t *tally) oldestFirst(changes []change, ages uint64) []change {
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
func (t *tally) history() (h history) {
	for c, n := range t.settled {
		h.adopt(c)
		h.settled[c], h.newest[c] = int32(n), int32(n)
		h.settledSum += n
		h.newestSum += n
	}
	for site, changes := range t.changes {
		for _, x := range changes {
			h.add(t.dot(site, x), x.child, int(x.delta))
		}
	}
	for _, x := range t.exceptions {
		h.pageFor(x.dot).except(x, t.now)
	}
	for _, log := range h.logs {
		for i := 1; i < len(log); i++ {
			log[i].upTo = log[i].upTo.Join(log[i-1].upTo)
		}
	}
	return h
}

func (h *history) pageFor(d dot) *page {
	if log := h.logs[d.site()]; len(log) > 0 {
		return &log[pageOf(log, d)]
	}
	return h.lastPage(d)
}

// move credits all that t accounts for to one child instead of another.
// It costs a little for each change and for each page, but never reads a whole log.
func (h *history) move(t *tally, from, to child) {
	h.survey.valid = false
	moved := int32(t.settledSum())
	h.settled[from] -= moved
	h.settled[to] += moved
	for site := range t.changes {
		moved += h.moveChanges(t, site, from, to)
	}
	h.newest[from] -= moved
	h.newest[to] += moved
	for _, x := range t.exceptions {
		p := h.pageFor(x.dot)
		p.except(exception{x.dot, x.unless, from, -x.delta}, t.now)
		p.except(exception{x.dot, x.unless, to, x.delta}, t.now)
	}
}

func (h *history) moveChanges(t *tally, site int, from, to child) (moved int32) {
	changes := t.changes[site]
	if len(changes) == 0 {
		return 0
	}
	first := t.dot(site, changes[0])
	h.pageFor(first) // changes that cancelled out may have left no page
	log := h.logs[site]
	for i := pageOf(log, first); i < len(log); i++ {
		p := &log[i]
		for len(changes) > 0 && (i+1 == len(log) || log[i+1].first.after(t.dot(site, changes[0]))) {
			x := changes[0]
			for changes = changes[1:]; len(changes) > 0 && changes[0].age == x.age; changes = changes[1:] {
				x.delta += changes[0].delta
			}
			p.move(t.dot(site, x), from, to, int(x.delta))
			moved += x.delta
		}
		p.totals[from] -= moved
		p.totals[to] += moved
	}
	return moved
}

func (p *page) move(d dot, from, to child, delta int) {
	if delta == 0 {
		return
	}
	end := p.through(d)
	for i := end - 1; i >= 0 && p.events[i].dot == d; i-- {
		if e := &p.events[i]; e.child == from && int(e.delta) == delta {
			e.child = to
			return
		}
	}
	p.put(end, d, from, -delta)
	p.put(p.through(d), d, to, delta)
}
