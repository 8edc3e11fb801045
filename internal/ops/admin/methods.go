package admin

import (
	"quillmesh.dev/quillmesh/internal/node"
)

// What the nodes of a site ask of each other for this package.
var (
	methodErase      = node.Declare(50, (*Ops).eraseHere)
	methodLegalHold  = node.Declare(51, (*Ops).legalHoldHere)
	methodReleaseAll = node.Declare(52, (*Ops).releaseAllHere)
)
