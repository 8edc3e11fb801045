//go:build !race

package following

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

// record is what was acknowledged, and what each follower was told.
type record struct {
	mu   sync.Mutex
	owed map[string]int            // by kind and document: how many edits the event's version must have
	told map[string]map[string]int // by follower, and then likewise
}

func (rec *record) owe(e event, edits int) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.owed[e.String()] = edits
}

func (rec *record) tell(follower string, events []event) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	if rec.told[follower] == nil {
		rec.told[follower] = map[string]int{}
	}
	for _, e := range events {
		rec.told[follower][e.String()] = max(rec.told[follower][e.String()], editsIn(e.Version))
	}
}

func (rec *record) misses(follower string) (missed []string) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	for e, edits := range rec.owed {
		if told, isTold := rec.told[follower][e]; !isTold || told < edits {
			missed = append(missed, follower+" misses "+e)
		}
	}
	return missed
}

func (r *rig) anyNode() *lab.Node { return r.Nodes[rand.N(len(r.Nodes))] }

// anywhere sends a request to one node after another, until its outcome is known.
func (r *rig) anywhere(request, body string) labtest.Reply {
	for r.Context().Err() == nil {
		if reply := r.Once(r.anyNode(), "", request, body); reply.Status != 0 && reply.Status < 500 {
			return reply
		}
		time.Sleep(20 * time.Millisecond)
	}
	return labtest.Reply{}
}

// writeDocument changes a new document a few times and then leaves it, so that no later event can hide a miss.
func (r *rig) writeDocument(rec *record, doc string) {
	path := " /v1/docs/" + doc
	base := r.anywhere("PUT"+path, "").Version
	owed := map[event]int{{Kind: "created", Doc: doc}: 0}
	for n := range rand.N(4) {
		kinds, request, fields := []string{"changed"}, "/edits", someWords
		if n == 1 {
			kinds, request, fields = append(kinds, "comment"), "/comments", `"from":0,"to":4,"text":"Why?","mentions":["ann"]`
		}
		reply := r.anywhere("POST"+path+request, fmt.Sprintf(`{"id":"w:%d","base":%q,%s}`, n, base, fields))
		if base = reply.Version; reply.Status != http.StatusOK {
			r.Errorf("%s: %v", request, reply)
			return
		}
		for _, kind := range kinds {
			owed[event{Kind: kind, Doc: doc}] = n + 1
		}
	}
	if rand.N(40) == 0 && r.anywhere("DELETE"+path, "").Status == http.StatusNoContent {
		owed = map[event]int{{Kind: "erased", Doc: doc}: 0}
	}
	for e, edits := range owed {
		rec.owe(e, edits)
	}
}

// followUnderFaults returns what any follower missed. Each follower goes from node to node, or comes back only at the end.
func followUnderFaults(t *testing.T, config lab.Config, faults func(*rig)) (missed []string) {
	r := start(t, config)
	rec := &record{owed: map[string]int{}, told: map[string]map[string]int{}}
	first := r.page(r.Nodes[0], "", "").Next
	paged, streamed := first, first
	var over atomic.Bool
	var clients sync.WaitGroup
	repeat := func(do func(n int)) {
		clients.Go(func() {
			for n := 0; !over.Load() && t.Context().Err() == nil; n++ {
				do(n)
				time.Sleep(30 * time.Millisecond)
			}
		})
	}
	for writer := range 6 {
		repeat(func(n int) { r.writeDocument(rec, fmt.Sprintf("m%d.doc-%d", writer, n)) })
	}
	repeat(func(int) {
		var p page
		if reply := r.Once(r.anyNode(), "", fmt.Sprintf("GET /v1/events?limit=%d&after=%s", 1+rand.N(50), paged), ""); reply.Status == http.StatusOK && json.Unmarshal([]byte(reply.Body), &p) == nil {
			rec.tell("pages", p.Events)
			paged = p.Next
		} else if reply.Status/100 == 4 {
			t.Errorf("a page: %v", reply)
		}
	})
	repeat(func(int) {
		if s := r.follow(r.anyNode(), "", "", streamed); s != nil {
			select {
			case <-s.ended:
			case <-time.After(rand.N(3 * time.Second)):
			}
			s.close()
			events, lastID := s.told()
			rec.tell("streams", events)
			streamed = lastID
		}
	})
	staying := r.follow(r.Nodes[0], "", "", first) // No fault ends this node.
	faults(r)
	over.Store(true)
	clients.Wait()

	rec.tell("pages", r.drain(r.anyNode(), "", &paged, ""))
	rec.tell("streams", r.drain(r.anyNode(), "", &streamed, ""))
	for _, n := range r.Nodes[:3] {
		rec.tell("away, back at "+n.Name, r.drain(n, "", new(first), "limit=1000"))
	}
	events, stayingAt := staying.told()
	rec.tell("staying", append(events, r.drain(r.Nodes[0], "", &stayingAt, "")...))
	for follower := range rec.told {
		missed = append(missed, rec.misses(follower)...)
	}
	t.Logf("%d events were owed to each of %d followers", len(rec.owed), len(rec.told))
	if len(rec.owed) < 50 {
		t.Error("too little was acknowledged to tell")
	}
	slices.Sort(missed)
	return missed
}

// refill empties a site's disks.
func refill(r *rig) {
	site := r.Site(lab.Northmoor)
	site.Kill()
	time.Sleep(2 * time.Second)
	r.bringBack(site, site.Wipe())
}

func TestNoFollowerMissesAChangeUnderKillsCutsHandoffsAndRefills(t *testing.T) {
	t.Parallel()
	missed := followUnderFaults(t, lab.Config{Nodes: 2, DirectInSite: true}, func(r *rig) {
		time.Sleep(time.Second)
		r.Isolate(r.Site(lab.Varnholm), lab.Silent)
		time.Sleep(3 * time.Second)
		r.Heal()
		r.Nodes[1].Kill()
		time.Sleep(3 * time.Second)
		r.bringBack(r.Nodes[1:2])
		for _, drain := range []bool{true, false} {
			r.ok(r.Nodes[3], "", "POST /v1/admin/drain", fmt.Sprintf(`{"drain":%v}`, drain))
			time.Sleep(3 * time.Second)
		}
		refill(r)
		time.Sleep(2 * time.Second)
	})
	if len(missed) > 0 {
		t.Errorf("%d events were missed: %q", len(missed), missed[:min(len(missed), 20)])
	}
}
