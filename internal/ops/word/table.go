package word

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/docs"
)

// What clients can ask for.
var (
	ImportOp = dispatch.Declare(dispatch.Changes, (*Ops).ImportWord).Within(importWithin)
	ExportOp = dispatch.AtHost(91, dispatch.Reads, func(q WordExport) string { return q.Doc }, (*Ops).exportHere).InOwnTime()

	PrintoutOp = dispatch.AtHost(179, dispatch.Reads, func(q docs.Choice) string { return q.Doc }, (*Ops).printoutHere).InOwnTime()

	SendOp      = dispatch.AtHost(160, dispatch.Changes, func(q Sending) string { return q.Doc }, (*Ops).sendHere).Within(importWithin).Outlasting()
	ReceiveOp   = dispatch.AtHost(161, dispatch.Changes, func(q Receiving) string { return q.Doc }, (*Ops).receiveHere).Within(importWithin).Outlasting()
	NextTurnOp  = dispatch.AtHost(162, dispatch.Reads, func(q Sending) string { return q.Doc }, (*Ops).nextFileHere).InOwnTime()
	TurnFileOp  = dispatch.AtHost(163, dispatch.Reads, func(q TurnFile) string { return q.Doc }, (*Ops).turnFileHere)
	TurnsOp     = dispatch.AtHost(164, dispatch.Reads, func(q docs.Choice) string { return q.Doc }, (*Ops).turnsHere)
	CounterOp   = dispatch.ByOneBuild(165, func(q Counter) (doc, id string) { return q.Edit.Doc, q.Edit.ID }, (*Ops).counterHere)
	RecogniseOp = dispatch.Declare(dispatch.Reads, (*Ops).recognise)
)

// What the nodes of a site ask of each other for this package.
var (
	methodImport    = node.Declare(90, (*Ops).importHere)
	methodRecognise = node.Declare(166, (*Ops).recogniseHere)
)
