package text

import "quillmesh.dev/quillmesh/internal/mesh"

// sweep is the progress of purging, which goes leaf by leaf from left to right.
// The leaves before next have been purged up to target, and the rest up to done.
type sweep struct {
	previous mesh.Vector // the sweep before done; no segment still names an edit in it
	done     mesh.Vector
	target   mesh.Vector
	next     address
	behind   dot // what the leaves from next on call the last settled segment before them
	ahead    dot // the same for the first one after them, or never if that is not known
}

// sweepShare is how much of the window a sweep must free, since it reads the whole document.
// A very long window means a very high rate, and then time is shorter than memory.
func sweepShare(window uint64) uint64 {
	if window > 1<<20 {
		return window / 8
	}
	return window / 16
}

// Settle raises the horizon. Every later base must include h, and so must Version.
func (d *Doc) Settle(h mesh.Vector) { d.horizon = d.horizon.Join(h) }

// Tidy does a short step of purging, and reports whether there is more to do now.
func (d *Doc) Tidy() (more bool) {
	s := &d.sweep
	if s.next == (address{}) {
		if !d.worthSweeping() {
			return false
		}
		s.target, s.behind, s.ahead = d.horizon, near, never
	}
	p := d.newPurge()
	for work := 0; work < d.shape.tidySegments; {
		work += p.nextLeaf()
		if s.next.block == len(d.blocks) {
			d.history.forget(&p.target)
			d.forget(s.done)
			*s = sweep{previous: s.done, done: s.target, target: s.target}
			return d.worthSweeping()
		}
	}
	return true
}

func (d *Doc) worthSweeping() bool {
	s := &d.sweep
	if s.done == d.horizon {
		// A document at rest gets one more sweep, for the names that the last one had to keep.
		return s.done == d.version && s.previous != s.done
	}
	return d.horizon.Sum()-s.done.Sum() >= sweepShare(d.version.Sum()-s.done.Sum())
}

// nextLeaf advances the sweep by one leaf, and returns the work done, in segments.
func (p *purge) nextLeaf() (work int) {
	a := p.sweep.next
	if l := p.leafAt(a); l.touched != noLatest {
		work = len(l.segments) + len(l.data)/64
		p.leaf(a)
	} else {
		p.sweep.behind, p.sweep.ahead = near, never
	}
	if p.joinLeaves(a) {
		a.leaf--
		work += 2 * p.shape.leafSegments
	}
	p.sweep.next = p.following(a)
	if p.sweep.next.block > a.block {
		b := p.blocks[a.block]
		b.history.forget(&p.target)
		b.summarize()
		if p.joinBlocks(a.block) {
			p.sweep.next.block--
			work += p.shape.tidySegments
		}
	}
	return work + 2
}
