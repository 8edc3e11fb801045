package admin

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// What clients can ask for.
var (
	EraseOp         = dispatch.Declare(dispatch.Changes, dispatch.NoAnswer((*Ops).Erase))
	SettingOp       = dispatch.Declare(dispatch.Reads, (*Ops).Setting)
	ChangeSettingOp = dispatch.Declare(dispatch.Changes, (*Ops).ChangeSetting)

	RevokeOp     = dispatch.Declare(dispatch.Repairs, (*Ops).offer)
	ChangeRuleOp = dispatch.Declare(dispatch.Changes, (*Ops).offer)
	ReopenOp     = dispatch.Declare(dispatch.Changes, (*Ops).offer)

	RetireOp   = dispatch.Declare(dispatch.Repairs, dispatch.NoAnswer((*node.Node).Retire))
	OverrideOp = dispatch.Declare(dispatch.Repairs, dispatch.NoAnswer((*node.Node).Override))
	DrainOp    = dispatch.Declare(dispatch.Repairs, dispatch.NoAnswer((*node.Node).Drain))
	FormatOp   = dispatch.Declare(dispatch.Changes, dispatch.NoAnswer((*node.Node).TurnOnFormat))
	CopyDiskOp = dispatch.Declare(dispatch.Reads, dispatch.NoAnswer((*node.Node).CopyDisk)).InOwnTime()
)

// What the nodes of a site ask of each other for this package.
var (
	methodLapsed        = node.Declare(201, (*Ops).lapsedHere)
	methodDecisions     = node.Declare(202, (*Ops).decisionsHere)
	methodErase         = node.Declare(50, (*Ops).eraseHere)
	methodReleaseAll    = node.Declare(52, (*Ops).releaseAllHere)
	methodSetting       = node.Declare(58, (*Ops).settingHere)
	methodChangeSetting = node.Declare(59, (*Ops).changeSettingHere)
)
