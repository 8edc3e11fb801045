// Package word imports and exports Word files, and keeps the turns of a negotiation.
package word

import (
	lru "github.com/hashicorp/golang-lru"
	"golang.org/x/sync/singleflight"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/past"
)

// Ops carries out this package's operations at one node.
type Ops struct {
	node *node.Runtime
	work *heavy.Work
	docs *docs.Ops
	past *past.Ops

	stepping singleflight.Group
	numbers  *lru.Cache // see computedNumbers
}

func New(n *node.Runtime, work *heavy.Work, d *docs.Ops, p *past.Ops) *Ops {
	o := &Ops{node: n, work: work, docs: d, past: p}
	o.numbers, _ = lru.New(rememberedFiles) // It fails only for a size of 0.
	n.Attach(o)
	return o
}
