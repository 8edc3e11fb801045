package sim

import (
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// slowQuickJobs makes a quick job wait as long as any other. The scenarios and the liveness check otherwise give it no time.
const slowQuickJobs = 100 * time.Millisecond

func TestHealthySitesStayFreshThoughQuickJobsAreSlow(t *testing.T) {
	t.Parallel()
	eachSeed(t, *seeds, func(seed uint64, trace io.Writer) error {
		w := beginLiveness(seed, trace)
		w.setup.QuickJobs = slowQuickJobs
		return w.troubleRepeatedly(seed)
	})
}

// Answers then come at other times than a script says, so only the oracle judges it.
func TestScenariosBreakNoPromiseThoughQuickJobsAreSlow(t *testing.T) {
	datadriven.Walk(t, scenarios, func(t *testing.T, path string) {
		s := newScenario()
		s.quickJobs = slowQuickJobs
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.play(t, d)
			return d.Expected
		})
	})
}
