package admin

import (
	"context"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/node"
)

// KeepEndingErasedHolds is for those that an erasure has left, because its client or its node did not last, or a site was away.
// It acts on what it found the time before, so a model call has as long to report as the erasure itself would have given it.
func (o *Ops) KeepEndingErasedHolds() {
	var found []string
	for {
		select {
		case <-time.After(replica.Standard.ErasureWait):
		case <-o.node.Life().Done():
			return
		}
		o.endHoldsOf(found)
		found = o.erasedWithHolds()
	}
}

func (o *Ops) endHoldsOf(docs []string) {
	ctx, cancel := context.WithTimeout(o.node.Life(), node.ReadWithin)
	defer cancel()
	var ending sync.WaitGroup
	for _, doc := range docs {
		ending.Go(func() { _, _ = o.releaseAllHere(ctx, doc) }) // What fails is found again.
	}
	ending.Wait()
}

func (o *Ops) erasedWithHolds() (docs []string) {
	ctx, cancel := context.WithTimeout(o.node.Life(), node.ReadWithin)
	defer cancel()
	for shard := range o.node.Hosted().Each() {
		if len(o.node.Board().Tally.Holders(o.node.Today(), shard)) > 0 {
			answer, _ := o.node.Ask(ctx, shard, &service.ErasedWithHolds{}) // A shard that cannot answer is asked again.
			docs = append(docs, answer.Erased...)
		}
	}
	return docs
}
