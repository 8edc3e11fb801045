package dedup

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/job/jobtest"
	"quillmesh.dev/quillmesh/internal/core/pool"
)

// The report has four seconds, however many documents and agents a day has. It takes millions to pass that, so this counts what it must read.
func TestBugADaysSpendIsAddedUpFromEverySpendersSum(t *testing.T) {
	known.Bug(t, "K45", "the day's total is read from [0-9]+ sums")
	const documents, agents = 30, 20
	s := newSite(t, new(jobtest.Queue))
	for i := range documents * agents {
		s.applied[0]++
		r := &Record{Key: Key{fmt.Sprint("d", i/agents), fmt.Sprint("agent-", i%agents, ":1")}, Seq: s.applied[0], Op: chargeOf(1)}
		s.recent.Add(r)
		s.recent.Apply(r)
	}
	s.settle()
	if n := checkSums(t, s.Ledger(0, pool.Totals{})); n > documents+agents {
		t.Errorf("the day's total is read from %d sums", n)
	}
}
