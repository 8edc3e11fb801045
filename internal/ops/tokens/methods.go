package tokens

import (
	"quillmesh.dev/quillmesh/internal/node"
)

// What the nodes of a site ask of each other for this package.
var (
	methodPool      = node.Declare(8, (*Ops).poolHere)
	methodTotals    = node.Declare(9, (*Ops).totalsHere)
	methodLedger    = node.Declare(10, (*Ops).ledgerHere)
	methodCharges   = node.Declare(11, (*Ops).chargesHere)
	methodReserve   = node.Declare(20, (*Ops).reserveHere)
	methodUsage     = node.Declare(21, (*Ops).usageHere)
	methodHolds     = node.Declare(22, (*Ops).holdsHere)
	methodCallStep  = node.Declare(60, (*Ops).callStepHere)
	methodSetBudget = node.Declare(61, (*Ops).setBudgetHere)
	methodBudget    = node.Declare(62, (*Ops).budgetHere)
)
