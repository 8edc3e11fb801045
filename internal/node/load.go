package node

import (
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/alarm"
	"quillmesh.dev/quillmesh/internal/node/heap"
	"quillmesh.dev/quillmesh/internal/node/peer"
	"quillmesh.dev/quillmesh/internal/node/store"
)

const (
	busyRate   = 3500 // entries a second; a busy node stays so down to three quarters of it
	writeEvery = 1500 * time.Microsecond
	syncEvery  = 500 * time.Microsecond
	showEvery  = 10 * time.Millisecond
)

// A starved node's pauses are about as long as it waits for a core anyway.
const (
	starvedWriteEvery = 5 * time.Millisecond
	starvedSyncEvery  = 4 * time.Millisecond
	// starvedRate is the entries a second below which a node has too little to batch, however late it runs.
	starvedRate = 50
)

// damperRate is the entries a second from which a damper saves more than it costs.
const damperRate = 200

// calmFor is how long a node must have been running, and neither busy nor starved, before it does work that nobody waits for.
const calmFor = 10 * time.Second

// batching has a busy node make fewer and larger packets and syncs, since its time goes to those more
// than to edits. That adds a few milliseconds to every edit, and takes more off the slowest.
type batching struct {
	links  *peer.Mesh
	disk   *store.Store
	since  time.Time
	damper alarm.MonitorDamper
	busy   atomic.Bool
	// pressedAt is when it was last busy or starved, counted from since. It is zero at first, so a start counts as that too.
	pressedAt atomic.Int64

	starvation starvation
}

// adjust takes the entries a second that the node's shards have kept up lately, how late this call is, and whether the node is ready.
func (b *batching) adjust(rate float64, late time.Duration, ready bool) {
	b.damper.Keep(rate > damperRate)
	busy := rate > busyRate || b.busy.Load() && rate > 0.75*busyRate
	starved := b.starvation.observe(late) && rate > starvedRate
	b.busy.Store(busy)
	if busy || starved {
		b.pressedAt.Store(int64(time.Since(b.since)))
	}
	var writes, syncs time.Duration
	switch {
	case starved:
		writes, syncs = starvedWriteEvery, starvedSyncEvery
	case busy:
		writes, syncs = writeEvery, syncEvery
	}
	b.links.Gather(writes)
	b.disk.Gather(syncs)
	heap.Busy(busy)
	heap.Starved(starved || !ready) // A start is short of CPU before it has any rate of entries.
}

// isPressed reports whether the node has lately been starting, busy or starved.
func (b *batching) isPressed() bool {
	return time.Since(b.since)-time.Duration(b.pressedAt.Load()) < calmFor
}

func (b *batching) stop() { b.damper.Keep(false) }

// awaitShowing has all of a busy node's feeds write at the same moments. Most of its packets are
// for watchers, and a burst of them wakes each core along the way once, not once for each.
func (b *batching) awaitShowing() {
	if b.busy.Load() {
		time.Sleep(showEvery - time.Since(b.since)%showEvery)
	}
}
