// Package sheets reads and edits a document's structure, and lists what is to be checked in it.
package sheets

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/past"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/ops/word"
)

// Ops carries out this package's operations at one node.
type Ops struct {
	node    *node.Runtime
	work    *heavy.Work
	docs    *docs.Ops
	reviews *reviews.Ops
	past    *past.Ops
	word    *word.Ops
}

func New(n *node.Runtime, work *heavy.Work, d *docs.Ops, r *reviews.Ops, p *past.Ops, w *word.Ops) *Ops {
	o := &Ops{node: n, work: work, docs: d, reviews: r, past: p, word: w}
	n.Attach(o)
	return o
}
