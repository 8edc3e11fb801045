//go:build long

package node_test

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// A ledger takes several questions in turn, and each of them is answered in time.
func TestALedgerIsAnsweredInTimeThoughEachOfItsStepsIsSlow(t *testing.T) {
	p := startPair(t)
	far := lab.Group{p.neighbour}
	for delay := 100 * time.Millisecond; delay <= 1400*time.Millisecond; delay += 100 * time.Millisecond { // No step is a silence.
		p.Slow(far, p.Except(far), delay)
		time.Sleep(500 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	asked := time.Now()
	got := p.Once(p.neighbour, "", "GET /v1/pool/charges", "")
	if t.Logf("it got %v after %v", got, time.Since(asked)); time.Since(asked) > 5*time.Second {
		t.Fail()
	}
}
