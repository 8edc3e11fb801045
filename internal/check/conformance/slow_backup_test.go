//go:build long

package conformance

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/residue"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// "Within 5 minutes of a site's hearing of it, none of its text is left in that site's files."
// It takes over five minutes, since that is the promise.
func TestSlowBackupKeepsNoErasedText(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Config{Delays: &lab.Delays{}})
	v, k := c.Nodes[0], c.Nodes[1]
	const secret = "the-misfiled-settlement-sum"
	write := func(doc, text string) {
		want(t, v, "POST /v1/docs/"+doc+"/edits", edit("ann:1", create(t, v, doc), 0, `{"at":0,"insert":"`+text+`"}`), "200")
	}
	write("misfiled", secret)
	for i := range 40 { // 330 MB that do not pack well
		var words strings.Builder
		for words.Len() < 8<<20 {
			words.WriteString(rand.Text())
		}
		write(fmt.Sprint("matter-", i), words.String())
	}
	var disk *http.Response
	eventually(t, "a copy of the disk", func() bool {
		var err error
		disk, err = http.Get(v.URL + "/v1/admin/disk")
		must(t, err)
		return disk.StatusCode == http.StatusOK || disk.Body.Close() != nil
	})
	defer disk.Body.Close()
	_, err := io.CopyN(io.Discard, disk.Body, 100_000)
	must(t, err)
	want(t, v, "DELETE /v1/docs/misfiled", "", "204")
	for end := time.Now().Add(5*time.Minute + 10*time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if _, err := io.CopyN(io.Discard, disk.Body, 500_000); err != nil { // a link of 4 Mbit/s
			t.Logf("the copy ended %v early: %v", time.Until(end), err)
			time.Sleep(time.Until(end))
		}
	}
	for _, n := range []*lab.Node{k, v} {
		found, err := residue.Search(n.Data, secret, 1)
		must(t, err)
		if len(found) > 0 {
			t.Errorf("310 s after the erasure, %s still has the text in %v", n, found)
		}
	}
}
