package text

import (
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// history knows where each of a node's children ends at every usable version.
//
// An end is a constant plus the changes made by a prefix of each site's edits,
// so each site has a log of them. A log is in pages that begin with running
// totals, and a query (survey.go) replays part of one page.
type history struct {
	logs      [mesh.Sites][]page
	order     []child  // in document order
	ranks     []uint16 // by child; a retired one has the rank of the child that took it in
	settled   ends
	zeros     ends
	newest    []int32 // lengths, by rank
	newestSum int
	revision  int // counts whatever spoils a survey
	retired   []retiree
	free      []child
}

// child names a leaf within its block, or a block. It stays the same as others come and go.
type child uint16

// retiree is a name that the logs use for no edit after a version.
type retiree struct {
	child   child
	version mesh.Vector
}

// ends holds, for each child, a sum over it and all the children before it. Being
// cumulative, it can be searched. Being by name, it keeps its order when a child splits.
type ends []int32

type page struct {
	first      dot // the page is for dots from here to the next page's first
	last       dot // the last that was added to it
	events     []event
	before     ends        // of all the log's earlier events
	upTo       mesh.Vector // at a version that includes this, no exception up to this page counts
	exceptions []exception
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

// newHistory starts from the children's lengths, and names them by their ranks.
func newHistory(lengths ...int32) history {
	n := len(lengths)
	h := history{
		order: make([]child, n), ranks: make([]uint16, n),
		settled: make(ends, n), zeros: make(ends, n), newest: slices.Clone(lengths),
	}
	for rank, length := range lengths {
		h.newestSum += int(length)
		h.order[rank], h.ranks[rank], h.settled[rank] = child(rank), uint16(rank), int32(h.newestSum)
	}
	return h
}

// add logs a change by a site's newest edit.
func (h *history) add(d dot, rank, delta int) {
	p := h.lastPage(d)
	p.last = d
	p.put(len(p.events), d, h.order[rank], delta)
	h.newest[rank] += int32(delta)
	h.newestSum += delta
}

// except logs a change by a site's newest edit that the earlier, concurrent edits made too.
func (h *history) except(d dot, earlier dots, rank, delta int, now mesh.Vector) {
	h.lastPage(d).except(exception{d, [2]dot(earlier[:]), h.order[rank], int32(delta)}, now)
}

// lastPage returns the page for a site's newest dot. Pages grow with the number of
// children, which bounds their totals' share of the memory.
func (h *history) lastPage(d dot) *page {
	log := &h.logs[d.site()]
	if len(*log) == 0 {
		*log = []page{{first: d, last: d, before: slices.Clone(h.zeros)}}
	}
	p := &(*log)[len(*log)-1]
	if len(p.events)+len(p.exceptions) < 128+len(h.order)/2 || p.last == d {
		return p
	}
	next := page{first: d, last: d, events: p.events[:0], before: p.roomyEnds(), upTo: p.upTo}
	h.fold(next.before, p.events)
	p.events = slices.Clone(p.events)
	*log = append(*log, next)
	return &(*log)[len(*log)-1]
}

// roomyEnds copies p.before. Pages get unequal spare room, or they would all outgrow it in the same call.
func (p *page) roomyEnds() ends {
	return roomy(p.before, 1+int(p.last>>2)%(len(p.before)/4+1))
}

// fold adds events to e.
func (h *history) fold(e ends, events []event) {
	if len(events) == 0 {
		return
	}
	deltas := append(make([]int32, 0, 128), h.zeros[:len(h.order)]...)
	for _, x := range events {
		deltas[h.ranks[x.child]] += int32(x.delta)
	}
	var sum int32
	for rank, c := range h.order {
		sum += deltas[rank]
		e[c] += sum
	}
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

// pageOf finds the page for d in a log that is not empty. It has no branch that
// waits for memory, so the searches of the three logs overlap.
func pageOf(log []page, d dot) (i int) {
	for n := len(log); n > 1; n -= n / 2 {
		i += n / 2 &^ int(int32(d-log[i+n/2].first)>>31)
	}
	return i
}

// guess is roughly how many of the events are up to d, found without reading them.
func (p *page) guess(d dot) int {
	if !p.last.after(d) {
		return len(p.events)
	} else if !d.after(p.first) {
		return 0
	}
	return min(len(p.events), len(p.events)*int(d-p.first)/int(p.last-p.first))
}

// through counts the events up to and including d. Each step of a bisection would miss the cache.
func (p *page) through(d dot) int {
	i := p.guess(d)
	for i < len(p.events) && !p.events[i].dot.after(d) {
		i++
	}
	for i > 0 && p.events[i-1].dot.after(d) {
		i--
	}
	return i
}

// newestBefore is how much of the newest text comes before the child at a rank.
func (h *history) newestBefore(rank int) int { return total(h.newest[:rank]) }

// initialEnd is where the child at a rank ended before all that the logs hold.
func (h *history) initialEnd(rank int) int32 {
	if rank < 0 {
		return 0
	}
	c := h.order[rank]
	end := h.settled[c]
	for _, log := range h.logs {
		if len(log) > 0 {
			end += log[0].before[c]
		}
	}
	return end
}

// join merges the child at a rank with the one before it. The logs stay as they are.
func (h *history) join(rank int, now mesh.Vector) {
	h.revision++
	h.retired = append(h.retired, retiree{h.order[rank-1], now})
	h.newest[rank] += h.newest[rank-1]
	h.order, h.newest = slices.Delete(h.order, rank-1, rank), slices.Delete(h.newest, rank-1, rank)
	for c, r := range h.ranks {
		if int(r) >= rank {
			h.ranks[c]--
		}
	}
}

// forget drops the events that every usable version includes, and frees the names that only they used.
func (h *history) forget(horizon *view) {
	h.revision++
	wholly := true
	for site, log := range h.logs {
		if len(log) > 0 {
			log = h.trim(log, horizon, horizon.last[site])
			h.logs[site], wholly = log, wholly && (len(log) < 2 || !horizon.has(log[1].first))
		}
	}
	for wholly && len(h.retired) > 0 && horizon.vector.Includes(h.retired[0].version) {
		h.free, h.retired = append(h.free, h.retired[0].child), h.retired[1:]
	}
}

// trim drops a log's events up to d, or up to an exception that still counts somewhere.
func (h *history) trim(log []page, horizon *view, d dot) []page {
	n := 0
	for ; ; n++ {
		p := &log[n]
		p.exceptions = slices.DeleteFunc(p.exceptions, func(x exception) bool { return x.voidAt(horizon) })
		if n+1 == len(log) || log[n+1].first.after(d) || len(p.exceptions) > 0 {
			break
		}
	}
	log = slices.Delete(log, 0, n)
	p := &log[0]
	if n := p.through(d); n > 0 {
		h.fold(p.before, p.events[:n])
		p.first, p.events = p.events[n-1].dot, slices.Delete(p.events, 0, n)
	}
	if len(log) > 1 || len(p.events)+len(p.exceptions) > 0 {
		return log
	}
	for c, end := range p.before {
		h.settled[c] += end
	}
	return nil
}
