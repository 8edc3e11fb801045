package reviews

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// What clients can ask for.
var (
	ProposeOp = dispatch.Declare(dispatch.Changes, (*Ops).Propose)
	// DecideOp asks the deciding site for a verdict, through the log, and waits for it.
	DecideOp = dispatch.AtHost(71, dispatch.Changes, func(q Decision) string { return q.Doc }, (*Ops).decideHere)
	// SuggestionsOp lists the undecided ones, in the order of the text.
	SuggestionsOp = dispatch.AtHost(72, dispatch.Reads, func(q ReviewListing) string { return q.Doc }, (*Ops).suggestionsHere)
	// ConflictsOp lists those that nobody has settled, in the order of the text. It ignores Skip: a later page has a later Range.
	ConflictsOp = dispatch.AtHost(79, dispatch.Reads, func(q ReviewListing) string { return q.Doc }, (*Ops).conflictsHere)

	// CommentOp is as durable as an edit, and like one is made once under its ID.
	CommentOp = dispatch.Declare(dispatch.Changes, (*Ops).comment)
	// AmendOp is as durable as an edit, and follows every amendment that was acknowledged anywhere before it.
	AmendOp = dispatch.AtHost(76, dispatch.Changes, func(q Amendment) string { return q.Doc }, (*Ops).amendHere)
	// ResolveOp does nothing to a comment that is already as it asks.
	ResolveOp = dispatch.Declare(dispatch.Changes, (*Ops).resolve)
	// CommentsOp lists them all, in the order of the text.
	CommentsOp = dispatch.OfMethod[*Ops](methodComments, dispatch.Reads, func(q ReviewListing) string { return q.Doc })
)

// What the nodes of a site ask of each other for this package.
var (
	methodComment  = node.Declare(73, (*Ops).commentHere)
	methodResolve  = node.Declare(74, (*Ops).resolveHere)
	methodComments = node.Declare(75, (*Ops).commentsHere)
	methodPropose  = node.Declare(70, (*Ops).ProposeHere).Versioned()
)
