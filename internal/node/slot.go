package node

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/placement"
	"quillmesh.dev/quillmesh/internal/replica"
)

// slot is one shard's place on this node. Only one host or eraser uses it at a time.
type slot struct {
	host     *loop.Host
	role     *role
	erased   chan error
	meter    placement.Meter
	mayFound bool
	fenced   bool
	damaged  bool
	failures int
	failedAt mesh.Instant
	// predecessor is the node whose shard this learner is copying.
	predecessor *contact
}

// role is whether a host speaks for its site.
type role struct {
	learner atomic.Bool // it has never been seated
	// Node.posting guards the rest.
	seated bool
	status *replica.Status
}

func (n *Node) open(shard mesh.Shard, seated bool) {
	s, role := &n.steward, &role{}
	role.learner.Store(!seated)
	config := replica.Config{
		Shard: shard, Site: n.site, Rand: unguessable{}, Learner: !seated,
		Limit: n.config.Cluster.PoolLimit, Disk: n.disk, Board: n.board, Shared: n.shared, Tuning: replica.Standard,
	}
	h := n.runner.Start(func() (*replica.Replica, error) { return replica.Open(config) }, loop.Surroundings{
		Post:  func(status replica.Status) { n.post(shard, role, status) },
		Send:  func(e replica.Envelope) { n.sendReplica(shard, role.learner.Load(), e) },
		Warm:  func(to replica.Address) { n.links.Warm(n.nodeAt(shard, to), 1) },
		Ask:   n.sendAsk,
		Probe: func() { n.wantProbe(placement.Set(0).With(shard)) },
	})
	slot := &s.slots[shard]
	slot.host, slot.role, slot.mayFound, slot.fenced, slot.damaged = h, role, false, false, false
	slot.predecessor = nil
	n.lastSeated[shard].Store(nil)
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
	if !layout.mine.Has(shard) {
		slot.predecessor = layout.hosts[n.site][shard]
	} else if !slot.role.seated {
		n.seat(shard)
	}
	if mayFound := slot.role.seated && n.mayFound(shard, layout); mayFound != slot.mayFound {
		slot.mayFound = mayFound
		slot.host.Do(func(r *replica.Replica) { r.MayFound(mayFound) })
	}
}

// seat makes a replica the one that speaks for this site.
func (n *Node) seat(shard mesh.Shard) {
	slot, as := &n.steward.slots[shard], heir{Shard: shard}
	n.posting.Lock()
	if slot.role.seated = true; slot.role.status != nil {
		n.statuses.Post(shard, *slot.role.status)
		as.Committed = slot.role.status.Committed
	}
	n.posting.Unlock()
	if h, predecessor := slot.host, slot.predecessor; slot.role.learner.Swap(false) {
		n.workers.Go(func() { n.promote(h, as, predecessor) })
	}
	n.lastSeated[shard].Store(slot.host)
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
	if slot.host = nil; errors.Is(err, loop.ErrStopped) {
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
		slot.damaged = true
		s.diary.note(slog.LevelError, "data on disk is damaged: it will be fetched again, once the other sites are seen to hold it", shard, err)
	case errors.Is(err, loop.ErrPanic):
		s.diary.note(slog.LevelError, "a replica met a bug, and will start again; the other shards carry on", shard, err)
	default:
		s.failedAt.Store(int64(now))
		s.diary.note(slog.LevelError, "replicas failed, and will start again", shard, err)
	}
}

func (n *Node) erase(shard mesh.Shard) {
	erased := make(chan error, 1)
	n.steward.slots[shard].erased = erased
	n.lastSeated[shard].Store(nil)
	go func() {
		var batch kv.Batch
		batch.DeleteRange(replica.Prefix(shard), kv.After(replica.Prefix(shard)))
		erased <- n.disk.Commit(batch)
	}()
}

// running is the shard's replica at this node, seated or learning, if there is one.
func (n *Node) running(shard mesh.Shard) *loop.Host {
	if h := n.hosts[shard].Load(); h != nil {
		return h
	}
	return n.learners[shard].Load()
}
