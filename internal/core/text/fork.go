package text

import (
	"maps"
	"slices"
	"sync/atomic"
)

// Fork returns a second document to go on with. It shares d's leaves as a Frozen does, and copies only the histories.
// Only one of the two has a future: d may be used again once the fork, and all that was frozen from it, has been thrown away.
func (d *Doc) Fork() *Doc {
	if d.sweep.purge != nil {
		d.sweep.purge.putDown()
	}
	f := &Doc{
		version: d.version, watermark: d.watermark, metadata: d.metadata, authors: d.authors.clone(), history: d.history.clone(),
		sweep: d.sweep, tidiedAt: d.tidiedAt, longestWindow: d.longestWindow, weight: d.weight, limits: d.limits,
		generations: generations{now: d.generations.now},
	}
	f.generations.lease() // d's claim, which never ends
	f.sweep.purge, f.weight.pastes, f.weight.summarized = nil, maps.Clone(d.weight.pastes), new(atomic.Int64)
	if d.coldHistory != nil {
		f.coldHistory = new(*d.coldHistory)
		f.coldHistory.next = new(atomic.Pointer[nextSnapshot])
	}
	for _, b := range d.blocks {
		f.blocks = append(f.blocks, &block{leaves: b.leaves, owner: b.owner, history: b.history.clone(), minDots: b.minDots})
	}
	return f
}

func (a authors) clone() authors {
	a.recent, a.earlier, a.chars, a.free = maps.Clone(a.recent), maps.Clone(a.earlier), slices.Clone(a.chars), slices.Clone(a.free)
	return a
}

func (h history) clone() history {
	h.order, h.ranks, h.newest = slices.Clone(h.order), slices.Clone(h.ranks), slices.Clone(h.newest)
	h.settled, h.zeros = slices.Clone(h.settled), slices.Clone(h.zeros)
	h.retired, h.free = slices.Clone(h.retired), slices.Clone(h.free)
	for site, l := range h.logs {
		pages := slices.Clone(l.pages)
		for i := range pages {
			p := &pages[i]
			p.events, p.before, p.exceptions = slices.Clone(p.events), slices.Clone(p.before), slices.Clone(p.exceptions)
		}
		h.logs[site] = log{pages, slices.Clone(l.firsts)}
	}
	return h
}
