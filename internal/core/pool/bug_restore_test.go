//go:build !race

package pool

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// As in TestADateThatWasOpenedEarlyIsCheckedAfterARestore, but the taker has forgotten that day's transfers.
func TestBugADateThatWasOpenedLongBeforeARestoreIsOverspent(t *testing.T) {
	known.Bug(t, "spend-new-1", `date 30: \d+ tokens are charged, of 36`)
	h := newRestoring(t)
	h.saveOrRestore(1)
	h.openDay(30)
	h.mustPay(2, charge(modelPool-2))
	for date := range Date(keptEndedDays + 1) {
		h.openDay(dayOf(1, 2+date))
		h.mustPay(2, charge(modelPool/2))
	}
	h.saveOrRestore(1)
	h.settle()
	h.openDay(dayOf(1, 30))
	h.settle()
	h.spendQuotas()
	h.wantCharged(30, modelPool)
}
