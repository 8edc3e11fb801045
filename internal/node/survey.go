package node

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/cluster"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/placement"
	"quillmesh.dev/quillmesh/internal/replica"
)

const (
	// gatherFor is how long a node waits for all its site's nodes before it places new shards without some.
	gatherFor = 3 * time.Second
	// claimsSettle is how long a site's first claims must stand before its shards are founded on them.
	claimsSettle = 300 * time.Millisecond
	// shunFor is how long a node whose disk has failed offers its shards to its neighbours.
	shunFor = 2 * maxReopenAfter
)

// survey gathers what the mover needs to know.
func (n *Node) survey() {
	s, layout, now := &n.steward, n.layout.Load(), n.now()
	alive := n.group.Alive()
	if willing := n.willingOf(alive); !slices.Equal(willing, s.willing) {
		s.willing, s.scene.Settled = willing, now
	}
	if s.claims != layout.table.Claims[n.site] {
		s.claims, s.claimsAt = layout.table.Claims[n.site], now
	}
	s.scene.Now, s.scene.Plan = now, layout.table.Plan(n.site, s.willing)
	s.plan.Store(new(s.scene.Plan))
	s.scene.Informed = n.informed(alive, now)
	s.scene.Forced = now < mesh.Instant(n.forcedUntil.Load()) || n.standsIn()
	s.scene.Learned = 0
	for shard := range placement.All.Each() {
		s.scene.Witnesses[shard] = n.witnesses(shard, layout)
		if planned := s.scene.Plan[shard]; layout.mine.Has(shard) && planned != n.Name() {
			if c := n.mate(planned); c != nil && c.answering(now) && c.latest().Learned.Has(shard) {
				s.scene.Learned = s.scene.Learned.With(shard)
			}
		}
	}
}

// decide records the foundings that this node has seen, and makes the claims that are due.
func (n *Node) decide(t *placement.Table) {
	s := &n.steward
	n.posting.Lock()
	for shard, slot := range &s.slots {
		if slot.host != nil && slot.role.status != nil && slot.role.status.Open {
			t.Founded = t.Founded.With(mesh.Shard(shard))
			if shard == 0 && t.Lineage == 0 {
				t.Lineage = slot.role.status.ClusterID
			}
		}
	}
	n.posting.Unlock()
	if t.Claims[n.site] == s.claims { // Otherwise news has come since the survey.
		s.mover.Step(t, &s.scene)
	}
	n.weigh(t)
}

// postMoves says what this node is doing about moves. A replica that has left has stopped by now.
func (n *Node) postMoves() {
	s := &n.steward
	moves := moves{Leaving: s.mover.Leaving, Watching: s.copies}
	if !n.ready.Load() {
		moves.Watching = placement.All
	}
	n.posting.Lock()
	defer n.posting.Unlock()
	for shard := range placement.All.Each() {
		if s.scene.Plan[shard] == n.Name() {
			moves.Watching = moves.Watching.With(shard)
		}
		if h, slot := n.learners[shard].Load(), &s.slots[shard]; h != nil && slot.role.status != nil && slot.role.status.CaughtUp && h.Condition().Backfilled {
			moves.Learned = moves.Learned.With(shard)
		}
	}
	n.moves = moves
	s.mover.Announced(n.now())
}

func (n *Node) failing() bool { return n.now().Sub(mesh.Instant(n.steward.failedAt.Load())) < shunFor }

func (n *Node) unwilling() bool { return n.draining.Load() || n.failing() }

