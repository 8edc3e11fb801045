package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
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

// passOn asks the other sites in turn, until one has not turned the question away.
func (m Method[Q, A]) passOn(ctx context.Context, n *Runtime, shard mesh.Shard, s subject, question Q) (answer A, err error) {
	for _, site := range n.otherSites(ctx, s.Shards) {
		if answer, err = m.passTo(ctx, n, n.HostAt(site, shard), s, question); !Left(err) {
			return answer, err
		}
	}
	return answer, ErrNotHosted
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
	answer, reached, err := m.forward(ctx, n, c, t, question, nil)
	// A read time for a question that was lost as this site was cut off would only end its stale reads.
	if !isLost(ctx, err) && !Left(err) {
		n.passed.Add(1)
		n.setReadTimeAtSite(ctx, answered{s, reached})
	}
	return answer, err
}

// setReadTimeAtSite does not wait for a host that is late. One that has stalled asks for the read time as it wakes: see missed_read_times.go.
func (n *Runtime) setReadTimeAtSite(ctx context.Context, a answered) {
	_, _ = n.setReadTimeHere(ctx, a)
	ctx, cancel := context.WithTimeout(ctx, directory.LateAfter)
	defer cancel()
	atHostsOf(n, n.site, a.Shards, func(c *directory.Peer, hosted placement.Set) (struct{}, error) {
		if c == nil || c.Late() || c.Ended() {
			return struct{}{}, nil
		}
		return methodSetReadTime.At(ctx, n, c, answered{subject{hosted, a.Docs}, a.Reaches})
	})
}

// IsPassedOn reports whether a request about a document is likely to go to another site.
func (n *Runtime) IsPassedOn(ctx context.Context, doc string) bool {
	shard := mesh.ShardOf(doc)
	h := n.replicas.Current(shard)
	unready := h != nil && (!h.Condition().Serving || h.Condition().LacksTexts || n.IsBypassed(shard)) || !n.isPrompt(n.Neighbour(shard))
	return (unready || n.readTimes[shard].of(doc).read() != 0) && !staysAtSite(ctx)
}

// MayBorrow reports whether a request allows another site's words in the place of this site's own copy.
func MayBorrow(ctx context.Context) bool { return !staysAtSite(ctx) }

// Lenders lists a document's hosts at the other sites that are within reach, nearest first.
func (n *Runtime) Lenders(ctx context.Context, doc string) (hosts []*directory.Peer) {
	shard := mesh.ShardOf(doc)
	for _, site := range n.otherSites(ctx, about(shard).Shards) {
		if host := n.HostAt(site, shard); host != nil {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// RoomToBorrow is the bytes that borrowed texts may take together, out of the memory for answers.
func (n *Runtime) RoomToBorrow() int { return n.budget.answers.Largest() / 2 }
