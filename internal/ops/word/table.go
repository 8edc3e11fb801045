package word

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// What clients can ask for.
var (
	ImportOp = dispatch.Declare(dispatch.Changes, (*Ops).ImportWord).Within(importWithin)
	ExportOp = dispatch.AtHost(91, dispatch.Reads, func(q WordExport) string { return q.Doc }, (*Ops).exportHere).InOwnTime()
)

// What the nodes of a site ask of each other for this package.
var (
	methodImport = node.Declare(90, (*Ops).importHere)
)
