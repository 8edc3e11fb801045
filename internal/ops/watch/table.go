package watch

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// What clients can ask for.
var (
	// The stream outlives the operation, and the request's deadline.
	WatchOp = dispatch.Declare(dispatch.Reads, (*Ops).Watch).InOwnTime()
)

// What the nodes of a site ask of each other for this package.
var (
	methodPull    = node.DeclareOneStep(4, (*Ops).pullHere).Versioned().OfFeed()
	methodNewest  = node.Declare(5, (*Ops).newestHere).OfText().OfFeed()
	methodBridge  = node.Declare(6, (*Ops).bridgeHere).Versioned().OfFeed()
	methodExcerpt = node.Declare(31, (*Ops).excerptHere).Versioned().OfFeed()
)
