package node

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/alarm"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/placement"
)

const (
	steerEvery = 50 * time.Millisecond
	// reopenAfter is the first pause after a replica fails. It doubles while failures follow each other.
	reopenAfter    = 500 * time.Millisecond
	maxReopenAfter = 8 * time.Second
	// awaitNeighboursFor is how long readiness waits for shards that this node only forwards to, if all sites answer.
	awaitNeighboursFor = 2500 * time.Millisecond
)

// steward opens, closes and erases this node's replicas, to match the table. It belongs to one goroutine.
type steward struct {
	mover   placement.Mover
	scene   placement.Scene
	willing []string
	slots   [mesh.Shards]slot
	// copies is the shards that may have data on this disk, and outdated those of them to erase before use.
	copies, outdated placement.Set
	opened           placement.Set // in this round
	startedEmpty     bool
	hush             alarm.Hush
	claimsAt         mesh.Instant // when this site's claims last changed
	claims           [mesh.Shards]placement.Claim
	failedAt         atomic.Int64                        // when a write last failed
	plan             atomic.Pointer[[mesh.Shards]string] // scene's, for other goroutines
	diary            diary
}

func (n *Node) steer() {
	s := &n.steward
	s.mover = placement.Mover{Site: n.site, Self: n.Name()}
	n.every(steerEvery, func() {
		n.survey()
		before := s.mover.Learning | n.layout.Load().mine
		amended := n.amend(n.decide)
		layout := n.layout.Load()
		s.outdated |= n.supplanted(layout, before)
		for shard := range placement.All.Each() {
			n.tend(shard, layout)
		}
		n.postMoves()
		if amended || s.opened != 0 {
			n.probeAll(true)
			n.warm(layout)
			s.opened = 0
		}
		n.warmForHandovers(layout)
		n.noteReadiness(layout)
		s.diary.write(n)
	})
	for shard := range placement.All.Each() {
		n.dismiss(shard)
	}
	for _, slot := range &s.slots {
		if slot.host != nil {
			<-slot.host.Done()
		} else if slot.erased != nil {
			<-slot.erased
		}
	}
}

// warm opens bulk lanes to the nodes that the replicas just opened may have to catch up from.
// In a cluster of three nodes it does so before it knows whether there is anything to fetch.
func (n *Node) warm(layout *layout) {
	needy, small := n.steward.opened&layout.table.Founded, len(n.config.Cluster.Nodes) == mesh.Sites
	for _, c := range n.contacts.all() {
		switch {
		case c.site == n.site:
		case small:
			n.warmFor(c, n.steward.opened)
		default:
			n.warmFor(c, layout.hostedBy(c)&needy)
		}
	}
}

// warmForHandovers opens lanes for the shards that another site is about to hand over. If the old replica's
// last entries miss this site, it must fetch them before it can go on, and would be stale before a lane had opened.
func (n *Node) warmForHandovers(layout *layout) {
	var leaving placement.Set
	for shard := range layout.mine.Each() {
		if others := n.steward.scene.Witnesses[shard]; others[0].Leaving || others[1].Leaving {
			leaving = leaving.With(shard)
		}
	}
	for _, c := range n.contacts.all() {
		if leaving != 0 && c.site != n.site {
			n.warmFor(c, layout.hostedBy(c)&leaving)
		}
	}
}

// supplanted is the old copies that this node has just found a use for. It starts those blank,
// because the meeting guards against a blank disk, and cannot tell an old one from a good one.
func (n *Node) supplanted(layout *layout, before placement.Set) (outdated placement.Set) {
	s := &n.steward
	for shard := range (s.copies &^ before & (layout.mine | s.mover.Learning)).Each() {
		if s.scene.HeldElsewhere(shard) {
			outdated = outdated.With(shard)
		}
	}
	return outdated
}

