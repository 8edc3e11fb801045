package history

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/document"
)

// A refill copies no index. A request can wait for some three jobs, and gets 503 if no other site has the index either.
func TestBugASiteWithoutTheIndexAnswersNothingUntilItHasAllOfIt(t *testing.T) {
	known.Bug(t, "K18", "the first query had to wait for")
	r := newRig(t, 0)
	r.setLoad(document.Busy)
	r.editSteadily(20 * r.keeper.config.Tuning.JobEdits)
	r.refill()
	if jobs := r.jobsToAnswer(); jobs > 3 {
		t.Errorf("the first query had to wait for %d jobs", jobs)
	}
}
