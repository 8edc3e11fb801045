package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/liveness"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// A node does not tell a host that is late of its read times. So a host that finds that it has stalled for so long
// answers no read until it has asked its neighbours for them.

const (
	// awakeEvery is how often a node with neighbours notes that it runs.
	awakeEvery = directory.LateAfter / 4
	// mayBeLateAfter is a little less than it takes to be late.
	mayBeLateAfter = directory.LateAfter - awakeEvery
)

// readSince asks for the shards on which a node has lately set a read time.
type readSince struct {
	Asker string
	Ago   time.Duration
}

func (n *Runtime) mayHaveMissedReadTimes(now mesh.Instant) bool {
	at := mesh.Instant(n.awakeAt.Load())
	return at != 0 && now.Sub(at) > mayBeLateAfter
}

// awaitMissedReadTimes waits for those that were set before now.
func (n *Runtime) awaitMissedReadTimes() {
	for now := n.clock.Now(); n.mayHaveMissedReadTimes(now) && n.life.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
}

func (n *Runtime) keepFetchingMissedReadTimes(ctx context.Context) {
	isNeighbour := func(c *directory.Peer) bool { return c.Site == n.site }
	every(ctx, awakeEvery, func() {
		if !slices.ContainsFunc(n.directory.Peers(), isNeighbour) {
			return
		}
		since, now := mesh.Instant(n.awakeAt.Load()), n.clock.Now()
		if n.mayHaveMissedReadTimes(now) {
			var asking sync.WaitGroup
			for _, c := range n.directory.Peers() {
				if isNeighbour(c) && !c.Ended() && !c.Down(since) {
					asking.Go(func() { n.fetchReadTimes(ctx, c, since) })
				}
			}
			asking.Wait()
		}
		n.awakeAt.Store(int64(now))
	})
}

// fetchReadTimes gives up on a neighbour that stays silent, since a host that is cut off must still serve reads.
func (n *Runtime) fetchReadTimes(ctx context.Context, from *directory.Peer, since mesh.Instant) {
	ctx, cancel := context.WithTimeout(ctx, liveness.SlowAfter)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(wayCheck) {
		shards, err := methodReadSince.At(ctx, n, from, readSince{n.config.Self.Name, n.clock.Now().Sub(since) + directory.LateAfter})
		for shard := range shards.Each() {
			n.readTimes[shard].raiseAll(n.clock.Now())
		}
		if err == nil || IsUnknownCall(err) {
			return
		}
	}
}

// readSinceHere first waits until the asker is no longer late, since it is told of every read time from then on.
func (n *Runtime) readSinceHere(ctx context.Context, q readSince) (shards placement.Set, _ error) {
	since, asker := n.clock.Now().Add(-q.Ago), n.directory.Neighbour(q.Asker)
	ctx, cancel := context.WithTimeout(ctx, directory.LateAfter)
	defer cancel()
	for asker != nil && asker.Late() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	for shard := range placement.All.Each() {
		if at := n.readTimes[shard].latest.read(); at != 0 && at >= since {
			shards = shards.With(shard)
		}
	}
	return shards, nil
}
