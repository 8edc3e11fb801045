// Package admin erases documents, and keeps their legal holds.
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
