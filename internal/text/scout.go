package text

// partyScouts go together. What they read must fit a core's own cache.
const partyScouts = 16

// scout goes ahead of an edit with one patch.
//
// Finding an edit's place in a long history is a chain of some thirty cache misses, each of which waits
// for the last. The chains of different edits are independent, so a party of scouts follows several in step.
// They change nothing in the document: they leave warm caches, and surveys, which know when they are out of date.
type scout struct {
	edit        *Edit
	base        view
	whole, part survey
	first, last int // the blocks beyond which the merge neither reads nor writes
	block       *block
	at          int     // in the text at base: the document's, and then the first block's
	leaves      []*leaf // that the patch will read
	room        [8]*leaf

	lane  *lane
	draft draftMerge
}

// clear keeps only the memory.
func (s *scout) clear() {
	*s = scout{whole: survey{replayed: s.whole.replayed}, part: survey{replayed: s.part.replayed}, draft: s.draft.emptied()}
}

func inStep(party []*scout, steps ...func(*scout)) {
	for _, step := range steps {
		for _, s := range party {
			step(s)
		}
	}
}

// findBlocks reads only the root.
func (d *Doc) findBlocks(party []*scout) {
	inStep(party,
		func(s *scout) { s.whole.findPages(&d.history, &s.base) },
		func(s *scout) {
			s.whole.findStretches(&s.base)
			p := &s.edit.Patches[0]
			s.whole.aim = max(0, p.At-bit(p.Insert != ""))
		})
	for n := len(d.blocks); n > 1; n -= n / 2 {
		for _, s := range party {
			s.whole.bisect(n)
		}
	}
	inStep(party, (*scout).findBlocks)
}

// findBlocks bounds the merge by the patch's two neighbours in the base text: no gap reaches past those.
func (s *scout) findBlocks() {
	whole, p, end := &s.whole, &s.edit.Patches[0], len(s.whole.of.order)-1
	whole.finish(&s.base)
	if s.first, s.last = 0, end; whole.aim >= whole.length {
		return
	}
	s.last, s.at = whole.seek(whole.aim)
	if p.At > 0 || p.Insert == "" {
		s.first = s.last
	}
	left := s.at + p.At + p.Delete - whole.aim
	for ; s.last < end && left >= whole.lengthOf(s.last); s.last++ {
		left -= whole.lengthOf(s.last)
	}
}

// findLeaves reads only the scouts' first blocks.
func (d *Doc) findLeaves(party []*scout) {
	for _, s := range party {
		s.block = d.blocks[s.first]
		prefetchAt(s.block)
	}
	inStep(party, (*scout).fetchBlock, (*scout).findPages, (*scout).findStretches, (*scout).listLeaves, (*scout).fetchLeaves)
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

func (s *scout) listLeaves() {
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
}

// handOver gives d the surveys, and keeps the memory of its old ones.
func (s *scout) handOver(d *Doc) {
	d.whole, s.whole = s.whole, survey{replayed: d.whole.replayed}
	d.part, s.part = s.part, survey{replayed: d.part.replayed}
}
