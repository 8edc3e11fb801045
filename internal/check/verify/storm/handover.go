package storm

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// handover drains a node, and takes another site away just as shards change nodes: on their way out, or on their way back.
func (m *Maker) handover() []*fault {
	sites := m.sites()
	site, other := m.Cluster.Site(sites[0]), m.Cluster.Site(sites[1])
	i := m.random.IntN(len(site))
	drain, neighbour := m.drain(site[i:i+1]), site[(i+1)%len(site)]
	drain.Kind = "drain"

	how := m.random.IntN(3)
	loss := []*fault{m.kill(other), m.pause(other), m.isolate(sites[1])}[how]
	// It outlasts the judge's grace after the drained node's restart, so that a stall can be seen.
	loss.Kind, loss.lasts = []string{"kill", "pause", "isolate"}[how], 7*time.Second+m.upTo(m.Longest)
	if m.random.IntN(2) == 0 {
		loss.after = drain.lasts
	} else {
		drain.lasts += loss.lasts
	}
	// Shards move in batches about a second apart, so the longer delay meets the start of the next.
	delay := m.upTo([]time.Duration{100 * time.Millisecond, 1200 * time.Millisecond}[m.random.IntN(2)])
	loss.cue = func(ctx context.Context) { m.awaitMove(ctx, neighbour); sleep(ctx, delay) }
	return []*fault{drain, loss}
}

// awaitMove returns when a node names another owner for some shard, or after 10 s.
func (m *Maker) awaitMove(ctx context.Context, n *lab.Node) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for before := m.Owners(ctx, n); sleep(ctx, 10*time.Millisecond) && m.Owners(ctx, n) == before; {
	}
}
