package watch

import (
	"quillmesh.dev/quillmesh/internal/node"
)

// What the nodes of a site ask of each other for this package.
var (
	methodPull    = node.Declare(4, (*Ops).pullHere)
	methodNewest  = node.Declare(5, (*Ops).newestHere)
	methodBridge  = node.Declare(6, (*Ops).bridgeHere)
	methodExcerpt = node.Declare(31, (*Ops).excerptHere)
)
