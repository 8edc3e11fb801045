package text

// lookupGroup is how many lookups are interleaved. What they read must fit a core's own cache.
const lookupGroup = 16

// lookup finds and prefetches the leaves for an edit with one patch, before it is merged.
//
// Finding an edit's place in a long history is a chain of some thirty cache misses, each of which waits
// for the last. The chains of different edits are independent, so a group of lookups interleaves them.
// They change nothing in the document: they leave warm caches, and layouts, which know when they are out of date.
type lookup struct {
	edit        *Edit
	base        versionSet
	whole, part layout
	patchFits   bool
	first, last int // the blocks beyond which the merge neither reads nor writes
	block       *block
	at          int     // in the text at base: the document's, and then the first block's
	leaves      []*leaf // that the patch will read
	room        [8]*leaf

	partition *partition
	partial   partialMerge
}

// clear keeps only the memory.
func (s *lookup) clear() {
	*s = lookup{whole: layout{replayed: s.whole.replayed}, part: layout{replayed: s.part.replayed}, partial: s.partial.reset()}
}

func interleave(group []*lookup, steps ...func(*lookup)) {
	for _, step := range steps {
		for _, s := range group {
			step(s)
		}
	}
}

// findBlocks reads only the root.
func (d *Doc) findBlocks(group []*lookup) {
	interleave(group,
		func(s *lookup) { s.whole.findPages(&d.history, &s.base) },
		func(s *lookup) {
			s.whole.findReplays(&s.base)
			p := &s.edit.Patches[0]
			s.whole.aim = max(0, p.At-1)
		})
	for n := len(d.blocks); n > 1; n -= n / 2 {
		for _, s := range group {
			s.whole.bisect(n)
		}
	}
	interleave(group, (*lookup).findBlocks)
}

// findBlocks bounds the merge by the patch's two neighbours in the base text: no gap reaches past those.
func (s *lookup) findBlocks() {
	whole, p, end := &s.whole, &s.edit.Patches[0], len(s.whole.of.order)-1
	whole.finish(&s.base)
	s.patchFits = patchesFit(s.edit.Patches, whole.length) && s.edit.Values.Fit(s.edit.Patches, whole.length)
	if s.first, s.last = 0, end; whole.aim >= whole.length {
		return
	}
	s.last, s.at = whole.seek(whole.aim)
	if p.At > 0 {
		s.first = s.last
	}
	left := s.at + p.At + p.Delete - whole.aim
	for ; s.last < end && left >= whole.lengthOf(s.last); s.last++ {
		left -= whole.lengthOf(s.last)
	}
}

// findLeaves reads only the lookups' first blocks.
func (d *Doc) findLeaves(group []*lookup) {
	for _, s := range group {
		s.block = d.blocks[s.first]
		prefetchAt(s.block)
	}
	interleave(group, (*lookup).fetchBlock, (*lookup).findPages, (*lookup).findReplays, (*lookup).listLeaves, (*lookup).fetchLeaves)
}

func (s *lookup) fetchBlock() {
	h := &s.block.history
	for site := range h.logs {
		prefetch(h.logs[site].firsts)
	}
	prefetch(h.order)
	prefetch(h.ranks)
	prefetch(h.settled)
	prefetch(h.newest)
}

func (s *lookup) findPages() {
	s.part.findPages(&s.block.history, &s.base)
	if pages := s.block.history.logs[s.edit.Site].pages; len(pages) > 0 {
		prefetchAt(&pages[len(pages)-1])
	}
}

func (s *lookup) findReplays() {
	s.part.findReplays(&s.base)
	for _, totals := range s.part.totals {
		prefetch(totals)
	}
	prefetch(s.block.leaves)
	footprints := s.block.footprints.spread
	prefetch(footprints[max(0, len(footprints)-64):]) // A search begins with the newest.
	if pages := s.block.history.logs[s.edit.Site].pages; len(pages) > 0 {
		events := pages[len(pages)-1].events
		prefetch(events[len(events):min(len(events)+1, cap(events))]) // where the edit will be logged
	}
}

func (s *lookup) listLeaves() {
	s.part.finish(&s.base)
	if s.leaves = s.room[:0]; s.at >= s.part.length {
		return
	}
	rank, skip := s.part.seek(s.at)
	p := &s.edit.Patches[0]
	for left := skip + p.Delete + 2; left > 0 && rank < len(s.block.leaves) && len(s.leaves) < len(s.room); rank++ {
		if n := s.part.lengthOf(rank); n > 0 {
			s.leaves, left = append(s.leaves, s.block.leaves[rank]), left-n
			prefetchAt(s.block.leaves[rank])
		}
	}
}

func (s *lookup) fetchLeaves() {
	for i, l := range s.leaves {
		l.prefetchSegments()
		l.prefetchAnchors()
		if i == 0 {
			prefetch(l.data)
		}
	}
}

// giveLayouts gives d the layouts, and keeps the memory of its old ones.
func (s *lookup) giveLayouts(d *Doc) {
	d.whole, s.whole = s.whole, layout{replayed: d.whole.replayed}
	d.part, s.part = s.part, layout{replayed: d.part.replayed}
}