// tend takes one step towards what the table wants of a shard.
func (n *Node) tend(shard mesh.Shard, layout *layout) {
	s := &n.steward
	slot, mine := &s.slots[shard], layout.mine.Has(shard)
	wanted := mine || s.mover.Learning.Has(shard)
	slot.fenced = slot.fenced && mine // A learner unseats nobody.
	switch {
	case slot.erased != nil:
		select {
		case err := <-slot.erased:
			if slot.erased = nil; err == nil {
				s.copies, s.outdated = s.copies.Without(shard), s.outdated.Without(shard)
			}
		default:
		}
	case slot.host != nil && (!wanted || slot.host.Err() != nil || slot.role.seated && !mine):
		n.dismiss(shard)
		n.bury(shard)
	case slot.host != nil:
		n.instruct(shard, layout)
	case s.outdated.Has(shard) || !wanted && s.copies.Has(shard) && n.replaced(shard, layout):
		n.erase(shard)
	case wanted && n.mayOpen(shard) && slot.damaged && n.heldElsewhere(shard, layout):
		slot.damaged = false
		n.erase(shard)
	case wanted && n.mayOpen(shard):
		n.open(shard, mine)
		n.instruct(shard, layout)
	}
}

// mayOpen spaces out a failing replica's runs. One that was fenced stays down for as long as its successor is heard.
func (n *Node) mayOpen(shard mesh.Shard) bool {
	s := &n.steward
	slot := &s.slots[shard]
	if slot.failures > 0 && s.scene.Now.Sub(slot.failedAt) < min(reopenAfter<<min(slot.failures-1, 8), maxReopenAfter) {
		return false
	}
	others := s.scene.Witnesses[shard]
	return !slot.fenced || !slices.ContainsFunc(others[:], func(w placement.Witness) bool { return w.Asked != 0 && !w.Misses })
}

// heldElsewhere reports whether every other member of a shard's roster runs on a disk that has it.
// Without that, one bad record at all three sites would have each erase its copy.
func (n *Node) heldElsewhere(shard mesh.Shard, layout *layout) bool {
	holders, members := mesh.RosterOf(n.site), mesh.Roster(0)
	for site := range mesh.Everyone.Without(n.site).All() {
		if status, _, ok := n.statusAt(layout.hosts[site][shard], shard); ok && status.State.Whole {
			holders, members = holders.With(site), members|status.Members
		}
	}
	return members != 0 && members&^holders == 0
}

// replaced reports whether another node of this site holds a full copy of the shard, and has its seat.
func (n *Node) replaced(shard mesh.Shard, layout *layout) bool {
	status, _, ok := n.statusAt(layout.hosts[n.site][shard], shard)
	return ok && status.Sound
}

// hasNeighbour reports whether another node of this site hosts shards, and answers.
func (n *Node) hasNeighbour() bool {
	return slices.ContainsFunc(n.layout.Load().hosts[n.site][:], func(c *contact) bool { return c != nil && c.answering(n.now()) })
}

// neighbourRecovers reports whether a running neighbour has a shard that cannot answer yet.
func (n *Node) neighbourRecovers(layout *layout) bool {
	for shard, c := range layout.hosts[n.site] {
		if c != nil && c.answering(n.now()) {
			if status, _, ok := n.statusAt(c, mesh.Shard(shard)); !ok || !status.Sound && !(status.Active && status.Open) {
				return true
			}
		}
	}
	return false
}

func (n *Node) hearsEverySite() bool {
	heard, now := mesh.RosterOf(n.site), n.now()
	for _, c := range n.contacts.all() {
		if c.answering(now) {
			heard = heard.With(c.site)
		}
	}
	return heard == mesh.Everyone
}

// noteReadiness finds the moment when every shard has a host at this site, and those here may answer.
func (n *Node) noteReadiness(layout *layout) {
	if n.ready.Load() || layout.unclaimed[n.site] != 0 || layout.mine == 0 && !n.hasNeighbour() {
		return
	}
	for shard := range layout.mine.Each() {
		if h := n.hosts[shard].Load(); h == nil || !h.Condition().Serving {
			return
		}
	}
	if n.neighbourRecovers(layout) && (n.now().Sub(instantsStart) < awaitNeighboursFor || !n.hearsEverySite()) {
		return
	}
	n.ready.Store(true)
	slog.Info("ready", "shards", layout.mine.Len(), "after", time.Since(n.started).Round(time.Millisecond))
}
