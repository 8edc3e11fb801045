package backup

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The store still has what an override or a restore gave up. Copies from either side of such a fork would never form a view,
// and an erasure from before it may have been undone. This file puts each shard's timelines in order, and says which copies go together.

// history is a place in that order. A restore of the whole cluster begins a later one in every shard.
type history struct {
	restore string
	rank    int // among the shard's timelines, or unranked
}

// unranked is for a timeline on which no copy is known to have worked, as in the runs of release 0.4.
const unranked = -1

func (h history) compare(other history) int {
	return cmp.Or(strings.Compare(h.restore, other.restore), cmp.Compare(h.rank, other.rank))
}

// timeline is the first era in which any copy worked on it.
type timeline struct {
	era
	restore string
}

// rankTimelines goes by the lineage that is followed.
func (c *Catalog) rankTimelines() {
	c.timelines = [partCount][]timeline{}
	for _, r := range c.runs {
		for _, e := range r.Eras {
			if e.Since != 0 && e.Part < Own && e.Since <= c.believedUntil(r, e.Part) {
				e.Since = r.believed(e.Since)
				c.timelines[e.Part] = append(c.timelines[e.Part], timeline{e, r.Restore})
			}
		}
	}
	for p, all := range c.timelines {
		slices.SortFunc(all, func(a, b timeline) int {
			return cmp.Or(strings.Compare(a.restore, b.restore), cmp.Compare(a.Since, b.Since))
		})
		var ranked []timeline
		for _, t := range all {
			if !slices.ContainsFunc(ranked, func(known timeline) bool { return known.Timeline == t.Timeline }) {
				// Whatever the clocks said, a timeline comes before those that came through it.
				i := slices.IndexFunc(ranked, func(known timeline) bool { _, came := known.Kept[t.Timeline]; return came })
				if i < 0 {
					i = len(ranked)
				}
				ranked = slices.Insert(ranked, i, t)
			}
		}
		c.timelines[p] = ranked
	}
}

func (c *Catalog) rankOf(p Part, id view.Timeline) int {
	return slices.IndexFunc(c.timelines[p], func(t timeline) bool { return t.Timeline == id })
}

// historyOf is where a run's copy of a shard was in a segment.
func (c *Catalog) historyOf(r *run, p Part, segment uint64) history {
	h := history{r.Restore, unranked}
	if e := r.eraOf(p, segment); e != nil {
		h.rank = c.rankOf(p, e.Timeline)
	} else if len(r.Eras) == 0 { // A node of release 0.4 is on the timeline that the others were on when it last heard them.
		for rank, t := range c.timelines[p] {
			if t.restore == r.Restore && t.Since <= r.End.worked().At {
				h.rank = rank
			}
		}
	}
	return h
}

func (s located) era() *era { return s.run.eraOf(s.Part, s.From.Segment) }

// isUnproven reports whether no copy is known to have worked on a stretch's timeline. It then has no place in the order, and must not hide its site's earlier copy.
func (c *Catalog) isUnproven(s located) bool {
	e := s.era()
	return e != nil && len(c.timelines[s.Part]) > 0 && c.rankOf(s.Part, e.Timeline) == unranked
}

// givesUp reports whether an era's history lacks some of what a copy of another timeline holds.
func (e *era) givesUp(s located) bool {
	other := s.era()
	if other == nil || other.Timeline == e.Timeline {
		return false
	}
	kept, cameThrough := e.Kept[other.Timeline]
	return !cameThrough || !kept.Includes(s.Held)
}

// copies are those that take one part nearest to a time, one for each site that has any.
type copies []located

// inOneHistory leaves out the copies that the latest history among them has given up.
func (c *Catalog) inOneHistory(all copies) (kept copies, latest history) {
	if len(all) == 0 {
		return nil, latest
	}
	historyOf := func(s located) history { return c.historyOf(s.run, s.Part, s.From.Segment) }
	byHistory := func(a, b located) int { return historyOf(a).compare(historyOf(b)) }
	latest = historyOf(slices.MaxFunc(all, byHistory))
	if known := filter(all, func(s located) bool { return s.era() != nil }); len(known) > 0 {
		return slices.DeleteFunc(slices.Clone(all), slices.MaxFunc(known, byHistory).era().givesUp), latest
	}
	return all, latest
}

// lastFork is when the store first shows the timeline that a shard was on at a time, or 0 if it shows no earlier one.
// It also reports whether that timeline gave up anything that the store has of the one before.
func (c *Catalog) lastFork(p Part, at int64) (forkedAt int64, gaveUp bool) {
	for rank := len(c.timelines[p]) - 1; rank > 0; rank-- {
		t := &c.timelines[p][rank]
		forkedAt, gaveUp = c.firstShown(t), false
		for _, s := range c.kept[p] {
			if e := s.era(); e != nil && e.Timeline == c.timelines[p][rank-1].Timeline {
				gaveUp = gaveUp || t.givesUp(s)
			}
		}
		if forkedAt <= at {
			return forkedAt, gaveUp
		}
	}
	return 0, false
}

// firstShown is the earliest time at which the store has a copy on a timeline.
func (c *Catalog) firstShown(t *timeline) int64 {
	at := t.Since
	for _, s := range c.kept[t.Part] {
		if e := s.era(); e != nil && e.Timeline == t.Timeline {
			at = min(at, s.From.At)
		}
	}
	return at
}

// lastOverride is when the store first shows a branch's last override by a time, in the shard that took it last, or 0.
func (c *Catalog) lastOverride(restore string, at int64) (last int64) {
	for _, ranked := range c.timelines {
		for rank := 1; rank < len(ranked); rank++ {
			before, t := &ranked[rank-1], &ranked[rank]
			if before.restore != restore || t.restore != restore || t.Override == before.Override {
				continue
			}
			if shown := c.firstShown(t); shown <= at {
				last = max(last, shown)
			}
		}
	}
	return last
}

// leftOut names the sites whose copy of the policy ended before an override, which may have given up rights that the copy has.
// The policy has no timelines: its copies merge. If both other sites worked from that copy's end to the override, no right was given up.
func (c *Catalog) leftOut(policies copies, overriddenAt int64) (sites []string) {
	for _, s := range policies {
		carriedOn := map[string]bool{}
		for _, other := range c.kept[Own] {
			if other.From.At <= s.reach() && other.reach() >= overriddenAt && !c.hasTwin(other.run) {
				carriedOn[other.run.Site] = true
			}
		}
		if s.reach() < overriddenAt && len(carriedOn) < enough {
			sites = append(sites, s.run.Site)
		}
	}
	return sites
}

// lastHistory is the latest in which the store names all of a shard's erased documents.
func (c *Catalog) lastHistory(p Part) history {
	last := history{rank: unranked}
	for _, s := range c.kept[p] {
		if h := c.historyOf(s.run, p, s.From.Segment); s.From.At <= c.believedUntil(s.run, p) && h.compare(last) > 0 {
			last = h
		}
	}
	if rank := len(c.timelines[p]) - 1; rank >= 0 {
		if h := (history{c.timelines[p][rank].restore, rank}); h.compare(last) > 0 {
			return h
		}
	}
	return last
}

// enough is how many sites' copies a restore needs of each part. One of them then has each edit that had been acknowledged.
const enough = mesh.Sites - 1
