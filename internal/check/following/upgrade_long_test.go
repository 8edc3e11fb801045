//go:build long && !race

package following

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// Nodes turn format 13 on one after another, so the first cursor is given while others still write without it.
func TestTheFirstCursorOfAnUpgradedClusterMissesNothing(t *testing.T) {
	t.Parallel()
	program := labtest.Binary(t)
	r := &rig{Client: labtest.StartWithClient(t, lab.Config{Binary: labtest.OfBaseFormat(t)})}
	var first atomic.Pointer[string]
	var over atomic.Bool
	var clients sync.WaitGroup
	rec := &record{owed: map[string]int{}, told: map[string]map[string]int{}}
	for writer := range 24 {
		clients.Go(func() {
			doc := fmt.Sprint("old-", writer)
			base := r.anywhere("PUT /v1/docs/"+doc, "").Version
			for n, isOwed := 1, false; !isOwed && !over.Load(); n++ {
				isOwed = first.Load() != nil
				reply := r.anywhere("POST /v1/docs/"+doc+"/comments", fmt.Sprintf(`{"id":"w:%d","base":%q,"from":0,"to":0,"text":"Why?"}`, n, base))
				if base = reply.Version; reply.Status != http.StatusOK {
					t.Errorf("a comment gets %v", reply)
					return
				} else if isOwed {
					rec.owe(event{Kind: "comment", Doc: doc}, n)
				}
			}
		})
	}
	defer clients.Wait()
	defer over.Store(true)
	for _, n := range r.Nodes {
		err := n.Stop()
		n.Binary = program
		r.bringBack(lab.Group{n}, err)
	}
	clients.Go(func() {
		for ; first.Load() == nil && !over.Load(); time.Sleep(time.Millisecond) {
			var p page
			if reply := r.Once(r.anyNode(), "", "GET /v1/events", ""); reply.Status == http.StatusOK && json.Unmarshal([]byte(reply.Body), &p) == nil {
				first.Store(&p.Next)
			}
		}
	})
	r.Eventually("the upgrade is finished", func() bool {
		return exec.CommandContext(t.Context(), program, "finish-upgrade", "13", "--url", r.Nodes[0].URL).Run() == nil
	})
	clients.Wait()
	r.awaitFormat()
	for _, n := range r.Nodes {
		rec.tell(n.Name, r.drain(n, "", new(*first.Load()), ""))
		if missed := rec.misses(n.Name); len(missed) > 0 || len(rec.owed) != 24 {
			t.Errorf("of %d: %q", len(rec.owed), missed)
		}
	}
}
