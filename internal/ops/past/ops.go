// Package past lists a document's history, reads its old versions, and restores or reverts.
package past

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
)

// Ops carries out this package's operations at one node.
type Ops struct {
	node    *node.Runtime
	work    *heavy.Work
	docs    *docs.Ops
	reviews *reviews.Ops

	replays replays
	plans   keptPlans
}

func New(n *node.Runtime, work *heavy.Work, d *docs.Ops, r *reviews.Ops) *Ops {
	o := &Ops{node: n, work: work, docs: d, reviews: r}
	r.EffectOfSettling, r.IsWordsOnly = o.effectOfSettling, o.isWordsOnly
	n.Attach(o)
	return o
}
