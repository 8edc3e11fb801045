package conformance

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/lab"
)

// Only an edit that races with an erasure may be charged. These are sent after its 204, to a site that missed it and is coming back.
func TestSiteThatMissedAnErasureChargesNoEditAfterIt(t *testing.T) {
	t.Parallel()
	c, v, _, n := startFallible(t, lab.Config{Delays: &lab.Standard})
	for round := range 3 {
		doc := fmt.Sprint("d", round)
		base := create(t, n, doc)
		want(t, n, "POST /v1/docs/"+doc+"/edits", edit("first", base, 1, insertX), "200")
		awaitWholeCluster(t, c)
		c.Isolate(lab.Group{n}, lab.Reset)
		want(t, v, "DELETE /v1/docs/"+doc, "", "204")
		c.Heal()
		var sending sync.WaitGroup
		for i := range 100 {
			sending.Go(func() {
				if a := ask(t, n, "POST /v1/docs/"+doc+"/edits", edit(fmt.Sprint("late:", i), base, 1, insertX)); a.status == 200 {
					t.Errorf("an edit that was sent after the erasure's 204 got %s", a.body)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		if sending.Wait(); t.Failed() {
			return
		}
	}
}
