package text

import (
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// history knows the length of each of a node's children at every usable version.
//
// A length is a constant plus the changes made by a prefix of each site's edits,
// so each site has a log of them. A log is in pages that end with running
// totals, and a query replays half a page at most.
type history struct {
	order      []child // in document order
	free       []child
	settled    []int32 // by child, as are the next two
	newest     []int32
	zeros      []int32
	settledSum int
	newestSum  int
	logs       [mesh.Sites][]page
	survey     survey
}

// child names a leaf within its block, or a block. It stays the same as others come and go.
type child uint16

type page struct {
	first      dot // the page is for dots from here to the next page's first
	last       dot // the last that was added to it
	events     []event
	totals     []int32 // by child, up to the end of this page; only their sums must not overflow
	sum        int     // of totals
	exceptions []exception
	upTo       mesh.Vector // at a version that includes this, no exception up to this page counts
}

type event struct {
	dot   dot
	child child
	delta int16
}

// exception is a change that a concurrent edit had made already: the same text
// deleted twice, or inserted by two copies. It counts only where they are absent.
type exception struct {
	dot    dot
	unless [2]dot
	child  child
	delta  int32
}

func (x *exception) voidAt(v *view) bool { return v.has(x.unless[0]) || v.has(x.unless[1]) }

// adopt adds an empty child at a rank.
func (h *history) adopt(rank int) child {
	h.survey.valid = false
	id := child(len(h.settled))
	if last := len(h.free) - 1; last >= 0 {
		id, h.free = h.free[last], h.free[:last]
	} else {
		h.settled, h.newest = append(h.settled, 0), append(h.newest, 0)
		h.zeros = append(h.zeros, 0)
		for _, log := range h.logs {
			for i := range log {
				log[i].widen()
			}
		}
	}
	h.order = slices.Insert(h.order, rank, id)
	return id
}

// widen makes room for one more child. Pages get unequal spare room,
// or they would all need copying in the same call.
func (p *page) widen() {
	if n := len(p.totals); n == cap(p.totals) {
		p.totals = roomy(p.totals, 1+int(p.first>>2)%(n/4+1))
	}
	p.totals = append(p.totals, 0)
}

// disown removes the child at a rank. It must be empty at every usable version,
// so whatever the logs still say of it adds up to nothing, and its name can be used again.
func (h *history) disown(rank int) {
	h.free = append(h.free, h.order[rank])
	h.order = slices.Delete(h.order, rank, rank+1)
}

// add logs a change by a site's newest edit.
func (h *history) add(d dot, c child, delta int) {
	p := h.lastPage(d)
	if s := &h.survey; s.valid && &s.totals[d.site()][0] == &p.totals[0] {
		s.rest[c] -= int32(delta) // It shares these totals, but its version lacks the newest edit.
	}
	p.last = d
	p.put(len(p.events), d, c, delta)
	p.totals[c] += int32(delta)
	p.sum += delta
	h.newest[c] += int32(delta)
	h.newestSum += delta
}

// except logs an exception by a site's newest edit.
func (h *history) except(x exception, now mesh.Vector) { h.lastPage(x.dot).except(x, now) }

// lastPage returns the page for a site's newest dot. Pages grow with the number of
// children, which keeps their totals a fixed share of the memory.
func (h *history) lastPage(d dot) *page {
	log := &h.logs[d.site()]
	if len(*log) == 0 {
		*log = []page{{first: d, last: d, totals: slices.Clone(h.zeros)}}
	}
	p := &(*log)[len(*log)-1]
	if len(p.events)+len(p.exceptions) < 128+len(h.order) || p.last == d {
		return p
	}
	next := page{first: d, last: d, events: p.events[:0], totals: slices.Clone(p.totals), sum: p.sum, upTo: p.upTo}
	p.events = slices.Clone(p.events)
	*log = append(*log, next)
	return &(*log)[len(*log)-1]
}

// put adds to the change that edit d made to c. The edit's events end at index end.
func (p *page) put(end int, d dot, c child, delta int) {
	for i := end - 1; i >= 0 && p.events[i].dot == d; i-- {
		if p.events[i].child == c {
			delta += int(p.events[i].delta)
			p.events = slices.Delete(p.events, i, i+1)
			end--
			break
		}
	}
	for delta != 0 {
		part := min(max(delta, math.MinInt16), math.MaxInt16)
		p.events = widen(p.events, end, 1)
		p.events[end] = event{d, c, int16(part)}
		delta -= part
		end++
	}
}

func (p *page) except(x exception, now mesh.Vector) {
	site := x.unless[0].site()
	p.upTo[site] = max(p.upTo[site], now[site]-x.unless[0].age(now))
	end := len(p.exceptions)
	for end > 0 && p.exceptions[end-1].dot.after(x.dot) {
		end--
	}
	// Merging only saves room, so an edit with very many exceptions need not try them all.
	for i := end - 1; i >= max(0, end-16); i-- {
		if y := &p.exceptions[i]; y.dot == x.dot && y.unless == x.unless && y.child == x.child {
			if y.delta += x.delta; y.delta == 0 {
				p.exceptions = slices.Delete(p.exceptions, i, i+1)
			}
			return
		}
	}
	p.exceptions = slices.Insert(p.exceptions, end, x)
}

// pageOf finds the page for d in a log that is not empty.
func pageOf(log []page, d dot) int {
	if last := len(log) - 1; !log[last].first.after(d) {
		return last
	}
	i := 0
	for n := len(log); n > 1; n -= n / 2 {
		if !log[i+n/2].first.after(d) {
			i += n / 2
		}
	}
	return i
}

// through counts the events up to and including d. It starts from a guess,
// since each step of a bisection would miss the cache.
func (p *page) through(d dot) int {
	i := len(p.events)
	if d-p.first < p.last-p.first {
		i = i * int(d-p.first) / int(p.last-p.first)
	}
	for i < len(p.events) && !p.events[i].dot.after(d) {
		i++
	}
	for i > 0 && p.events[i-1].dot.after(d) {
		i--
	}
	return i
}

// replay adds to lengths the difference between a log at d, which is on page i,
// and the nearer end of that page. It returns the page that ends there.
// A plain scan beats bisecting first: these events are seldom in the cache.
func replay(log []page, i int, d dot, lengths []int32) (base *page, sum int) {
	p := &log[i]
	if i > 0 && d-p.first < (p.last-p.first)/2 {
		for _, e := range p.events {
			if e.dot.after(d) {
				break
			}
			lengths[e.child] += int32(e.delta)
			sum += int(e.delta)
		}
		return &log[i-1], sum
	}
	events := p.events
	for k := len(events) - 1; k >= 0 && events[k].dot.after(d); k-- {
		e := events[k]
		lengths[e.child] -= int32(e.delta)
		sum -= int(e.delta)
	}
	return p, sum
}

// exceptionsAt visits the exceptions of these pages that count at v. There are few:
// v must have one of two concurrent edits and lack the other.
func exceptionsAt(pages []page, v *view, visit func(*exception)) {
	for i := len(pages) - 1; i >= 0 && !v.vector.Includes(pages[i].upTo); i-- {
		for k := range pages[i].exceptions {
			x := &pages[i].exceptions[k]
			if !v.has(x.dot) {
				break
			}
			if !x.voidAt(v) {
				visit(x)
			}
		}
	}
}

// survey is the children's lengths at one version: each is the sum of its entries in rest and totals.
// A history keeps its last, since an edit asks about its base at least twice.
type survey struct {
	at     mesh.Vector
	valid  bool
	sum    int
	rest   []int32
	totals [mesh.Sites][]int32
}

func (s *survey) length(c child) int {
	return int(s.rest[c] + s.totals[0][c] + s.totals[1][c] + s.totals[2][c])
}

func (h *history) surveyAt(v *view) *survey {
	s := &h.survey
	if s.valid && s.at == v.vector {
		return s
	}
	s.at, s.valid, s.sum, s.rest = v.vector, true, h.settledSum, append(s.rest[:0], h.settled...)
	for site, log := range h.logs {
		if s.totals[site] = h.zeros; len(log) == 0 {
			continue
		}
		i := pageOf(log, v.last[site])
		p, sum := replay(log, i, v.last[site], s.rest)
		s.totals[site], s.sum = p.totals, s.sum+p.sum+sum
		exceptionsAt(log[:i+1], v, func(x *exception) {
			s.rest[x.child] += x.delta
			s.sum += int(x.delta)
		})
	}
	return s
}

// length is the length of all the children together at v.
func (h *history) length(v *view) int { return h.surveyAt(v).sum }

// seek finds the child that holds code point k of the text at v. It also returns
// k's index in that child, and how much of the newest text comes before it.
func (h *history) seek(v *view, k int) (rank, rest, newest int) {
	if len(h.order) == 1 {
		return 0, k, 0
	}
	s := h.surveyAt(v)
	lengths, totals, n := s.rest, &s.totals, len(s.rest) // s.length, without its bounds checks
	t0, t1, t2, now := totals[0][:n], totals[1][:n], totals[2][:n], h.newest[:n]
	for rank, c := range h.order {
		length := int(lengths[c] + t0[c] + t1[c] + t2[c])
		if k < length {
			return rank, k, newest
		}
		k -= length
		newest += int(now[c])
	}
	panic("text: offset past the end; the patch is out of range, or the version is forged or below the horizon")
}

// newestBefore is how much of the newest text comes before the child at a rank.
func (h *history) newestBefore(rank int) (n int) {
	for _, c := range h.order[:rank] {
		n += int(h.newest[c])
	}
	return n
}

// forget drops the events that every usable version includes.
func (h *history) forget(horizon *view) {
	h.survey = survey{rest: h.survey.rest}
	for site := range h.logs {
		log := h.logs[site]
		if len(log) == 0 {
			continue
		}
		n := 0
		for ; ; n++ {
			p := &log[n]
			p.exceptions = slices.DeleteFunc(p.exceptions, func(x exception) bool { return x.voidAt(horizon) })
			if n+1 == len(log) || !horizon.has(log[n+1].first) || len(p.exceptions) > 0 {
				break
			}
		}
		log = slices.Delete(log, 0, n)
		// The first page is only ever read from its end, so it can lose its start.
		p := &log[0]
		p.events = slices.Delete(p.events, 0, p.through(horizon.last[site]))
		if len(log) == 1 && len(p.events)+len(p.exceptions) == 0 {
			for c, total := range p.totals {
				h.settled[c] += total
			}
			h.settledSum += p.sum
			log = nil
		}
		h.logs[site] = log
	}
}
