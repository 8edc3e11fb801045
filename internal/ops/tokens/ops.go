// Package tokens reads the pool and its ledger, and keeps holds, the debts of model calls, budgets and the limit.
package tokens

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/slots"
)

// Ops carries out this package's operations at one node.
type Ops struct {
	node *node.Runtime

	ledgers ledgers
	sums    *slots.FairQueue
}

func New(n *node.Runtime) *Ops {
	o := &Ops{node: n, sums: slots.NewFairQueue(1)}
	o.ledgers.open = map[uint64]*ledger{}
	n.Attach(o)
	return o
}
