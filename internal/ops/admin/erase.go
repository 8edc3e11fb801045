package admin

import (
	"context"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Erasure names a document, and a version of its legal hold.
type Erasure = replica.Erase

// Erase removes a document with its companions, or one companion alone, and ends the document's holds.
// When it returns, any site that has not heard of that says that it is stale. It takes ErasureWait longer than other calls.
func (o *Ops) Erase(ctx context.Context, erasure Erasure) error {
	doc, fence := erasure.Doc, erasure.Fence
	if len(fence.IfMatch) == 0 {
		owner, _, _ := strings.Cut(doc, mesh.VersionSeparator)
		// A document that is not found may be one that an earlier attempt has erased.
		if err := o.implyVersion(ctx, &fence, owner, setting.LegalHold); err != nil && !problem.Has(err, problem.NoSuchDocument) {
			return err
		}
	}
	if _, err := methodErase.On(ctx, o.node, doc, Erasure{Doc: doc, Fence: fence}); problem.Has(err, problem.Changed) && fence.Implied {
		return errOvertaken
	} else if err != nil {
		return err
	}
	select {
	case <-time.After(replica.Standard.ErasureWait): // By then this site also knows of the holds that others granted meanwhile.
	case <-ctx.Done():
		return ctx.Err()
	}
	_, err := methodReleaseAll.On(ctx, o.node, doc, doc)
	return err
}

func (o *Ops) eraseHere(ctx context.Context, erase Erasure) (struct{}, error) {
	_, err := o.node.Ask(ctx, mesh.ShardOf(erase.Doc), o.guarded(ctx, erase.Doc, erase.Fence, &erase))
	return struct{}{}, err
}

func (o *Ops) releaseAllHere(ctx context.Context, doc string) (struct{}, error) {
	return struct{}{}, o.tokens.ReleaseInShard(ctx, mesh.ShardOf(doc), func(hold pool.Hold) bool {
		heldFor, _, _ := tokens.SplitHoldKey(hold.ID)
		return heldFor == doc
	})
}
