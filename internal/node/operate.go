package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/reconciler"
	"quillmesh.dev/quillmesh/internal/problem"
)

const retireWithin = 3 * time.Second

// command is an operator's, to the nodes of one site.
type command struct {
	Override bool
	Site     mesh.Site
}

// Retire has this site and its partner retire an absent site now, so that either may restart without it.
func (n *Node) Retire(ctx context.Context, site string) error { return n.command(ctx, site, false) }

// Override is an operator's word that a site is gone for good, with whatever only it knew.
// Of this node's own site, it means the nodes that are missing: their shards move without waiting.
func (n *Node) Override(ctx context.Context, site string) error { return n.command(ctx, site, true) }

func (n *Node) command(ctx context.Context, name string, override bool) error {
	site := slices.Index(n.sites, name)
	if site < 0 {
		return problem.New(problem.BadRequest, "there is no site %q: the sites are %q", name, n.sites)
	}
	c := command{override, mesh.Site(site)}
	if c.Site == n.site && (!override || n.directory.Layout().Mine == placement.All) {
		return problem.New(problem.BadRequest, "%s is this node's own site: name the one that is away", name)
	}
	slog.Warn("an operator's command", "override", override, "about", name)
	now, results := n.clock.Now(), make(chan error)
	nodes := []*directory.Peer{nil}
	for _, mate := range n.directory.Peers() {
		if mate.Site == n.site && mate.Up(now) {
			nodes = append(nodes, mate)
		}
	}
	for _, node := range nodes {
		go func() {
			_, err := methodCommand.At(ctx, n.Runtime, node, c)
			results <- err
		}()
	}
	var failure error
	for range nodes {
		if err := <-results; err != nil {
			failure = err
		}
	}
	return failure
}

func (n *Node) commandHere(ctx context.Context, c command) (none struct{}, err error) {
	switch {
	case c.Site >= mesh.Sites:
		return none, ErrGarbled
	case c.Site == n.site:
		n.replicas.Force()
		return none, nil
	case c.Override:
		return none, n.override(c.Site)
	}
	mine := n.directory.Layout().Mine
	for shard := range mine.Each() {
		if status := n.directory.OwnStatus(shard); status.SeesWorking(c.Site) {
			return none, problem.New(problem.BadRequest, "%s is running: only a site that is away can be retired", n.sites[c.Site])
		}
	}
	n.retire(ctx, mine)
	for shard := range mine.Each() {
		if status := n.directory.OwnStatus(shard); !status.Retired || status.Members.Has(c.Site) {
			return none, problem.New(problem.CutOff, "%s is not retired: that takes the other two sites, both running. See `quillmesh status`, and try again", n.sites[c.Site])
		}
	}
	return none, nil
}

// override passes an override on to this node's replicas. It refuses one that none of them could act on, since it names the wrong site.
func (n *Node) override(gone mesh.Site) error {
	mine, third := n.directory.Layout().Mine, mesh.Third(n.site, gone)
	wrongSite := mine != 0
	for shard := range mine.Each() {
		wrongSite = wrongSite && n.directory.OwnStatus(shard).Hears.Without(n.site) == mesh.SiteSetOf(gone)
	}
	if wrongSite {
		return problem.New(problem.BadRequest, "%s is running, and it is %s that does not answer, whose disk may hold acknowledged edits: "+
			"start it or mend its links, and name it only if it is gone for good", n.sites[gone], n.sites[third])
	}
	// The shards would go on with one side's text, and the walls and shares might be the other's.
	if rivals := n.policy.Rivals(); rivals != 0 && n.Secure() {
		return problem.New(problem.BadRequest, "the disks of %s and %s are from either side of a restore, so their walls "+
			"and shares differ, and only you know which to keep: start every node whose disk is to be given up on an "+
			"empty one, and then override again", n.Site(), n.sites[rivals.First()])
	}
	for shard := range placement.All.Each() {
		if h := n.replicas.Current(shard); h != nil {
			h.Do(func(r *replica.Replica) { r.Override(gone) })
		}
	}
	return nil
}

// retireAbsent retires a site that is away, as this node stops, so that it can start again without that site.
func (n *Node) retireAbsent() {
	n.callRoll()
	var short placement.Set
	for shard := range n.directory.Layout().Mine.Each() {
		if status := n.directory.OwnStatus(shard); status.Sound && (status.Hears.Len() == 1 || status.Misses.Len() == 1) && !status.Retired {
			short = short.With(shard)
		}
	}
	if short != 0 && n.life.Err() == nil {
		slog.Info("retiring the site that is away, before stopping", "shards", reconciler.Describe(short))
		n.retire(n.life, short)
	}
}

// callRoll waits until each node that shares a shard has answered a new probe, or its replicas count as silent.
func (n *Node) callRoll() {
	start, layout := n.clock.Now(), n.directory.Layout()
	n.prober.want(layout.Mine)
	for _, c := range n.directory.Peers() {
		for c.Site != n.site && layout.HostedBy(c)&layout.Mine != 0 && n.life.Err() == nil {
			if c.AskedAt() >= start || n.clock.Now().Sub(c.HeardAt()) > replica.Standard.Silence+replica.Standard.IdleTick {
				break
			}
			time.Sleep(reconciler.StepEvery / 5)
		}
	}
}

// retire waits until the replicas have retired whichever site does no work, or cannot.
func (n *Node) retire(ctx context.Context, shards placement.Set) {
	ctx, cancel := context.WithTimeout(ctx, retireWithin)
	defer cancel()
	EachHere(n.Runtime, shards, func(_ mesh.Shard, h *loop.Host) (retiring bool, err error) {
		h.Do((*replica.Replica).Retire)
		for retiring = true; retiring && err == nil; {
			time.Sleep(reconciler.StepEvery)
			retiring, err = loop.Inspect(ctx, h, func(r *replica.Replica) bool { return r.Condition().Retiring })
			if err == nil {
				err = ctx.Err()
			}
		}
		return retiring, err
	})
}

// Drain starts moving this node's shards to its neighbours, or with false lets it host again.
// It is done when Status shows the node with no shards, and the site backfilled. A restart undoes it.
func (n *Node) Drain(_ context.Context, drain bool) error {
	if drain && !n.replicas.HasWillingNeighbour() {
		return problem.New(problem.BadRequest, "no other node of %s could take this one's shards: add one first", n.Site())
	}
	changed := n.replicas.Drain(drain)
	if changed {
		slog.Warn("an operator's command", "drain", drain)
	}
	return nil
}
