package admin

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// What clients can ask for.
var (
	EraseOp       = dispatch.Declare(dispatch.Changes, dispatch.NoAnswer((*Ops).Erase))
	OnLegalHoldOp = dispatch.Declare(dispatch.Reads, (*Ops).onLegalHold)
	LegalHoldOp   = dispatch.Declare(dispatch.Changes, (*Ops).LegalHold)

	RevokeOp     = dispatch.Declare(dispatch.Repairs, revoke)
	ChangeRuleOp = dispatch.Declare(dispatch.Changes, dispatch.NoAnswer((*policy.List).Change))

	RetireOp   = dispatch.Declare(dispatch.Repairs, dispatch.NoAnswer((*node.Node).Retire))
	OverrideOp = dispatch.Declare(dispatch.Repairs, dispatch.NoAnswer((*node.Node).Override))
	DrainOp    = dispatch.Declare(dispatch.Repairs, dispatch.NoAnswer((*node.Node).Drain))
	CopyDiskOp = dispatch.Declare(dispatch.Reads, dispatch.NoAnswer((*node.Node).CopyDisk)).InOwnTime()
)

// What the nodes of a site ask of each other for this package.
var (
	methodErase      = node.Declare(50, (*Ops).eraseHere)
	methodLegalHold  = node.Declare(51, (*Ops).legalHoldHere)
	methodReleaseAll = node.Declare(52, (*Ops).releaseAllHere)
)
