package text

import "quillmesh.dev/quillmesh/internal/mesh"

// sweep is the progress of purging, which goes leaf by leaf from left to right.
// The leaves before next have been purged up to target, and the rest up to done.
type sweep struct {
	previous mesh.Vector // the sweep before done; no segment still names an edit in it
	done     mesh.Vector
	target   mesh.Vector
	next     address
	behind   dot    // what the leaves from next on call the last settled segment before them
	ahead    dot    // the same for the first one after them, or never if that is not known
	repacks  bool   // it moves every leaf and page in memory
	purge    *purge // nil until a step needs it
}

const longWindow = 1 << 20

// sweepShare is how much of the window a sweep must free, since it reads the whole document.
// A very long window means a very high rate, and then time is shorter than memory.
func sweepShare(window uint64) uint64 {
	if window > longWindow {
		return window / 6
	}
	return window / 8
}

// Settle raises the watermark. Every later base must include h, and so must Version.
func (d *Doc) Settle(h mesh.Vector) {
	if d.coldHistory != nil {
		d.coldHistory.watermark = d.coldHistory.watermark.Join(h)
	}
	d.raiseWatermark(h)
}

// Tidy does a short step of purging, and reports whether there is more to do now.
// Call it after edits, after Settle, and after a Frozen has been encoded, which may let it free more.
func (d *Doc) Tidy() (more bool) {
	d.maintainColdHistory()
	return d.sweepStep()
}

func (d *Doc) sweepStep() (more bool) {
	s, budget := &d.sweep, d.tidyBudget()
	if s.next == (address{}) && s.purge == nil {
		if !d.worthSweeping() {
			return false
		}
		s.target, s.behind, s.ahead = d.watermark, near, never
		s.repacks = d.hasShrunk()
	}
	if s.purge == nil {
		s.purge = d.newPurge()
	}
	d.generations.reclaim()
	p := s.purge
	work := p.prepareFolding(budget)
	work += p.surveyLookouts(budget - work)
	for work += p.foldRegisters(budget - work); work < budget; {
		work += p.nextLeaf()
		if s.next.block == len(d.blocks) {
			p.trim(&d.history)
			p.dropWideFootprints()
			d.forget(s.done, &d.generations)
			d.patches.forgetBefore(p.folder.oldest, &d.generations)
			*s = sweep{previous: s.done, done: s.target, target: s.target}
			d.closeUpAuthors()
			d.weigh()
			return d.worthSweeping()
		}
	}
	if len(p.folder.carried.patches)+len(p.folder.carried.packed) > p.limits.leafSegments {
		p.putDown() // so that no later step has many to pack
	}
	return true
}

// tidyBudget is the work of one step. An acknowledgement waits for several steps at two sites, so they
// are short, and lengthen only to keep ahead of the edits: a sweep has some 50 segments to read for each.
func (d *Doc) tidyBudget() int {
	most, edits := uint64(d.limits.tidySegments), d.version.Sum()-d.tidiedAt
	d.tidiedAt += edits
	if d.version.Sum()-d.watermark.Sum() > longWindow {
		return int(min(most/24+1+10*edits, most)) // Its sweeps are rarer, and yield to a backlog.
	}
	return int(min(most/12+1+128*edits, most))
}

// hasShrunk reports that the window is much shorter than it has been. What is left of the leaves is then
// strewn thinly over memory that the collector can neither compact nor give back, so a sweep copies them.
func (d *Doc) hasShrunk() bool {
	window := d.version.Sum() - d.watermark.Sum()
	if d.longestWindow = max(d.longestWindow, window); 5*window >= 4*d.longestWindow {
		return false
	}
	d.longestWindow = window
	return true
}

func (d *Doc) worthSweeping() bool {
	s := &d.sweep
	if s.done == d.watermark {
		// Records are dropped one sweep late. If they outnumber the window, they are worth a sweep of their own.
		return s.done.Sum()-s.previous.Sum() > 2*(d.version.Sum()-s.done.Sum())
	}
	return d.watermark.Sum()-s.done.Sum() >= sweepShare(d.version.Sum()-s.done.Sum())
}

// nextLeaf advances the sweep by one leaf, and returns the work done, in segments.
func (p *purge) nextLeaf() (work int) {
	a := p.sweep.next
	work = p.keepRelics(a)
	folding, wasFolded := p.settleFootprints(a)
	work += folding + p.keepScene(a, wasFolded)
	if l := p.leafAt(a); l.touched != noLatest {
		work += len(l.segments) + len(l.data)/64
		p.leaf(a)
	} else {
		p.sweep.behind, p.sweep.ahead = near, never
	}
	work += p.foldPaints(a)
	if l := p.leafAt(a); l.pins.hasRemoved {
		work += len(l.pins.pins) / 4
		p.ownLeaf(a).pins.dropRemoved(p.sweep.target)
	}
	if p.joinLeaves(a) {
		a.leaf--
		work += 2 * p.limits.leafSegments
	}
	if p.sweep.repacks {
		l := p.leafAt(a).clone(p.generations.now)
		p.ownBlock(a.block).leaves[a.leaf] = l
		work += len(l.data) / 64
	}
	p.sweep.next = p.following(a)
	if p.sweep.next.block > a.block {
		b := p.blocks[a.block]
		p.trim(&b.history)
		b.footprints.dropBefore(p.folder.unsettled)
		b.summarize()
		if p.joinBlocks(a.block) {
			p.sweep.next.block--
			work += p.limits.tidySegments
		}
	}
	return work + 2
}

// dropWideFootprints ends a sweep, before records are freed. A block that split while the sweep was in it has left a part behind the sweep,
// whose end nextLeaf never came to.
func (p *purge) dropWideFootprints() {
	kept := p.folder.unsettled
	if kept.before(p.folder.oldest) {
		kept = p.folder.oldest
	}
	p.footprints.dropBefore(kept)
	for _, b := range p.blocks {
		if b.footprints.oldest(kept) != kept {
			b.footprints.dropBefore(kept)
		}
	}
}

func (p *purge) trim(h *history) {
	if h.forget(&p.target); p.sweep.repacks {
		h.repack()
	}
}
