package tokens

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// What clients can ask for.
var (
	PoolOp        = dispatch.Declare(dispatch.Reads, (*Ops).Pool)
	ChargesOp     = dispatch.Declare(dispatch.Reads, dispatch.NoAnswer((*Ops).Charges)).InOwnTime()
	SpendOp       = dispatch.Declare(dispatch.Reads, (*Ops).Spend)
	MonthOp       = dispatch.Declare(dispatch.Reads, (*Ops).Month)
	CapUseOp      = dispatch.Declare(dispatch.Reads, (*Ops).CapUse)
	ChargedDaysOp = dispatch.Declare(dispatch.Reads, (*Ops).ChargedDays)

	// ReserveOp holds tokens, as durably as an edit. It counts the holder's other holds and then has its full wait, and a client that hangs up stays counted meanwhile.
	ReserveOp = dispatch.AtHost(20, dispatch.Changes, func(q Reservation) string { return q.Doc }, (*Ops).reserveHere).Outlasting()
	ReleaseOp = dispatch.Declare(dispatch.Repairs, dispatch.NoAnswer((*Ops).Release))
	HoldsOp   = dispatch.Declare(dispatch.Reads, (*Ops).Holds)
)

// What the nodes of a site ask of each other for this package.
var (
	methodPool         = node.Declare(8, (*Ops).poolHere)
	methodTotals       = node.Declare(9, (*Ops).totalsHere)
	methodLedger       = node.Declare(10, (*Ops).ledgerHere)
	methodCharges      = node.Declare(11, (*Ops).chargesHere)
	methodUsage        = node.Declare(21, (*Ops).usageHere)
	methodHolds        = node.Declare(22, (*Ops).holdsHere)
	methodCallStep     = node.Declare(60, (*Ops).callStepHere)
	methodSpend        = node.Declare(67, (*Ops).spendHere)
	methodOverruns     = node.Declare(147, (*Ops).overrunsHere)
	methodChargedDates = node.Declare(181, (*Ops).chargedDatesHere)

	methodCapUse          = node.Declare(230, (*Ops).capUseHere)
	methodClosed          = node.Declare(231, (*Ops).closedHere)
	methodDetailedCharges = node.Declare(68, (*Ops).detailedChargesHere)
)
