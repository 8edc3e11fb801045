package conformance

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/check/lab"
)

// A site that is coming back, and has yet to hear of a suggestion at all, takes its retry for a first attempt.
func TestBugRetryAtASiteThatMissedAnAcceptedSuggestionIsPending(t *testing.T) {
	t.Parallel()
	known.RacyBug(t, "check-2", "the site that missed the acceptance answers")
	c, v, _, n := replStart(t, lab.Config{Delays: &lab.Standard})
	base := knownWrite(t, v, "Pay within 30 days.")
	for round := range 4 {
		id := fmt.Sprint("bot:", round)
		suggestion := knownProposal(id, base, "suggest", knownPatch(4*round+1, 1, "60"))
		replAwaitWhole(t, c)
		c.Isolate(lab.Group{n}, lab.Reset)
		want(t, v, edits, suggestion, "202")
		want(t, v, "POST /v1/docs/d/suggestions/"+id+"/accept", "", "200")
		c.Heal()
		var sending sync.WaitGroup
		for range 50 {
			sending.Go(func() {
				if got := ask(t, n, edits, suggestion); got.status == 202 {
					t.Errorf("the site that missed the acceptance answers %s", got.body)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if sending.Wait(); t.Failed() {
			return
		}
	}
}
