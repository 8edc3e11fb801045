package text

import "quillmesh.dev/quillmesh/internal/mesh"

// layout is where a history's children end at one version: at the sum of four
// totals that the history has ready, corrected by the changes replayed from there.
// Later edits do not invalidate it, so one serves all the questions about an edit's base.
type layout struct {
	of       *history
	revision int
	at       mesh.Vector
	totals   [mesh.Sites]ends
	replayed []int32 // by rank, and not cumulative
	length   int

	pages     [mesh.Sites]int // that hold the version
	replays   [mesh.Sites]replayRange
	aim, near int // a code point, and about the rank of its child
}

// take makes s a layout of h at v, unless it is one. Each step asks
// for the memory that the next will read, so a lookup calls the steps separately.
func (s *layout) take(h *history, v *versionSet) *layout {
	if s.of != h || s.revision != h.revision || s.at != v.vector {
		s.findPages(h, v)
		s.findReplays(v)
		s.finish(v)
	}
	return s
}

func (s *layout) findPages(h *history, v *versionSet) {
	s.of, s.revision, s.at, s.aim, s.near = h, h.revision, v.vector, 0, 0
	for site := range h.logs {
		log := &h.logs[site]
		s.pages[site] = log.find(v.last[site])
		prefetch(log.pages[s.pages[site]:min(s.pages[site]+2, len(log.pages))])
	}
}

func (s *layout) findReplays(v *versionSet) {
	for site := range s.of.logs {
		s.replays[site], s.totals[site] = replayRange{}, s.of.zeros
		if pages := s.of.logs[site].pages; len(pages) > 0 {
			s.replays[site], s.totals[site] = nearerEnd(pages[s.pages[site]:], v.last[site])
			prefetchAt(&s.totals[site][s.of.order[len(s.of.order)-1]])
			if i := s.pages[site]; i > 0 && !v.vector.Includes(pages[i].upTo) {
				prefetchAt(&pages[i-1])
			}
		}
	}
}

func (s *layout) finish(v *versionSet) {
	h := s.of
	s.replayed = append(s.replayed[:0], make([]int32, len(h.order))...)
	s.length = s.roughEnd(len(h.order) - 1)
	for site := range h.logs {
		if pages := h.logs[site].pages; len(pages) > 0 {
			s.replay(s.replays[site], v.last[site])
			s.replayExceptions(pages[:s.pages[site]+1], v)
		}
	}
}

// replayRange is a page's events, and the end from which to replay them.
type replayRange struct {
	events    []event
	backwards bool
}

// nearerEnd chooses how to reach d on the first of some pages, and starts to fetch what that will read.
func nearerEnd(pages []page, d dot) (replayRange, ends) {
	p := &pages[0]
	i := p.guess(d)
	prefetch(p.exceptions)
	if len(pages) > 1 && 2*i > len(p.events) {
		prefetch(p.events[max(0, i-8):])
		return replayRange{p.events, true}, pages[1].before
	}
	prefetch(p.events[:min(len(p.events), i+8)])
	return replayRange{p.events, false}, p.before
}

func (s *layout) replay(from replayRange, d dot) {
	events, replayed, ranks, sum := from.events, s.replayed, s.of.ranks, 0
	if from.backwards {
		for i := len(events) - 1; i >= 0 && events[i].dot.after(d); i-- {
			replayed[ranks[events[i].child]] -= int32(events[i].delta)
			sum -= int(events[i].delta)
		}
	} else {
		for i := 0; i < len(events) && !events[i].dot.after(d); i++ {
			replayed[ranks[events[i].child]] += int32(events[i].delta)
			sum += int(events[i].delta)
		}
	}
	s.length += sum
}

// replayExceptions adds the exceptions of these pages that count at v. There are few:
// v must have one of two concurrent edits and lack the other.
func (s *layout) replayExceptions(pages []page, v *versionSet) {
	for i := len(pages) - 1; i >= 0 && !v.vector.Includes(pages[i].upTo); i-- {
		for k := range pages[i].exceptions {
			x := &pages[i].exceptions[k]
			if !v.has(x.dot) {
				break
			}
			if !x.lapsedAt(v) {
				s.replayed[s.of.ranks[x.child]] += x.delta
				s.length += int(x.delta)
			}
		}
	}
}

// roughEnd is where the child at a rank ends, but for what was replayed.
func (s *layout) roughEnd(rank int) int {
	c := s.of.order[rank]
	return int(s.of.settled[c] + s.totals[0][c] + s.totals[1][c] + s.totals[2][c])
}

// lengthOf is the length of the child at a rank.
func (s *layout) lengthOf(rank int) int {
	n := s.roughEnd(rank) + int(s.replayed[rank])
	if rank > 0 {
		n -= s.roughEnd(rank - 1)
	}
	return n
}

// seek finds the child that holds code point k, and k's index in it.
// It strides to about the right place, and then walks.
func (s *layout) seek(k int) (rank, rest int) {
	if k != s.aim {
		s.stride(k)
	}
	if rank = s.near; rank > 0 {
		k -= s.roughEnd(rank-1) + total(s.replayed[:rank])
	}
	for ; k < 0; k += s.lengthOf(rank) {
		rank--
	}
	for ; rank < len(s.replayed); rank++ {
		n := s.lengthOf(rank)
		if k < n {
			return rank, k
		}
		k -= n
	}
	panic("text: offset past the end; the patch is out of range, or the version is forged or below the watermark")
}

func (s *layout) stride(k int) {
	s.aim, s.near = k, 0
	for _, stride := range [...]int{64, 8} {
		for s.near+stride < len(s.replayed) && s.roughEnd(s.near+stride-1) <= k {
			s.near += stride
		}
	}
}

// bisect is one step of the other way to aim, within the n ranks from near on. It reads
// less than stride, and has no branch, so that the steps of several layouts overlap.
func (s *layout) bisect(n int) {
	s.near += n / 2 &^ ((s.aim - s.roughEnd(s.near+n/2-1)) >> 31)
}

func total(s []int32) int {
	var sum int32
	for ; len(s) >= 4; s = s[4:] {
		sum += s[0] + s[1] + (s[2] + s[3])
	}
	for _, n := range s {
		sum += n
	}
	return int(sum)
}
