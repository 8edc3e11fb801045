//go:build !race

package pool

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const loweredBy = 9

// spendAnEarlyDate spends date 3 up to what the limit will be lowered to, leaves the rest in shard 1, and goes back to date 1.
func spendAnEarlyDate(t *testing.T) *hostile {
	h := newRestoring(t)
	h.openDay(3)
	h.mustPay(LimitShard, charge(modelPool-loweredBy))
	h.mustPay(1, Request{Kind: Reserve, Hold: "h", Tokens: loweredBy, TTL: time.Minute})
	h.mustPay(1, Request{Kind: Release, Hold: "h"})
	h.beginView(1, mesh.Everyone)
	h.openDay(dayOf(1, 1))
	h.settle()
	return h
}

// Site 1's node hears nothing of shard 0 from before the limit is lowered until after the date has come back.
func TestALoweredLimitBindsWhereItsReportIsLate(t *testing.T) {
	h := spendAnEarlyDate(t)
	old := h.boards[1].Reports()
	h.mustPay(LimitShard, setLimit(modelLimit-loweredBy))
	h.settle()

	heard := h.boards[1].Reports()
	h.boards[1] = NewBoard(1, modelLimit)
	for _, r := range old {
		h.boards[1].Merge(r)
	}
	for _, r := range heard {
		if r.From.Shard != LimitShard {
			h.boards[1].Merge(r)
		}
	}
	h.openDay(dayOf(1, 3))
	h.ask(h.account(1, 1), charge(1))
	h.settle()
	h.spendQuotas()
	h.wantCharged(3, modelPool-loweredBy)
	h.openDay(dayOf(1, 4))
	h.mustPay(1, charge(modelPool-loweredBy))
}
