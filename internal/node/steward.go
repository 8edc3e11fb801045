package node

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/host"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/placement"
	"quillmesh.dev/quillmesh/internal/replica"
)

const (
	steerEvery = 50 * time.Millisecond
	// reopenAfter is the first pause after a replica fails. It doubles while failures follow each other.
	reopenAfter    = 500 * time.Millisecond
	maxReopenAfter = 8 * time.Second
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
	claimsAt         mesh.Instant  // when this site's claims last changed
	claims           [mesh.Shards]placement.Claim
	failedAt         atomic.Int64                        // when a write last failed
	plan             atomic.Pointer[[mesh.Shards]string] // scene's, for other goroutines
	diary            diary
}

// slot is one shard's place on this node. Only one host or eraser uses it at a time.
type slot struct {
	host     *host.Host
	role     *role
	erased   chan error
	mayFound bool
	fenced   bool
	failures int
	failedAt mesh.Instant
}

// role is whether a host speaks for its site. It is guarded by Node.posting.
type role struct {
	seated bool
	status *replica.Status
}

func (n *Node) steer() {
	s := &n.steward
	s.mover = placement.Mover{Site: n.site, Self: n.Name()}
	n.every(steerEvery, func() {
		n.survey()
		before := s.mover.Learning | n.layout.Load().mine
		claimed := n.amend(n.decide)
		layout := n.layout.Load()
		s.outdated |= n.supplanted(layout, before)
		for shard := range placement.All.Each() {
			n.tend(shard, layout)
		}
		n.postMoves()
		if claimed || s.opened != 0 {
			n.probeAll(true)
			n.warm(layout)
			s.opened = 0
		}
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
		if c.site != n.site && (small && n.steward.opened != 0 || layout.hostedBy(c)&needy != 0) {
			n.links.Warm(c.id)
		}
	}
}

// supplanted is the old copies that this node has just found a use for. It starts those blank,
// because the meeting guards against a blank disk, and cannot tell an old one from a good one.
func (n *Node) supplanted(layout *layout, before placement.Set) (outdated placement.Set) {
	s := &n.steward
	for shard := range (s.copies &^ before & (layout.mine | s.mover.Learning)).Each() {
		if others := s.scene.Witnesses[shard]; others[0].Sound && others[1].Sound {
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
	case wanted && n.mayOpen(shard):
		n.open(shard, mine)
		n.instruct(shard, layout)
	}
}

func (n *Node) open(shard mesh.Shard, seated bool) {
	s, role := &n.steward, &role{}
	config := replica.Config{
		Shard: shard, Site: n.site, Rand: unguessable{}, Learner: !seated,
		Limit: n.config.Cluster.PoolLimit, Disk: n.disk, Board: n.board, Tuning: replica.Standard,
	}
	h := host.Start(func() (*replica.Replica, error) { return replica.Open(config) }, host.Surroundings{
		Disk:  n.disk,
		Clock: n.clock,
		Post:  func(status replica.Status) { n.post(shard, role, status) },
		Send:  func(e replica.Envelope) { n.sendReplica(shard, e) },
		Ask:   n.sendAsk,
		Probe: func() { n.wantProbe(placement.Set(0).With(shard)) },
	})
	slot := &s.slots[shard]
	slot.host, slot.role, slot.mayFound, slot.fenced = h, role, false, false
	s.copies = s.copies.With(shard)
	n.learners[shard].Store(h)
	s.opened = s.opened.With(shard)
}

// unguessable is a source of process IDs and shards' secrets.
type unguessable struct{}

func (unguessable) Uint64() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.BigEndian.Uint64(b[:])
}

// instruct tells a running replica what has changed around it.
func (n *Node) instruct(shard mesh.Shard, layout *layout) {
	slot := &n.steward.slots[shard]
	if layout.mine.Has(shard) && !slot.role.seated {
		n.seat(shard)
	}
	if mayFound := slot.role.seated && n.mayFound(shard, layout); mayFound != slot.mayFound {
		slot.mayFound = mayFound
		slot.host.Do(func(r *replica.Replica) { r.MayFound(mayFound) })
	}
}

// seat makes a replica the one that speaks for this site.
func (n *Node) seat(shard mesh.Shard) {
	slot := &n.steward.slots[shard]
	n.posting.Lock()
	if slot.role.seated = true; slot.role.status != nil {
		n.statuses.Post(shard, *slot.role.status)
	}
	n.posting.Unlock()
	slot.host.Do((*replica.Replica).Promote)
	n.hosts[shard].Store(slot.host)
	n.learners[shard].Store(nil)
}

func (n *Node) post(shard mesh.Shard, role *role, status replica.Status) {
	n.posting.Lock()
	defer n.posting.Unlock()
	if role.status == nil {
		role.status = new(replica.Status)
	}
	if *role.status = status; role.seated {
		n.statuses.Post(shard, status)
	}
}

// dismiss tells a shard's replica, if there is one, to stop.
func (n *Node) dismiss(shard mesh.Shard) {
	slot := &n.steward.slots[shard]
	if slot.host == nil {
		return
	}
	n.hosts[shard].Store(nil)
	n.learners[shard].Store(nil)
	n.posting.Lock()
	slot.role.seated = false
	n.statuses.Withdraw(shard)
	n.posting.Unlock()
	slot.host.Stop()
}

// bury frees the slot of a replica that has stopped.
func (n *Node) bury(shard mesh.Shard) {
	s := &n.steward
	slot, now := &s.slots[shard], s.scene.Now
	select {
	case <-slot.host.Done():
	default:
		return
	}
	err := slot.host.Err()
	if slot.host = nil; errors.Is(err, host.ErrStopped) {
		return
	}
	if now.Sub(slot.failedAt) > 4*maxReopenAfter {
		slot.failures = 0
	}
	slot.failures, slot.failedAt = slot.failures+1, now
	switch {
	case errors.Is(err, replica.ErrFenced):
		slot.fenced = true
		s.diary.note(slog.LevelWarn, "another process has taken this node's place", shard, nil)
	case errors.Is(err, replica.ErrAbandoned):
		n.end(err)
	case errors.Is(err, replica.ErrDamaged):
		s.outdated = s.outdated.With(shard)
		s.diary.note(slog.LevelError, "data on disk is damaged: erasing it, and fetching it again from the other sites", shard, err)
	default:
		s.failedAt.Store(int64(now))
		s.diary.note(slog.LevelError, "replicas failed, and will start again", shard, err)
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

// replaced reports whether another node of this site holds a full copy of the shard, and has its seat.
func (n *Node) replaced(shard mesh.Shard, layout *layout) bool {
	status, _, ok := n.statusAt(layout.hosts[n.site][shard], shard)
	return ok && status.Sound
}

func (n *Node) erase(shard mesh.Shard) {
	erased := make(chan error, 1)
	n.steward.slots[shard].erased = erased
	go func() {
		var batch kv.Batch
		batch.DeleteRange(replica.Prefix(shard), kv.After(replica.Prefix(shard)))
		erased <- n.disk.Commit(batch)
	}()
}

// running is the shard's replica at this node, seated or learning, if there is one.
func (n *Node) running(shard mesh.Shard) *host.Host {
	if h := n.hosts[shard].Load(); h != nil {
		return h
	}
	return n.learners[shard].Load()
}

// noteReadiness finds the moment when every shard has a host at this site, and those here may answer.
func (n *Node) noteReadiness(layout *layout) {
	if n.ready.Load() || layout.unclaimed[n.site] != 0 || layout.mine == 0 && !n.steward.scene.Informed {
		return
	}
	for shard := range layout.mine.Each() {
		if h := n.hosts[shard].Load(); h == nil || !h.Condition().Serving {
			return
		}
	}
	n.ready.Store(true)
	slog.Info("ready", "shards", layout.mine.Len(), "after", time.Since(n.started).Round(time.Millisecond))
}
