package congestion

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// Promise 2, on a line with no limit. The receiver has one core, and answers three times as late as that of TestABusyReceiverIsNotTakenForAFullLine.
func TestBugAReceiverOnOneCoreIsTakenForAFullLine(t *testing.T) {
	known.Bug(t, "reset-return-1", "the contract's copy alone took")
	for seed := range uint64(200) {
		if took := timeToSendTheContract(busyReceiver(seed, 36)); took > 3*time.Second {
			t.Errorf("seed %d: the contract's copy alone took %v", seed, took)
		}
	}
}
