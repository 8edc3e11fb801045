package conformance

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/lab"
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

// The copy is asked for just as a site that missed the erasure comes back.
func TestADiskThatIsSavedAfterAnErasureHasNoneOfItsText(t *testing.T) {
	t.Parallel()
	c, v, _, n := startFallible(t, lab.Config{})
	for round := range 3 {
		doc, secret := fmt.Sprint("d", round), fmt.Sprint("the-misfiled-settlement-sum-", round)
		want(t, n, "GET /v1/docs/"+doc+"?after="+appendWords(t, n, doc, secret), "", "200")
		awaitWholeCluster(t, c)
		c.Isolate(lab.Group{n}, lab.Reset)
		if a := retryFor(v, "DELETE /v1/docs/"+doc, "", time.Minute); a.status != 204 {
			t.Fatal(a.body)
		}
		c.Heal()
		var saved answer
		for end := time.Now().Add(time.Minute); saved.status != 200 && time.Now().Before(end); time.Sleep(time.Millisecond) {
			saved = tryAsk(n, "GET /v1/admin/disk", "")
		}
		unpacker, err := zstd.NewReader(strings.NewReader(saved.body))
		must(t, err)
		rows, err := io.ReadAll(unpacker)
		unpacker.Close()
		must(t, err)
		if bytes.Contains(rows, []byte(secret)) {
			t.Fatal("the copy has the erased text")
		}
	}
}
