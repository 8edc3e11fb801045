package text

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// split makes a new child of the end of the child at a rank, which t accounts for.
// It costs a little for each change and for each page, but never reads a whole log.
// Long logs are worth a goroutine each, since the work is all waiting for memory.
func (h *history) split(rank int, t *changeSet, long bool) {
	h.revision++
	from, to := h.order[rank], h.adopt(rank+1)
	moved := int32(total(t.settled))
	h.settled = h.settled.split(from, to, moved)
	var bySite [mesh.Sites]int32
	job := func(site int) { bySite[site] = h.splitLog(t, site, from, to) }
	if long {
		inParallel(mesh.Sites, job)
	} else {
		for site := range mesh.Sites {
			job(site)
		}
	}
	moved += int32(total(bySite[:]))
	h.newest[rank] -= moved
	h.newest[rank+1] = moved
	for _, x := range t.exceptions {
		h.amend(exception{x.dot, x.unless, from, -x.delta}, t.now)
		h.amend(exception{x.dot, x.unless, to, x.delta}, t.now)
	}
}

// adopt names a new child, and gives it a rank.
func (h *history) adopt(rank int) child {
	for c, r := range h.ranks {
		if int(r) >= rank {
			h.ranks[c]++
		}
	}
	id := child(len(h.ranks))
	if last := len(h.free) - 1; last >= 0 {
		id, h.free = h.free[last], h.free[:last]
	} else {
		h.ranks, h.zeros = append(h.ranks, 0), append(h.zeros, 0)
	}
	h.ranks[id] = uint16(rank)
	h.order, h.newest = slices.Insert(h.order, rank, id), slices.Insert(h.newest, rank, 0)
	return id
}

func (e ends) split(from, to child, moved int32) ends {
	if int(to) == len(e) {
		e = append(e, 0)
	}
	e[to] = e[from]
	e[from] -= moved
	return e
}

// splitLog relabels a site's changes, and returns their sum.
func (h *history) splitLog(t *changeSet, site int, from, to child) (moved int32) {
	changes := t.changes[site]
	if len(changes) > 0 {
		h.pageFor(t.dot(site, changes[0])) // changes that cancelled out may have left no page
	}
	// The first pass waits for nothing that it reads, so it fetches for the second.
	log, rest := &h.logs[site], changes
	for i := range log.pages {
		p := &log.pages[i]
		if int(to) == cap(p.before) {
			p.before = p.cloneEnds()
		}
		p.before = p.before.split(from, to, moved)
		for ; len(rest) > 0 && log.reaches(i, t.dot(site, rest[0])); rest = rest[1:] {
			at := p.guess(t.dot(site, rest[0]))
			prefetch(p.events[max(0, at-4):min(at+4, len(p.events))])
			moved += rest[0].delta
		}
	}
	for i := 0; len(changes) > 0; {
		x := changes[0]
		for changes = changes[1:]; len(changes) > 0 && changes[0].age == x.age; changes = changes[1:] {
			x.delta += changes[0].delta
		}
		for !log.reaches(i, t.dot(site, x)) {
			i++
		}
		h.relabel(&log.pages[i], t.dot(site, x), from, to, int(x.delta))
	}
	return moved
}

func (h *history) relabel(p *page, d dot, from, to child, delta int) {
	if delta == 0 {
		return
	}
	end := p.through(d)
	for i := end - 1; i >= 0 && p.events[i].dot == d; i-- {
		if e := &p.events[i]; h.ranks[e.child] == h.ranks[from] && int(e.delta) == delta {
			e.child = to
			return
		}
	}
	p.put(end, d, from, -delta)
	p.put(p.through(d), d, to, delta)
}

// amend logs an exception by an edit of any age.
func (h *history) amend(x exception, now mesh.Vector) {
	h.pageFor(x.dot).except(x, now)
	log := &h.logs[x.dot.site()]
	for pages := log.pages[log.find(x.dot):]; len(pages) > 1 && !pages[1].upTo.Includes(pages[0].upTo); pages = pages[1:] {
		pages[1].upTo = pages[1].upTo.Join(pages[0].upTo)
	}
}

func (h *history) pageFor(d dot) *page {
	if log := &h.logs[d.site()]; len(log.pages) > 0 {
		return &log.pages[log.find(d)]
	}
	return h.lastPage(d)
}
