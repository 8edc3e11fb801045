package node

import (
	"context"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/rpc"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Each site that gets a copy of a request logs it, and the merge takes those copies to have the same patches.
// Where the host works the patches out, two builds may differ. So of all the builds in one view, only the first by name does that.
// A later view has either kept an earlier one's copy, and so knows the retry, or has cut it.

// ByOneBuild is for a method whose host works out an edit's patches. Call it as the method is declared.
func (m Method[Q, A]) ByOneBuild(editOf func(Q) (doc, id string)) Method[Q, A] {
	here := m
	m.run = func(n *Runtime, ctx context.Context, question Q) (A, error) {
		doc, id := editOf(question)
		o := here.atFirstBuild(ctx, n, doc, id, question)
		return o.answer, o.err
	}
	methods[m.number].serve = m.serve
	return m
}

// atFirstBuild goes on if that build's node stops, as each does in an upgrade. That node may have applied the edit, and its answer been lost.
// The next answer is then a duplicate to the client only if this site knew the ID before, as it would be had the edit been logged here.
func (m Method[Q, A]) atFirstBuild(ctx context.Context, n *Runtime, doc, id string, question Q) (o outcome[A]) {
	m.unanswered = new(unanswered)
	shard, isSettled := mesh.ShardOf(doc), false
	knewID := sync.OnceValues(func() (loop.Answer, error) { return n.Ask(ctx, shard, &service.KnowsID{Doc: doc, ID: id}) })
	for due := time.Now().Add(rpc.Within); !isSettled && Ended(ctx) == nil && time.Now().Before(due); {
		first, absent, known := n.firstBuild(shard)
		if isSettled = known && first == nil; isSettled {
			o.answer, o.err = m.run(n, context.WithValue(ctx, absentKey{}, absent), question)
			break
		}
		_, _ = knewID()
		o.answer, o.err = m.passUnderLease(ctx, n, first, about(shard, doc), question)
		if isSettled = !Left(o.err) && !Interrupted(o.err) && !problem.Has(o.err, problem.Recovering); !isSettled {
			o.twice = o.twice || !Left(o.err)
			n.dropSilentFrom(shard)
			time.Sleep(wayCheck)
		}
	}
	switch {
	case o.twice && o.err != nil:
		o.err = rpc.ErrUnreachable // No refusal can promise that nothing was done.
	case !isSettled:
		o.err = ErrNotHosted
	case o.twice && !o.isUnspoilt():
		if before, err := knewID(); err != nil {
			o.err = rpc.ErrUnreachable
		} else if !before.Duplicate {
			o.err = n.AfterInterruption(&o.answer, nil)
		}
	}
	return m.conclude(ctx, o)
}

// firstBuild gives the host of the member with the first build, or nil if that is this node's. Absent is the other sites whose builds may come before ours.
func (n *Runtime) firstBuild(shard mesh.Shard) (first *directory.Peer, absent mesh.SiteSet, known bool) {
	members, least := n.directory.OwnStatus(shard).Members, n.config.Build
	for site := range mesh.Everyone.Without(n.site).All() {
		host, build := n.HostAt(site, shard), ""
		if host != nil {
			build = host.News().Build
		} else if build = n.firstBuildAt(site); build < n.config.Build && members.Has(site) {
			return nil, 0, false
		}
		if build < n.config.Build {
			absent = absent.With(site)
		}
		if build < least && members.Has(site) {
			first, least = host, build
		}
	}
	return first, absent, true
}

// firstBuildAt is for a site whose shard is between hosts. It is "" if no node there has been heard.
func (n *Runtime) firstBuildAt(site mesh.Site) (first string) {
	for _, c := range n.directory.Peers() {
		if build := c.News().Build; c.Site == site && build != "" && (first == "" || build < first) {
			first = build
		}
	}
	return first
}

type absentKey struct{}

// AbsentBuilds gives the sites that must still be out of the view when the edit of a ByOneBuild method is logged.
func AbsentBuilds(ctx context.Context) mesh.SiteSet {
	absent, _ := ctx.Value(absentKey{}).(mesh.SiteSet)
	return absent
}
