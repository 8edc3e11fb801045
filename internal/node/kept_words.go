package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// A site that was cut off has a text from before its snapshot, and passes requests on until the new text has come.
// If the site is cut off again meanwhile, it must still serve reads, but its earlier text lacks what the other site has answered.
// So the shard's host keeps the document's words. The law is that words which were asked for after an answer came include that answer, by rule 1 of read_times.go.
// An answer is therefore held back until such words are here, and is dropped if the site is cut off first.

// Keeper keeps the words of the documents whose texts a snapshot has superseded.
type Keeper interface {
	// Keeps reports whether a document of this node's replica is one of those.
	Keeps(ctx context.Context, doc string) bool
	// Renew returns once the document has words that were asked for after some moment.
	Renew(doc string, after mesh.Instant) error
}

// SetKeeper may be called only while the node starts.
func (n *Runtime) SetKeeper(k Keeper) { n.keeper = k }

// OfFeed says that the method only feeds watchers. Its answers about a superseded text set no read time, so a site that only had watchers can still give its earlier text.
func (m Method[Q, A]) OfFeed() Method[Q, A] {
	m.ofFeed = true
	return m
}

// Unheld is the method, for a plain read. That waits for the kept words before it asks, since an answer that was held back would be stale.
func (m Method[Q, A]) Unheld() Method[Q, A] {
	m.isUnheld = true
	return m
}

// ToKeep puts a Keeper's question to the other sites.
func (m Method[Q, A]) ToKeep(ctx context.Context, n *Runtime, doc string, question Q) (A, error) {
	m.toKeep, m.changesNothing = true, true
	shard := mesh.ShardOf(doc)
	return m.passOn(ctx, n, shard, about(shard, doc), question)
}

// HasEarlierTexts reports whether this node hosts a document, and a snapshot may have superseded its text.
func (n *Runtime) HasEarlierTexts(doc string) bool {
	h := n.replicas.Current(mesh.ShardOf(doc))
	return h != nil && h.Condition().HasEarlierTexts
}

// MayGiveKept reports whether words that were asked for at some moment include all that has been passed on and given to clients, and are the best that this node can get.
func (n *Runtime) MayGiveKept(ctx context.Context, doc string, askedAt mesh.Instant) bool {
	n.awaitMissedReadTimes()
	return !staysAtSite(ctx) && askedAt > n.readTimes[mesh.ShardOf(doc)].of(doc).owed()
}

// IsCutOff reports whether this node reaches no other site's host of a document.
func (n *Runtime) IsCutOff(doc string) bool { return n.isCutOff(about(mesh.ShardOf(doc)).Shards) }

// keptOf lists the documents whose words this node keeps.
func (n *Runtime) keptOf(ctx context.Context, docs []string) (kept []string) {
	for _, doc := range docs {
		if n.HasEarlierTexts(doc) && n.keeper != nil && !slices.Contains(kept, doc) && n.keeper.Keeps(ctx, doc) {
			kept = append(kept, doc)
		}
	}
	return kept
}

// renewKept does not wait. The channel is closed if all the words come.
func (n *Runtime) renewKept(docs []string, after mesh.Instant) <-chan struct{} {
	renewed, failures := make(chan struct{}), make([]error, len(docs))
	go func() {
		var renewing sync.WaitGroup
		for i, doc := range docs {
			renewing.Go(func() { failures[i] = n.keeper.Renew(doc, after) })
		}
		if renewing.Wait(); !slices.ContainsFunc(failures, func(err error) bool { return err != nil }) {
			close(renewed)
		}
	}()
	return renewed
}

// keepWithin is two round trips to the farthest site and a little more, since a renewal may be under way.
const keepWithin = 600 * time.Millisecond

// awaitKept reports whether an answer that has come may be given to its client. If the words are slow, it may be as soon as another site is heard again.
func (n *Runtime) awaitKept(ctx context.Context, shards placement.Set, docs []string, came mesh.Instant) bool {
	renewed, checks := n.renewKept(docs, came), time.NewTicker(wayCheck)
	defer checks.Stop()
	for !n.hasHeardOtherSite(shards, came.Add(keepWithin)) {
		select {
		case <-renewed:
			return true
		case <-ctx.Done():
			return !n.isCutOff(shards)
		case <-checks.C:
		}
		if n.isCutOff(shards) {
			return false
		}
	}
	return true
}

func (n *Runtime) hasHeardOtherSite(shards placement.Set, after mesh.Instant) bool {
	for site := range mesh.Everyone.Without(n.site).All() {
		for shard := range shards.Each() {
			if c := n.HostAt(site, shard); c != nil && c.HeardAt() > after {
				return true
			}
		}
	}
	return false
}

// owe says that kept words must include an answer that came at some moment.
func (n *Runtime) owe(s subject, came mesh.Instant) {
	n.eachReadTime(s, func(_ mesh.Shard, _ string, m *readTime) { m.owe(came) })
}

// outdateEarlier has this node's replica give no text that lacks a client's own change, or what a search or a list has shown.
func (n *Runtime) outdateEarlier(ctx context.Context, a answered) {
	for _, doc := range a.Docs {
		if a.Outdates && n.HasEarlierTexts(doc) {
			_, _ = n.Ask(context.WithoutCancel(ctx), mesh.ShardOf(doc), &service.Superseded{Doc: doc, Outdated: true}) // It is refused if there is no such text.
		}
	}
}

// takeReadTime is for an answer that another site has given to a neighbour, which does not wait for the words.
func (n *Runtime) takeReadTime(ctx context.Context, a answered) (struct{}, error) {
	came := n.clock.Now()
	n.owe(a.subject, came)
	n.outdateEarlier(ctx, a)
	n.setReadTimeHere(a)
	if kept := n.keptOf(ctx, a.Docs); kept != nil {
		n.renewKept(kept, came)
	}
	return struct{}{}, nil
}
