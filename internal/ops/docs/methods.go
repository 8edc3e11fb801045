package docs

import (
	"quillmesh.dev/quillmesh/internal/node"
)

// What the nodes of a site ask of each other for this package.
var (
	methodCreate    = node.Declare(1, (*Ops).createHere)
	methodEdit      = node.Declare(2, (*Ops).EditHere)
	methodRead      = node.Declare(3, (*Ops).ReadHere)
	methodList      = node.Declare(7, (*Ops).listHere)
	methodSummaries = node.Declare(120, (*Ops).summariesHere)
	methodSetTitle  = node.Declare(121, (*Ops).setTitleHere)
	methodChanges   = node.Declare(14, (*Ops).changesHere)
	methodCatchUp   = node.Declare(16, (*Ops).catchUpHere)
	methodInspect   = node.Declare(40, (*Ops).inspectHere)
	methodEdits     = node.Declare(30, (*Ops).editsHere)
)
