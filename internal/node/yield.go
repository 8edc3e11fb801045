package node

import (
	"context"
	"log/slog"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/reconciler"
)

// No shard is handed off while a site is retired. A node that must be rid of its shards then yields: its pongs name no replica,
// so a neighbour takes over as after a crash, and it goes on running meanwhile, as one of that takeover's attesters.
// It leaves the neighbour no handoff state, which one of release 0.3 would inherit without attesters: see journal/decisions/beside-a-retired-site.md.

const (
	// yieldFor is twice what a takeover needs. The shards take no edits meanwhile.
	yieldFor = 8 * time.Second
	// yieldEvery spaces out the attempts of a node that limps.
	yieldEvery = time.Minute
)

// partnerInRetirement finds the site with which this one has retired the third, if a neighbour could take over on its word every shard that is hosted here.
func (n *Node) partnerInRetirement() (partner mesh.Site, ok bool) {
	now := n.clock.Now()
	for shard := range n.Hosted().Each() {
		own := n.directory.OwnStatus(shard)
		if !own.Retired || ok && !own.Members.Has(partner) {
			return 0, false
		}
		partner = own.Members.Without(n.site).First()
		theirs, isCurrent := n.HostAt(partner, shard).Report(shard, now)
		if ok = isCurrent && theirs.CoversFor(n.site) && !theirs.Failing; !ok {
			return 0, false
		}
	}
	return partner, ok && n.replicas.HasWillingNeighbour() && n.directory.HearsAttesters(partner, now)
}

// yieldBeforeStopping does so only if the nodes that stay would be too few. Otherwise a quick restart costs less.
func (n *Node) yieldBeforeStopping(ctx context.Context) {
	if n.Hosted() == 0 || !n.replicas.HasWillingNeighbour() {
		return
	}
	n.retireAbsent()
	if partner, ok := n.partnerInRetirement(); ok && !n.directory.OthersCanAttest(partner, n.clock.Now()) {
		n.yield(ctx)
	}
}

func (n *Node) keepYieldingIfLimping(ctx context.Context) {
	var last time.Time
	every(ctx, pulseEvery, func() {
		if !n.limping.Load() || !n.replicas.Unwilling() || time.Since(last) < yieldEvery {
			return
		}
		if _, ok := n.partnerInRetirement(); ok {
			n.yield(ctx)
			last = time.Now()
		}
	})
}

func (n *Node) yield(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, yieldFor)
	defer cancel()
	shards := n.Hosted()
	slog.Info("a site is retired, so a neighbour is left to take these shards over", "shards", reconciler.Describe(shards))
	n.yielding.Add(1)
	defer n.yielding.Add(-1)
	for ctx.Err() == nil && !n.areTakenOver(shards) {
		time.Sleep(reconciler.StepEvery)
	}
}

func (n *Node) areTakenOver(shards placement.Set) bool {
	for shard := range shards.Each() {
		if report, isCurrent := n.Neighbour(shard).Report(shard, n.clock.Now()); !isCurrent || !report.Installed {
			return false
		}
	}
	return true
}
