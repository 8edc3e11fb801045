package api

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Node is what the API reads of a node itself. All else is an operation.
// It is an interface only so that this package's tests can run without a cluster.
type Node interface {
	Site() string
	Name() string
	Ready() bool
	KeepsUp() bool
	IsPrompt() bool
	Starved() bool
	Period() time.Duration
	StampMS() int64
	SpentToday() (day time.Time, tokens int64, known bool)
	Format() wire.Format
	Require(wire.Feature) *problem.Error
	Status(ctx context.Context) node.Status
	Owner(doc string) node.Owner

	Bodies() *memory.Pool
	Answers() *memory.Pool
	Policy() Policy
	Audit() AuditLog

	Broadcast(message []byte)
	Listen(hear func(message []byte))
}

type realNode struct{ *node.Node }

func (n realNode) Policy() Policy { return n.Node.Policy() }

func (n realNode) Audit() AuditLog { return n.Node.Audit() }
