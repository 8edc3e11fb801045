package node_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Promise 6, and a plain read's order. The host misses an edit, and another site answers in its place. Then its whole site is cut off.
func TestACutOffSiteServesWhatAnotherAnsweredForItUnlessThatIsAStepBack(t *testing.T) {
	for missed, want := range map[string]int{"none": http.StatusOK, "another document's": http.StatusOK, "its own": http.StatusServiceUnavailable} {
		t.Run(missed, func(t *testing.T) {
			var got labtest.Reply
			labtest.Stage(t, "the host is back before its neighbour takes the shard", func() bool {
				p := startPair(t)
				defer p.Nodes.Kill()
				doc, abroad := p.docs[0], p.Except(p.Site(p.host.Site))[0]
				edited := doc
				for i := 0; missed == "another document's" && (edited == doc || mesh.ShardOf(edited) != mesh.ShardOf(doc)); i++ {
					edited = fmt.Sprint("sibling-", i)
				}
				base, read := p.Do(abroad, "", "PUT /v1/docs/"+edited, "").Version, "GET /v1/docs/"+doc
				p.Isolate(lab.Group{p.host}, lab.Reset)
				if missed != "none" {
					p.Want(http.StatusOK, p.Do(abroad, "", "POST /v1/docs/"+edited+"/edits", insertion(edited, "missed:1", base, "")))
				}
				p.Want(http.StatusOK, p.Do(p.neighbour, "", read, ""))
				p.Isolate(p.Site(p.host.Site), lab.Reset)
				stillHosts := statusOf(t, p.neighbour).Shards[mesh.ShardOf(doc)].Node != p.neighbour.Name
				p.HealBetween(lab.Group{p.host}, lab.Group{p.neighbour})
				time.Sleep(3 * time.Second)
				got = p.Once(p.neighbour, "", read, "")
				return stillHosts
			})
			if got.Status != want {
				t.Errorf("a plain read at the cut-off site got %d %s", got.Status, got.Body)
			}
		})
	}
}
