package past

import (
	"context"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A site that has been refilled has a document's text long before it has copied and indexed the history. One version has one history
// at every site, so meanwhile it passes the questions to a site that is ready. If there is none, they wait here.

var (
	historyIfReady = node.Declare(105, func(o *Ops, ctx context.Context, q HistoryQuery) (HistoryPage, error) { return o.history(ctx, q, true) })
	revertIfReady  = node.Declare(106, func(o *Ops, ctx context.Context, r Reversion) (Reverted, error) { return o.revert(ctx, r, true) })
)

func (o *Ops) historyHere(ctx context.Context, q HistoryQuery) (HistoryPage, error) {
	ctx, cancel := context.WithTimeout(ctx, node.ReadWithin)
	defer cancel()
	page, err := o.history(ctx, q, true)
	if err != service.ErrHistoryUnready {
		return page, err
	}
	passed := q
	passed.Fresh = true // The list must have all that this site has acknowledged.
	if page, answered, err := askOtherSites(ctx, o.node, historyIfReady, q.Doc, passed); answered {
		if err == nil {
			_, err = o.docs.ShownAfter(ctx, q.Doc, page.Version) // No later read here may be older.
		}
		return page, err
	}
	return o.history(ctx, q, false)
}

func (o *Ops) revertHere(ctx context.Context, r Reversion) (Reverted, error) {
	done, err := o.revert(ctx, r, true)
	if err != service.ErrHistoryUnready {
		return done, err
	}
	done, answered, err := askOtherSites(ctx, o.node, revertIfReady, r.Doc, r)
	if !answered {
		return o.revert(ctx, r, false)
	}
	if err == nil {
		_, err = o.docs.ShownAfter(ctx, r.Doc, done.Version) // This site must list the suggestions that it has acknowledged.
	}
	return done, err
}

// askOtherSites tries one after the other, until one has an answer, or a refusal that any site would give.
func askOtherSites[Q, A any](ctx context.Context, n *node.Runtime, m node.Method[Q, A], doc string, question Q) (answer A, answered bool, err error) {
	for site := range mesh.Everyone.Without(n.OwnSite()).All() {
		host := n.HostAt(site, mesh.ShardOf(doc))
		if host == nil {
			continue
		}
		if answer, err = m.At(ctx, n, host, question); err == nil || isFinal(err) {
			return answer, true, err
		}
	}
	return answer, false, nil
}

func isFinal(err error) bool {
	return problem.Has(err, problem.BadRequest) || problem.Has(err, problem.TooLarge) || problem.Has(err, problem.IDReused) || problem.Has(err, problem.VersionTooOld)
}
