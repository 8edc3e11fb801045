package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/rpc"
)

// While a shard has no host at this site that can answer, its requests are passed to the nearest site that can. read_times.go keeps the answers in order.

type staysKey struct{}

// AtThisSite returns a context whose requests are never passed to another site. One that has come from another has it, so none can loop.
func AtThisSite(ctx context.Context) context.Context { return context.WithValue(ctx, staysKey{}, true) }

func staysAtSite(ctx context.Context) bool { return ctx.Value(staysKey{}) != nil }

// otherSites lists the sites that may answer for some shards, nearest first. There are none for a node that may lack a wall or a revocation.
func (n *Runtime) otherSites(ctx context.Context, shards placement.Set) (sites []mesh.Site) {
	var away [mesh.Sites]time.Duration
	for site := range mesh.Everyone.Without(n.site).All() {
		for shard := range shards.Each() {
			if c := n.HostAt(site, shard); n.isUp(c) {
				sites, away[site] = append(sites, site), c.RoundTrip()
				break
			}
		}
	}
	if len(sites) == 0 || staysAtSite(ctx) || n.Secure() && !n.policy.Current() && n.policy.AwaitCurrent(ctx) != nil {
		return nil
	}
	slices.SortFunc(sites, func(a, b mesh.Site) int { return cmp.Compare(away[a], away[b]) })
	return sites
}

func (n *Runtime) isUp(c *directory.Peer) bool {
	return c != nil && c.Up(n.clock.Now()) && n.links.Reachable(c.ID)
}

// passOn asks the other sites in turn, until one has not turned the question away. A read also goes on from a site that has fallen silent.
func (m Method[Q, A]) passOn(ctx context.Context, n *Runtime, shard mesh.Shard, s subject, question Q) (answer A, err error) {
	var failure error = ErrNotHosted
	for _, site := range n.otherSites(ctx, s.Shards) {
		if answer, err = m.passTo(ctx, n, n.HostAt(site, shard), s, question); m.changesNothing && err == rpc.ErrUnreachable {
			failure = err
		} else if !Left(err) {
			return answer, err
		}
	}
	return answer, failure
}

func (m Method[Q, A]) passTo(ctx context.Context, n *Runtime, c *directory.Peer, s subject, question Q) (answer A, err error) {
	if !n.isUp(c) {
		return answer, ErrNotHosted
	}
	t := terms{subject: s, versioned: m.versioned, promptly: true}
	if !m.versioned {
		t.after = n.clock.Now()
	}
	if !n.replicas.Ready() {
		n.passingEarly.Add(1)
		defer n.passingEarly.Add(-1)
	}
	var kept []string
	if !m.toKeep {
		kept = n.keptOf(ctx, s.Docs)
	}
	if kept != nil && !m.ofFeed {
		n.renewKept(kept, 0) // The first words are many, so they set out at once.
	}
	answer, reached, err := m.forward(ctx, n, c, t, question, nil)
	// A read time for a question that was lost as this site was cut off would only end its stale reads.
	if isLost(ctx, err) || Left(err) {
		return answer, err
	}
	came := n.clock.Now()
	n.passed.Add(1)
	if kept == nil && !m.toKeep {
		kept = n.keptOf(ctx, s.Docs) // The question may have left just before this node knew of the snapshot.
	}
	switch {
	case kept != nil && m.ofFeed:
		return answer, err
	case kept != nil && m.isUnheld:
		n.renewKept(kept, came)
		n.owe(s, came)
	case kept != nil && !n.awaitKept(ctx, s.Shards, kept, came):
		return *new(A), rpc.ErrUnreachable
	case !m.toKeep:
		n.owe(s, came)
	}
	n.setReadTimeAtSite(ctx, answered{s, reached, err == nil && !m.isUnheld && !m.toKeep})
	return answer, err
}

// setReadTimeAtSite does not wait for a host that is late. One that has stalled asks for the read time as it wakes: see missed_read_times.go.
func (n *Runtime) setReadTimeAtSite(ctx context.Context, a answered) {
	n.outdateEarlier(ctx, a)
	n.setReadTimeHere(a)
	ctx, cancel := context.WithTimeout(ctx, directory.LateAfter)
	defer cancel()
	atHostsOf(n, n.site, a.Shards, func(c *directory.Peer, hosted placement.Set) (struct{}, error) {
		if c == nil || c.Late() || c.Ended() {
			return struct{}{}, nil
		}
		return methodSetReadTime.At(ctx, n, c, answered{subject{hosted, a.Docs}, a.Reaches, a.Outdates})
	})
}

// IsPassedOn reports whether a request about a document is likely to go to another site.
func (n *Runtime) IsPassedOn(ctx context.Context, doc string) bool {
	shard := mesh.ShardOf(doc)
	h := n.replicas.Current(shard)
	unready := h != nil && (!h.Condition().Serving || h.Condition().LacksTexts || n.IsBypassed(shard)) || !n.isPrompt(n.Neighbour(shard))
	return (unready || n.readTimes[shard].of(doc).read() != 0) && !staysAtSite(ctx)
}

// RoomToKeep is the bytes that kept words may take together, out of the memory for answers.
func (n *Runtime) RoomToKeep() int { return n.budget.answers.Largest() / 2 }
