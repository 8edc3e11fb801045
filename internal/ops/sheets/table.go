package sheets

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// What clients can ask for.
var (
	ViewOp    = dispatch.AtHost(92, dispatch.Reads, docOf, (*Ops).viewHere)
	StylesOp  = dispatch.AtHost(150, dispatch.Reads, docOf, (*Ops).stylesHere)
	SliceOp   = dispatch.AtHost(151, dispatch.Reads, docOf, (*Ops).sliceHere)
	ToCheckOp = dispatch.AtHost(152, dispatch.Reads, docOf, (*Ops).toCheckHere)
	ClauseOp  = dispatch.AtHost(153, dispatch.Reads, func(q ClauseQuery) string { return q.Doc }, (*Ops).clauseHere)
	EditOp    = dispatch.Declare(dispatch.Changes, (*Ops).Edit)
)

// What the nodes of a site ask of each other for this package.
var methodEdit = node.Declare(93, (*Ops).editHere).ByOneBuild(func(q Edit) (doc, id string) { return q.Terms.Doc, q.Terms.ID })
