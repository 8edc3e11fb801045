package word

import (
	"quillmesh.dev/quillmesh/internal/node"
)

// What the nodes of a site ask of each other for this package.
var (
	methodImport        = node.Declare(90, (*Ops).importHere)
	methodExport        = node.Declare(91, (*Ops).exportHere)
	methodStructure     = node.Declare(92, (*Ops).structureHere)
	methodEditStructure = node.Declare(93, (*Ops).editStructureHere)
)
