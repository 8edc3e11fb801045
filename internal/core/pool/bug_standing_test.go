//go:build !race

package pool

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// The date comes back before site 1's replica of shard 0 has applied the change, so its report of the day is wrong.
func TestBugADateThatComesBackJustAfterALoweringPassesIt(t *testing.T) {
	known.Bug(t, "spend-new-2", `date 3: 28 tokens are charged, want 27`)
	h := spendAnEarlyDate(t)
	h.mustPay(LimitShard, setLimit(modelLimit-loweredBy))
	h.openDay(dayOf(1, 3))
	lagging := h.account(LimitShard, 1)
	h.work(lagging)
	report, _ := lagging.Report()
	h.boards[1].Merge(report)
	h.ask(h.account(1, 1), charge(1))
	h.wantCharged(3, modelPool-loweredBy)
}
