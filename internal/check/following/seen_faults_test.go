//go:build !race

package following

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// Each reader edits its own document, and marks the newest version or an earlier one. Every request is repeated at any node until it is answered.
func TestNoPlaceGoesBackUnderKillsCutsAndRefills(t *testing.T) {
	t.Parallel()
	r := start(t, lab.Config{})
	var over atomic.Bool
	var readers sync.WaitGroup
	var places [6]string
	for i := range places {
		readers.Go(func() {
			path := fmt.Sprint(" /v1/docs/lease-", i)
			versions := []string{r.anywhere("PUT"+path, "").Version}
			for n, furthest := 1, 0; !over.Load() && !t.Failed(); n++ {
				edit := r.anywhere("POST"+path+"/edits", fmt.Sprintf(`{"id":"w:%d","base":%q,%s}`, n, versions[n-1], someWords))
				versions = append(versions, edit.Version)
				marked := max(n-rand.N(4), 0)
				furthest = max(furthest, marked)
				places[i] = versions[furthest]
				put := r.anywhere("PUT"+path+"/seen?author=ann", fmt.Sprintf(`{"version":%q}`, versions[marked]))
				// A site that is behind may answer with less than the reader has marked at another.
				if put.Status != http.StatusOK || !slices.Contains(versions[marked:furthest+1], put.Version) {
					t.Errorf("marking %d edits gets %v", marked, put)
				}
				if got := r.anywhere("GET"+path+"/seen?author=ann&fresh=true", ""); got.Status != http.StatusOK || got.Version != places[i] {
					t.Errorf("the place should be %s, and is %v", places[i], got)
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	time.Sleep(time.Second)
	r.Isolate(r.Site(lab.Varnholm), lab.Silent)
	time.Sleep(2 * time.Second)
	r.Heal()
	time.Sleep(time.Second)
	r.Nodes[1].Kill()
	time.Sleep(time.Second)
	r.bringBack(r.Nodes[1:2])
	refill(r)
	time.Sleep(time.Second)
	over.Store(true)
	readers.Wait()

	for i, place := range places {
		for _, n := range r.Nodes {
			if got := r.ok(n, "", fmt.Sprintf("GET /v1/docs/lease-%d/seen?author=ann&fresh=true", i), "").Version; got != place || editsIn(place) == 0 {
				t.Errorf("%s has the place %s, and should have %s", n, got, place)
			}
		}
	}
}
