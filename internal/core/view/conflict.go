package view

import (
	"cmp"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Copy is one logged copy of an edit. Copies under one ID conflict if their contents differ.
type Copy struct {
	Dot     shardlog.Dot
	Content uint32 // a hash
	Applied bool   // here, so that it is no Candidate
}

// Candidate is an edit that the Decided view starts with, and that is not yet applied here.
type Candidate struct {
	Copy
	Copies []Copy // every copy that this replica knows of under its ID, itself included
	Stamps precedence.Stamps
}

// placeAt puts an arbiter's own copy last. Any place would be safe, but the other sites' clients are still there to be answered.
func (c *Candidate) placeAt(arbiter mesh.Site) precedence.Stamp {
	if c.Dot.Site == arbiter {
		return math.MaxUint64
	}
	return c.Stamps[arbiter]
}

// precedes reports whether a copy comes before another site's, at their arbiter.
func (c *Candidate) precedes(rival *Candidate) bool {
	arbiter := mesh.Everyone.Without(c.Dot.Site).Without(rival.Dot.Site).First()
	return cmp.Or(cmp.Compare(c.Stamps[arbiter], rival.Stamps[arbiter]), cmp.Compare(c.Dot.Site, rival.Dot.Site)) < 0
}

// NoOps picks the edits that the Decided view turns into no-ops, so that each ID keeps one content.
// The candidates are in the order of their sites, and then of their numbers.
//
// A copy that may be committed stays, since it may have been shown. The others are taken in their arbiter's order, since that site may have
// shown the first, and a copy stays only if no different one does. The answer depends only on the promises and the logs, so every participant comes to the same.
// One may have applied a copy on the arbiter's word, of which the promises say nothing. That copy comes first at the other participants.
func (m *Machine) NoOps(candidates []Candidate) []shardlog.Dot {
	promises := m.change.promises
	_, start := promises.start()
	// rivalsOf is the copies with another content that the new view starts with.
	rivalsOf := func(c Copy, copies []Copy) (rivals []Copy) {
		for _, other := range copies {
			if other.Content != c.Content && other.Dot.Seq <= start[other.Dot.Site] {
				rivals = append(rivals, other)
			}
		}
		return rivals
	}
	mayBeCommitted := func(c Copy, copies []Copy) bool {
		return promises.mayBeCommitted(&m.current, c.Dot, rivalsOf(c, copies))
	}
	// If two sites have restarted, the votes may leave both of two rivals possible. Their disks then tell which one can have been shown.
	backed, isAll := promises.backed(&m.current)
	isBacked := func(c Copy) bool { return c.Dot.Seq <= backed[c.Dot.Site] }
	isRuledOutBy := func(c Candidate, rival Copy) bool {
		comesFirst := func(other Candidate) bool { return other.Dot == rival.Dot && other.precedes(&c) }
		return isAll && !isBacked(c.Copy) && (isBacked(rival) || rival.Applied || slices.ContainsFunc(candidates, comesFirst))
	}

	if arbiter, found := promises.unaccountedFor(&m.current); found {
		slices.SortStableFunc(candidates, func(a, b Candidate) int { return cmp.Compare(a.placeAt(arbiter), b.placeAt(arbiter)) })
	}
	var noOps []shardlog.Dot
	kept := map[shardlog.Dot]bool{}
	for _, c := range candidates {
		if mayBeCommitted(c.Copy, c.Copies) {
			beats := func(rival Copy) bool { return mayBeCommitted(rival, c.Copies) && isRuledOutBy(c, rival) }
			if slices.ContainsFunc(rivalsOf(c.Copy, c.Copies), beats) {
				noOps = append(noOps, c.Dot)
			}
			continue
		}
		loses := slices.ContainsFunc(rivalsOf(c.Copy, c.Copies), func(rival Copy) bool {
			return rival.Applied || kept[rival.Dot] || mayBeCommitted(rival, c.Copies)
		})
		if loses {
			noOps = append(noOps, c.Dot)
		} else {
			kept[c.Dot] = true
		}
	}
	return noOps
}
