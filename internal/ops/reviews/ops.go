// Package reviews records, lists and decides suggestions, settles conflicts, and keeps comments.
package reviews

import (
	"golang.org/x/sync/singleflight"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
)

// Ops carries out this package's operations at one node.
type Ops struct {
	node *node.Runtime
	work *heavy.Work
	docs *docs.Ops

	EffectOfSettling EffectOfSettling // is set by the part that reads old versions
	IsWordsOnly      IsWordsOnly      // likewise

	deciding        singleflight.Group
	openSuggestions openSuggestions
}

func New(n *node.Runtime, work *heavy.Work, d *docs.Ops) *Ops {
	o := &Ops{node: n, work: work, docs: d}
	n.Attach(o)
	return o
}
