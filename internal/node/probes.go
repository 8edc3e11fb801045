package node

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// urgentGap lets one probe serve many fresh reads.
const urgentGap = 2 * time.Millisecond

// prober times a directory's probes.
type prober struct {
	directory *directory.Directory
	late      func(neighbour string)
	urgent    atomic.Uint64 // the shards that want a probe now
	wake      chan struct{}
}

func newProber(d *directory.Directory, late func(neighbour string)) *prober {
	return &prober{directory: d, late: late, wake: make(chan struct{}, 1)}
}

// want asks for some shards' other replicas to be probed ahead of the next round.
func (p *prober) want(shards placement.Set) {
	p.urgent.Or(uint64(shards))
	signal(p.wake)
}

func (p *prober) run(ctx context.Context) {
	ticker := time.NewTicker(directory.ProbeEvery)
	defer ticker.Stop()
	p.directory.ProbeRound(0)
	for round := 1; ; {
		select {
		case <-ticker.C:
			p.directory.ProbeRound(round)
			p.reportLate()
			round++
		case <-p.wake:
			p.directory.ProbeFor(placement.Set(p.urgent.Swap(0)))
			time.Sleep(urgentGap)
		case <-ctx.Done():
			return
		}
	}
}

func (p *prober) reportLate() {
	for _, c := range p.directory.Peers() {
		if c.Late() {
			p.late(c.ID)
		}
	}
}

// directoryIO is a node as its directory sees it.
type directoryIO struct {
	*clock
	node *Node
}

func (d directoryIO) SendPing(to *directory.Peer, message []byte) {
	d.node.links.Send(to.ID, topicPing, message)
}

func (d directoryIO) SendPong(to *directory.Peer, message []byte) {
	d.node.links.Send(to.ID, topicPong, message)
}

func (d directoryIO) Introduce(p *directory.Peer) { d.node.links.Add(p.ID, "") }
func (d directoryIO) Lost(p *directory.Peer)      { d.node.calls.Abandon(p.ID) }
func (d directoryIO) TableChanged()               { d.node.disk.tableChanged() }

func (d directoryIO) Probed(site mesh.Site, asked mesh.Instant, statuses iter.Seq2[mesh.Shard, *replica.Status]) {
	probes := make([]loop.Probe, 0, mesh.Shards)
	for shard, status := range statuses {
		if h := d.node.replicas.Running(shard); h != nil {
			probes = append(probes, loop.Probe{Host: h, Status: status})
		}
	}
	d.node.runner.Probed(site, asked, probes)
}

func (d directoryIO) Foreign(p *directory.Peer, outvoted bool) {
	if outvoted {
		d.node.end(fmt.Errorf("the disk in %s belongs to another cluster than the other two sites' disks. It may be the only copy of that cluster's documents, "+
			"so do not delete it: find out which cluster is the right one, and move the other's disks aside", d.node.config.Dir))
	} else {
		slog.Error("a node's disk belongs to another cluster, so it is ignored", "peer", p.ID)
	}
}
