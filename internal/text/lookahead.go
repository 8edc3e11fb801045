package text

// LookaheadEdits is the most that a Lookahead prepares at once. What they read must fit a core's own cache.
const LookaheadEdits = 16

// Lookahead prepares edits that are about to be applied.
//
// Finding an edit's place in a long history is a chain of some thirty cache misses, each of which
// waits for the last. The chains of different edits are independent, so a Lookahead follows
// several in step, and they wait together. It changes nothing in the document, and no result
// depends on it: it leaves warm caches, and surveys, which know when they are out of date.
//
// One serves any number of documents, on one goroutine.
type Lookahead struct{ scouts [LookaheadEdits]scout }

// scout goes ahead of one edit, to its first patch.
type scout struct {
	edit        *Edit
	base        view
	whole, part survey
	block       *block
	at          int     // in the text at base: the document's, and then the block's
	leaves      []*leaf // that the patch will read
	room        [8]*leaf
}

// Prepare makes edits quicker to apply to d, if that is done soon. They may be applied in any order, or never.
func (a *Lookahead) Prepare(d *Doc, edits []*Edit) {
	scouts := a.enlist(d, edits)
	each := func(step func(*scout)) {
		for i := range scouts {
			step(&scouts[i])
		}
	}
	each(func(s *scout) { s.whole.findPages(&d.history, &s.base) })
	each(func(s *scout) { s.whole.findStretches(&s.base) })
	each(func(s *scout) { s.whole.aim = s.at })
	for n := len(d.blocks); n > 1; n -= n / 2 {
		for i := range scouts {
			scouts[i].whole.bisect(n)
		}
	}
	each(func(s *scout) { s.findBlock(d) })
	each((*scout).fetchBlock)
	each((*scout).findPages)
	each((*scout).findStretches)
	each((*scout).findLeaves)
	each((*scout).fetchLeaves)
}

// Prepared reports whether a Lookahead has gone ahead of e.
func (e *Edit) Prepared() bool { return e.scout != nil }

// IsLong reports whether d's history is too long to stay in the cache, so that a Lookahead pays.
func (d *Doc) IsLong() bool { return len(d.blocks) > 8 }

// enlist passes over the edits whose bases are not here yet.
func (a *Lookahead) enlist(d *Doc, edits []*Edit) []scout {
	n := 0
	for _, e := range edits[:min(len(edits), LookaheadEdits)] {
		if len(e.Patches) > 0 && d.version.Includes(e.Base) && e.Base.Includes(d.horizon) {
			s, p := &a.scouts[n], &e.Patches[0]
			s.edit, s.base, s.at = e, viewOf(e.Base), max(0, p.At-bit(p.Insert != ""))
			e.scout = s
			n++
		}
	}
	return a.scouts[:n]
}

func (s *scout) findBlock(d *Doc) {
	s.whole.finish(&s.base)
	rank := 0
	if s.at < s.whole.length {
		rank, s.at = s.whole.seek(s.at)
	}
	s.block = d.blocks[rank]
	prefetchAt(s.block)
}

func (s *scout) fetchBlock() {
	h := &s.block.history
	for site := range h.logs {
		prefetch(h.logs[site].firsts)
	}
	prefetch(h.order)
	prefetch(h.ranks)
	prefetch(h.settled)
	prefetch(h.newest)
}

func (s *scout) findPages() {
	s.part.findPages(&s.block.history, &s.base)
	if pages := s.block.history.logs[s.edit.Site].pages; len(pages) > 0 {
		prefetchAt(&pages[len(pages)-1])
	}
}

func (s *scout) findStretches() {
	s.part.findStretches(&s.base)
	for _, totals := range s.part.totals {
		prefetch(totals)
	}
	prefetch(s.block.leaves)
	if pages := s.block.history.logs[s.edit.Site].pages; len(pages) > 0 {
		events := pages[len(pages)-1].events
		prefetch(events[len(events):min(len(events)+1, cap(events))]) // where the edit will be logged
	}
}

func (s *scout) findLeaves() {
	s.part.finish(&s.base)
	if s.leaves = s.room[:0]; s.at >= s.part.length {
		return
	}
	rank, skip := s.part.seek(s.at)
	p := &s.edit.Patches[0]
	for left := skip + p.Delete + bit(p.Insert != ""); left > 0 && rank < len(s.block.leaves) && len(s.leaves) < len(s.room); rank++ {
		if n := s.part.lengthOf(rank); n > 0 {
			s.leaves, left = append(s.leaves, s.block.leaves[rank]), left-n
			prefetchAt(s.block.leaves[rank])
		}
	}
}

func (s *scout) fetchLeaves() {
	for i, l := range s.leaves {
		prefetch(l.dots)
		prefetch(l.segments)
		if i == 0 {
			prefetch(l.data)
		}
	}
	s.edit, s.block, s.room = nil, nil, [len(s.room)]*leaf{}
}

// takeSurveys takes over those that were made for an edit, and leaves the scout only their memory.
func (d *Doc) takeSurveys(e *Edit) {
	if s := e.scout; s != nil {
		d.whole, s.whole = s.whole, survey{replayed: d.whole.replayed}
		d.part, s.part = s.part, survey{replayed: d.part.replayed}
		e.scout = nil
	}
}
