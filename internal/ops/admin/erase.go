package admin

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// Erase removes a document with its companions, or one companion alone, and ends the document's holds.
// When it returns, any site that has not heard of that says that it is stale. It takes ErasureWait longer than other calls.
func (o *Ops) Erase(ctx context.Context, doc string) error {
	shard := mesh.ShardOf(doc)
	if err := o.node.AwaitHangUp(ctx, shard); err != nil {
		return err
	}
	if _, err := methodErase.On(ctx, o.node, shard, doc); err != nil {
		return err
	}
	select {
	case <-time.After(replica.Standard.ErasureWait): // By then this site also knows of the holds that others granted meanwhile.
	case <-ctx.Done():
		return ctx.Err()
	}
	_, err := methodReleaseAll.On(ctx, o.node, shard, doc)
	return err
}

func (o *Ops) eraseHere(ctx context.Context, doc string) (struct{}, error) {
	_, err := o.node.AskToReplace(ctx, mesh.ShardOf(doc), doc, &replica.Erase{Doc: doc})
	return struct{}{}, err
}

func (o *Ops) releaseAllHere(ctx context.Context, doc string) (struct{}, error) {
	return struct{}{}, o.tokens.ReleaseInShard(ctx, mesh.ShardOf(doc), func(hold pool.Hold) bool {
		heldFor, _, _ := tokens.SplitHoldKey(hold.ID)
		return heldFor == doc
	})
}

// LegalHoldChange is what LegalHold is to do first.
type LegalHoldChange = service.HoldChange

const (
	KeepLegalHold  = service.KeepLegalHold
	PlaceLegalHold = service.PlaceLegalHold
	LiftLegalHold  = service.LiftLegalHold
)

// LegalHoldRequest names a document, and a change to its legal hold.
type LegalHoldRequest = replica.LegalHold

func (o *Ops) onLegalHold(ctx context.Context, doc string) (bool, error) {
	return o.LegalHold(ctx, LegalHoldRequest{Doc: doc, Change: KeepLegalHold})
}

// LegalHold reports whether a document is on legal hold, after the change. Once a hold has been placed, no erasure succeeds until it is lifted.
func (o *Ops) LegalHold(ctx context.Context, request LegalHoldRequest) (bool, error) {
	if request.Change == LiftLegalHold {
		if err := o.node.AwaitHangUp(ctx, mesh.ShardOf(request.Doc)); err != nil {
			return false, err
		}
	}
	return methodLegalHold.On(ctx, o.node, mesh.ShardOf(request.Doc), request)
}

func (o *Ops) legalHoldHere(ctx context.Context, request replica.LegalHold) (bool, error) {
	if request.Change == KeepLegalHold {
		a, err := o.node.AskToChange(ctx, request.Doc, &request)
		return a.OnLegalHold, err
	}
	a, err := o.node.AskToReplace(ctx, mesh.ShardOf(request.Doc), request.Doc, &request)
	return a.OnLegalHold, err
}