// willingOf also counts a neighbour that answers and is not yet back in the group, so that it keeps its shards.
func (n *Node) willingOf(alive []string) []string {
	names, now := slices.Clone(alive), n.now()
	for _, c := range n.contacts.all() {
		if c.site == n.site && c.answering(now) {
			names = append(names, c.name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		if c := n.mate(name); c != nil {
			return !c.met() || c.latest().unwilling()
		}
		return n.unwilling()
	})
}

// informed reports whether a shard that nobody has claimed in this node's table is really free.
func (n *Node) informed(alive []string, now mesh.Instant) bool {
	alone, gathered, heard := true, true, mesh.RosterOf(n.site)
	for _, c := range n.contacts.all() {
		if c.met() {
			heard = heard.With(c.site)
		}
		if c.site == n.site {
			alone, gathered = false, gathered && c.met() && slices.Contains(alive, c.name)
		}
	}
	return alone || gathered && heard.Len() > 1 || heard == mesh.Everyone && now.Sub(instantsStart) > gatherFor
}

// standsIn reports whether this is a new node for a site that has lost all of its own: it started
// empty, was told of no neighbour and has met none. It then does what a lone node on an empty disk does.
func (n *Node) standsIn() bool {
	for _, c := range n.contacts.all() {
		if c.site == n.site && (c.met() || slices.ContainsFunc(n.config.Cluster.Nodes, func(o cluster.Node) bool { return o.String() == c.id })) {
			return false
		}
	}
	return n.steward.startedEmpty
}

// mayFound reports whether a shard has never existed, as far as most nodes of every site know.
// Two foundings would need two such majorities, and they would have a node in common.
func (n *Node) mayFound(shard mesh.Shard, layout *layout) bool {
	if layout.table.Founded.Has(shard) || len(n.unmet()) > 0 || n.anyHadDisk() {
		return false
	}
	s := &n.steward
	return layout.mine == placement.All || s.scene.Now.Sub(s.claimsAt) >= claimsSettle
}

// anyHadDisk reports whether some node has set a damaged disk aside: then there was a cluster before.
func (n *Node) anyHadDisk() bool {
	for _, c := range n.contacts.all() {
		if c.latest().HadDisk {
			return true
		}
	}
	return n.hadDisk
}

// unmet lists the nodes not yet heard from, at the sites where they are not a minority.
func (n *Node) unmet() (unmet []cluster.Node) {
	for _, site := range n.sites {
		var missing []cluster.Node
		size := 0
		for _, node := range n.config.Cluster.Nodes {
			if node.Site != site {
				continue
			}
			size++
			if c := n.contact(node.String()); c != nil && !c.met() {
				missing = append(missing, node)
			}
		}
		if 2*len(missing) >= size {
			unmet = append(unmet, missing...)
		}
	}
	return unmet
}

func (n *Node) witnesses(shard mesh.Shard, layout *layout) (others [mesh.Sites - 1]placement.Witness) {
	i := 0
	for site := range mesh.Everyone.Without(n.site).All() {
		if status, word, ok := n.statusAt(layout.hosts[site][shard], shard); ok {
			third := mesh.Everyone.Without(n.site).Without(site).First()
			others[i] = placement.Witness{
				Asked: word.asked, Sound: status.Sound && !word.failing,
				Covers: status.CoversFor(n.site), Learned: n.learnersRecord(shard).Knows(&status.State.HardState),
				Leaving: word.leaving, Misses: !status.Hears.Has(n.site),
				Needs: !status.Active || !status.CaughtUp || !status.Members.Has(third) || !status.Up.Has(third),
			}
		}
		i++
	}
	return others
}

// learnersRecord is the record on the disk of this node's learner, if it runs one.
func (n *Node) learnersRecord(shard mesh.Shard) view.HardState {
	slot := &n.steward.slots[shard]
	if slot.host == nil {
		return view.HardState{}
	}
	n.posting.Lock()
	defer n.posting.Unlock()
	if slot.role.seated || slot.role.status == nil {
		return view.HardState{}
	}
	return slot.role.status.State.HardState
}

// word is what came with a status.
type word struct {
	asked   mesh.Instant
	leaving bool
	failing bool // so the replica may stop before a new one has met it
}

// statusAt is the status of another node's replica, if that node has given it lately.
func (n *Node) statusAt(c *contact, shard mesh.Shard) (replica.Status, word, bool) {
	if c == nil {
		return replica.Status{}, word{}, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	status, runs := c.tracker.Status(shard)
	return status, word{c.tracker.Sent(), c.news.Leaving.Has(shard), c.news.Failing}, runs && n.now().Sub(c.tracker.Sent()) < 2*silentAfter
}
