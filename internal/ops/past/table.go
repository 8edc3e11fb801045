package past

import (
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// What clients can ask for.
var (
	// HistoryOp lists changes.
	HistoryOp = dispatch.AtHost(100, dispatch.Reads, func(q HistoryQuery) string { return q.Doc }, (*Ops).historyHere)
	// ReadPastOp gives a Text without its staleness. Only a site that is fresh can tell which version a time means.
	ReadPastOp = dispatch.AtHost(101, dispatch.Reads, func(q PastRead) string { return q.Doc }, (*Ops).readPastHere)
	// RestoreOp is like Edit.
	RestoreOp = dispatch.ByOneBuild(102, func(q Restoration) (doc, id string) { return q.Doc, q.ID }, (*Ops).restoreHere)
	// RevertOp is as durable as an edit, and like one is made once under its ID.
	RevertOp = dispatch.AtHost(103, dispatch.Changes, func(q Reversion) string { return q.Doc }, (*Ops).revertHere)
	// IsReusedOp reports whether a request's ID, which is in use, is another's. It can tell for as long as that one's base is usable.
	IsReusedOp = dispatch.AtHost(107, dispatch.Reads, func(q OldReplace) string { return q.Doc }, (*Ops).isReusedHere)
)
