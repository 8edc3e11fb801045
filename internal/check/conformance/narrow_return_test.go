//go:build long

package conformance

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Every answer is late on such a line, and none may be sent again for that.
// The words compress to half, so the site lacks as much whether it fetches the log, or the texts and their history.
func TestAWipedSiteOnAVeryNarrowLineIsSentOneCopy(t *testing.T) {
	const writers, edits, editBytes = 40, 30, 10_000
	const written = writers * edits * editBytes
	const delay = 30 * time.Millisecond
	c := labtest.StartWithClient(t, lab.Config{Secure: true, Bandwidth: 2e6, Delays: new(lab.Triangle(delay, delay, delay))})
	wiped, others := c.Nodes[:1], c.Nodes[1:]
	docs := []string{"/v1/docs/lease", "/v1/docs/deed"}
	var all sync.WaitGroup
	for writer := range writers {
		all.Go(func() {
			doc, noise := docs[writer%len(docs)], make([]byte, editBytes/2)
			base := c.Do(wiped[0], c.Admin, "PUT "+doc, "").Version
			for n := range edits {
				rand.Read(noise)
				edit := fmt.Sprintf(`{"id":"root:%d","base":%q,"patches":[{"at":0,"insert":%q}]}`, writer*edits+n, base, hex.EncodeToString(noise))
				base = c.Do(wiped[0], c.Admin, "POST "+doc+"/edits", edit).Version
			}
		})
	}
	all.Wait()

	for _, resets := range []int{0, 3} {
		if err := wiped.Wipe(); err != nil {
			t.Fatal(err)
		}
		began, before := time.Now(), c.Carried(others, wiped)
		sent := func() int { return int(c.Carried(others, wiped) - before) }
		if err := wiped.Start(); err != nil {
			t.Fatal(err)
		}
		for n := range resets {
			c.Eventually("some more has been sent", func() bool { return sent() > (n+1)*written/6 })
			c.Isolate(wiped, lab.Reset)
			c.Heal()
		}
		c.Eventually("the wiped site holds a full copy", func() bool { return isRefilled(c, wiped[0]) })
		if t.Logf("with %d resets, %d bytes were sent for %d, in %v", resets, sent(), written, time.Since(began)); sent() > written*13/10 {
			t.Fail()
		}
		for _, doc := range docs {
			here := c.Want(http.StatusOK, c.Do(wiped[0], c.Admin, "GET "+doc+"?local=true", ""))
			if there := c.Do(others[0], c.Admin, "GET "+doc, ""); here.Text != there.Text || len(here.Text) != written/len(docs) {
				t.Errorf("%s has %d bytes here, and %d at another site", doc, len(here.Text), len(there.Text))
			}
		}
	}
}
