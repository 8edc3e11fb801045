package follow

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// What clients can ask for.
var (
	PageOp   = dispatch.Declare(dispatch.Reads, (*Ops).page)
	StreamOp = dispatch.Declare(dispatch.Reads, (*Ops).stream)
	// AnnounceOp gives a document the event changed, for a change that no shard keeps, such as a refiling. It may be repeated.
	AnnounceOp = dispatch.AtHost(211, dispatch.Changes, func(doc string) string { return doc }, dispatch.NoAnswer((*Ops).announceHere))
)

// What the nodes of a site ask of each other for this package.
var methodChanges = node.Declare(210, (*Ops).changesHere).Versioned()
