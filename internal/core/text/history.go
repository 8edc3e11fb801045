package text

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// history knows where each of a node's children ends at every usable version.
//
// An end is a constant plus the changes made by a prefix of each site's edits,
// so each site has a log of them. A log is in pages that begin with running
// totals, and a query (layout.go) replays part of one page.
type history struct {
	logs      [mesh.Sites]log
	order     []child  // in document order
	ranks     []uint16 // by child; a retired one has the rank of the child that took it in
	settled   ends
	zeros     ends
	newest    []int32 // lengths, by rank
	newestSum int
	revision  int // counts the changes that invalidate a layout
	retired   []retiredChild
	free      []child
}

// child names a leaf within its block, or a block. It stays the same as others come and go.
type child uint16

// retiredChild is a name that the logs use for no edit after a version.
type retiredChild struct {
	child   child
	version mesh.Vector
}

// ends holds, for each child, a sum over it and all the children before it. Being
// cumulative, it can be searched. Being by name, it keeps its order when a child splits.
type ends []int32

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
	if len(log.pages) == 0 {
		return log.push(page{first: d, last: d, before: slices.Clone(h.zeros)})
	}
	p := &log.pages[len(log.pages)-1]
	if len(p.events)+len(p.exceptions) < 128+len(h.order)/2 || p.last == d {
		return p
	}
	next := page{first: d, last: d, events: p.events[:0], before: p.cloneEnds(), upTo: p.upTo}
	h.fold(next.before, p.events)
	p.events = slices.Clone(p.events)
	return log.push(next)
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
		if len(log.pages) > 0 {
			end += log.pages[0].before[c]
		}
	}
	return end
}

// join merges the child at a rank with the one before it. The logs stay as they are.
func (h *history) join(rank int, now mesh.Vector) {
	h.revision++
	h.retired = append(h.retired, retiredChild{h.order[rank-1], now})
	h.newest[rank] += h.newest[rank-1]
	h.order, h.newest = slices.Delete(h.order, rank-1, rank), slices.Delete(h.newest, rank-1, rank)
	for c, r := range h.ranks {
		if int(r) >= rank {
			h.ranks[c]--
		}
	}
}

// forget drops the events that every usable version includes, and frees the names that only they used.
func (h *history) forget(watermark *versionSet) {
	h.revision++
	wholly := true
	for site := range h.logs {
		if log, d := &h.logs[site], watermark.last[site]; len(log.pages) > 0 {
			h.trim(log, watermark, d)
			wholly = wholly && log.find(d) == 0
		}
	}
	for wholly && len(h.retired) > 0 && watermark.vector.Includes(h.retired[0].version) {
		h.free, h.retired = append(h.free, h.retired[0].child), h.retired[1:]
	}
	// Every page has room for all the names, so a history that was once much wider would stay large for ever.
	if 2*len(h.ranks) > 3*len(h.order) {
		h.repack()
	}
}

// repack copies the pages, and gives each child its rank as its name.
func (h *history) repack() {
	pages := len(h.logs[0].pages) + len(h.logs[1].pages) + len(h.logs[2].pages)
	if pages*len(h.order) > repackedAtOnce {
		return
	}
	byRank := func(e ends) ends {
		ranked := make(ends, len(h.order))
		for rank, c := range h.order {
			ranked[rank] = e[c]
		}
		return ranked
	}
	for _, log := range h.logs {
		for i := range log.pages {
			p := &log.pages[i]
			p.before, p.events = byRank(p.before), slices.Clone(p.events)
			for k := range p.events {
				p.events[k].child = child(h.ranks[p.events[k].child])
			}
			for k := range p.exceptions {
				p.exceptions[k].child = child(h.ranks[p.exceptions[k].child])
			}
		}
	}
	renamed := newHistory(h.newest...)
	renamed.logs, renamed.settled, renamed.revision = h.logs, byRank(h.settled), h.revision+1
	*h = renamed
}

// repackedAtOnce totals take a millisecond or two. A larger history waits until it has shrunk.
const repackedAtOnce = 1 << 19

// trim drops a log's events up to d, or up to an exception that still counts somewhere.
func (h *history) trim(l *log, watermark *versionSet, d dot) {
	n := 0
	for ; ; n++ {
		p := &l.pages[n]
		p.exceptions = slices.DeleteFunc(p.exceptions, func(x exception) bool { return x.lapsedAt(watermark) })
		if l.reaches(n, d) || len(p.exceptions) > 0 {
			break
		}
	}
	l.drop(n)
	p := &l.pages[0]
	if n := p.through(d); n > 0 {
		h.fold(p.before, p.events[:n])
		p.first, p.events = p.events[n-1].dot, slices.Delete(p.events, 0, n)
	}
	if len(l.pages) == 1 && len(p.events)+len(p.exceptions) == 0 {
		for c, end := range p.before {
			h.settled[c] += end
		}
		*l = log{}
	}
}
