package pool

import "quillmesh.dev/quillmesh/internal/mesh"

// A holder's bound is for all sites together. A site may grant up to a third of it by its own count. For more it first
// claims the hold, and then counts at the other sites too, so that of any requests that race, the last sees all the others.
// That count also takes from those sites the right to their third, until they have heard of the hold ([Tally.Contend]).

// A Count is what one node knows of a holder's usage.
type Count struct {
	Served    uint64                     // A bit for each shard that is counted.
	Applied   map[mesh.Shard]UsageBySite // Leaves out those that have nothing.
	Claimed   Usage                      // Admitted by the node, and not yet answered.
	Contended bool
}

// A Census adds up the counts of several nodes, for a hold that is claimed at Site.
type Census struct {
	Site  mesh.Site
	Bound Usage

	sites           [mesh.Sites]Count
	asked, contends bool // Of the last round.
}

// Add takes the count of one node of a site.
func (c *Census) Add(site mesh.Site, node Count) {
	sum := &c.sites[site]
	if sum.Applied == nil {
		sum.Applied = map[mesh.Shard]UsageBySite{}
	}
	for shard, usage := range node.Applied {
		sum.Applied[shard] = usage
	}
	sum.Served, sum.Claimed, sum.Contended = sum.Served|node.Served, sum.Claimed.Plus(node.Claimed), sum.Contended || node.Contended
}

const allShards = 1<<mesh.Shards - 1

// Complete reports whether every shard is counted at some site.
func (c *Census) Complete() bool {
	return c.sites[0].Served|c.sites[1].Served|c.sites[2].Served == allShards
}

// NextRound reports whether the other sites must be counted, once this one has been, or after a round of them.
// It then forgets their earlier counts. There are two rounds at most.
func (c *Census) NextRound() bool {
	here, total := c.sites[c.Site], c.Total(0)
	small := here.Served == allShards && total.Within(c.third())
	if c.contends || !total.Within(c.Bound) || small && (c.asked || !here.Contended) {
		return false
	}
	c.sites = [mesh.Sites]Count{}
	c.sites[c.Site], c.asked, c.contends = here, true, !small
	return true
}

// Contends reports whether this round takes the other sites' thirds. If every round did, two busy sites would never get theirs back.
func (c *Census) Contends() bool { return c.contends }

func (c *Census) third() Usage { return Usage{c.Bound.Holds / mesh.Sites, c.Bound.Tokens / mesh.Sites} }

// Total is the holder's usage, if each of the silent sites has granted all that it may without asking.
func (c *Census) Total(silent mesh.SiteSet) Usage {
	var kept UsageBySite
	for keeper := range mesh.Everyone.All() {
		kept[keeper] = c.sites[keeper].Claimed
		for shard := range mesh.Shard(mesh.Shards) {
			kept[keeper] = kept[keeper].Plus(c.keptIn(shard, keeper))
		}
		if silent.Has(keeper) {
			kept[keeper] = kept[keeper].atLeast(c.third())
		}
	}
	return kept.total()
}

// keptIn is what one site keeps in a shard. Only it knows its newest holds. A third site may
// not yet know that a hold has ended, so it is believed only where this one has no count.
func (c *Census) keptIn(shard mesh.Shard, keeper mesh.Site) (usage Usage) {
	countedHere := c.sites[c.Site].Served&(1<<shard) != 0
	for site := range mesh.Everyone.All() {
		if site == c.Site || site == keeper || !countedHere {
			usage = usage.atLeast(c.sites[site].Applied[shard][keeper])
		}
	}
	return usage
}
