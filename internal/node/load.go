package node

import (
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/alarm"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/heap"
	"quillmesh.dev/quillmesh/internal/node/peer"
	"quillmesh.dev/quillmesh/internal/node/store"
)

const (
	busyRate   = 3500 // entries a second; a busy node stays so down to three quarters of it
	writeEvery = 1500 * time.Microsecond
)

// A starved node's pauses are about as long as it waits for a core anyway.
const (
	starvedWriteEvery = 5 * time.Millisecond
	starvedSyncEvery  = 4 * time.Millisecond
	// starvedRate is the entries a second below which a node has too little to batch or to give way to, however late it runs.
	starvedRate = 50
)

// damperRate is the entries a second from which a damper saves more than it costs.
const damperRate = 200

const (
	// quietRate is the entries a second below which a node may do long work that nobody waits for.
	quietRate = 200
	// loadLasts is how long a node counts as loaded after it has been.
	loadLasts = 10 * time.Second
	// rateLags is how long after a start its replay may still show in the rate of entries.
	rateLags = 3 * time.Second
)

// batching has a busy node make fewer and larger packets, and a starved one syncs too, since its time goes to those more
// than to edits. That adds a few milliseconds to every edit, and takes more off the slowest.
type batching struct {
	links  *peer.Mesh
	disk   *store.Store
	since  time.Time
	damper alarm.MonitorDamper
	busy   atomic.Bool
	// These are when it was last busy or starved, and last above quietRate. They count from since, so a start is busy too.
	pressedAt, workedAt atomic.Int64
	starvedUntil        atomic.Int64 // loadLasts after it last was

	unreadyAt int64 // when it was last not ready
}

// adjust takes the entries a second that the node's shards have kept up lately, whether it is short of CPU, and whether it is ready.
func (b *batching) adjust(rate float64, isShort, ready bool) {
	b.damper.Keep(rate > damperRate)
	busy := rate > busyRate || b.busy.Load() && rate > 0.75*busyRate
	starved := isShort && rate > starvedRate
	b.busy.Store(busy)
	now := int64(time.Since(b.since))
	if busy || starved {
		b.pressedAt.Store(now)
	}
	if starved {
		b.starvedUntil.Store(now + int64(loadLasts))
	}
	if rate > quietRate {
		b.workedAt.Store(now)
	}
	var writes, syncs time.Duration
	switch {
	case starved:
		writes, syncs = starvedWriteEvery, starvedSyncEvery
	case busy:
		writes = writeEvery // Its commits go one at a time, so they gather for as long as the disk takes.
	}
	b.links.Gather(writes)
	b.disk.Gather(syncs)
	heap.Working(rate)
	heap.Busy(busy)
	if !ready {
		b.unreadyAt = now
	}
	heap.InService(now-b.unreadyAt > int64(rateLags))
	heap.Starved(starved || !ready) // A start is short of CPU before it has any rate of entries.
}

// load may be called on any goroutine.
func (b *batching) load() document.Load {
	lately := int64(time.Since(b.since) - loadLasts)
	switch {
	case b.pressedAt.Load() > lately:
		return document.Busy
	case b.workedAt.Load() > lately:
		return document.Working
	}
	return document.Quiet
}

// Starved reports whether the node has lately been short of CPU. That outlasts the shortage, which may have ended only because the node is sparing itself.
func (n *Runtime) Starved() bool {
	return n.batching.starvedUntil.Load() > int64(time.Since(n.batching.since))
}

func (b *batching) stop() { b.damper.Keep(false) }

// awaitShowing has all of a busy node's feeds write at the same moments. Most of its packets are
// for watchers, and a burst of them wakes each core along the way once, not once for each.
func (b *batching) awaitShowing() {
	if b.busy.Load() {
		time.Sleep(feed.RoundEvery - time.Since(b.since)%feed.RoundEvery)
	}
}
