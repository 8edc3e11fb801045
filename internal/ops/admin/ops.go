// Package admin is what administrators do: change settings, erase documents, shut people out, and mend the cluster.
package admin

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// Ops carries out this package's operations at one node.
type Ops struct {
	node   *node.Runtime
	tokens *tokens.Ops
}

func New(n *node.Runtime, t *tokens.Ops) *Ops {
	o := &Ops{node: n, tokens: t}
	n.Attach(o)
	return o
}
