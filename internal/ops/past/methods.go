package past

import (
	"quillmesh.dev/quillmesh/internal/node"
)

// What the nodes of a site ask of each other for this package.
var (
	methodHistory  = node.Declare(100, (*Ops).historyHere)
	methodReadPast = node.Declare(101, (*Ops).readPastHere)
	methodRestore  = node.Declare(102, (*Ops).restoreHere)
	methodRevert   = node.Declare(103, (*Ops).revertHere)
	methodIsReused = node.Declare(104, (*Ops).isReusedHere)
)
