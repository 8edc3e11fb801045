package node

import (
	"time"

	"quillmesh.dev/quillmesh/internal/heap"
	"quillmesh.dev/quillmesh/internal/placement"
)

// A busy node's time goes to packets and syncs more than to edits, so it makes fewer and
// larger ones. That adds a few milliseconds to every edit, and takes more off the slowest.
const (
	busyRate   = 3500 // entries a second; a busy node stays so down to three quarters of it
	writeEvery = 1500 * time.Microsecond
	syncEvery  = 500 * time.Microsecond
	showEvery  = 10 * time.Millisecond
)

// hushRate is the entries a second from which a hush saves more than it costs.
const hushRate = 200

// weigh corrects the loads of the shards that this node hosts, and notes whether it is busy.
func (n *Node) weigh(t *placement.Table) {
	s, rate := &n.steward, 0.0
	for shard := range placement.All.Each() {
		if h, meter := n.hosts[shard].Load(), &s.slots[shard].meter; h != nil && h.Condition().Waiting == "" {
			meter.Read(t, shard, s.scene.Now, h.Condition().Applied.Sum())
			rate += meter.Rate()
		} else {
			*meter = placement.Meter{}
		}
	}
	s.hush.Keep(rate > hushRate)
	if busy := rate > busyRate || n.busy.Load() && rate > 0.75*busyRate; n.busy.Swap(busy) != busy {
		n.gather(busy)
	}
}

func (n *Node) gather(busy bool) {
	var writes, syncs time.Duration
	if busy {
		writes, syncs = writeEvery, syncEvery
	}
	n.links.Gather(writes)
	n.disk.Gather(syncs)
	heap.Busy(busy)
}

// awaitShowing has all of a busy node's feeds write at the same moments. Most of its packets are
// for watchers, and a burst of them wakes each core along the way once, not once for each.
func (n *Node) awaitShowing() {
	if n.busy.Load() {
		time.Sleep(showEvery - time.Since(n.started)%showEvery)
	}
}
