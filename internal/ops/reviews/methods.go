package reviews

import (
	"quillmesh.dev/quillmesh/internal/node"
)

// What the nodes of a site ask of each other for this package.
var (
	methodPropose     = node.Declare(70, (*Ops).proposeHere)
	methodDecide      = node.Declare(71, (*Ops).decideHere)
	methodSuggestions = node.Declare(72, (*Ops).suggestionsHere)
	methodComment     = node.Declare(73, (*Ops).commentHere)
	methodResolve     = node.Declare(74, (*Ops).resolveHere)
	methodComments    = node.Declare(75, (*Ops).commentsHere)
	methodConflicts   = node.Declare(79, (*Ops).conflictsHere)
)
