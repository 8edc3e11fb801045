package feed

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Each client takes a tenth of a second over its catch-up, and hears from its stream all the while that it waits.
func TestOnlyAFewLargeCatchUpsAreSentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := newHub(t)
		s.add(strings.Repeat("x", largeCatchUp))
		var mu sync.Mutex
		var clients sync.WaitGroup
		reading, most := 0, 0
		count := func(change int) {
			mu.Lock()
			defer mu.Unlock()
			reading += change
			most = max(most, reading)
		}
		for range 40 {
			w, err := hub.Watch(t.Context(), "doc", "0")
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(w.Close)
			clients.Go(func() {
				r := &reader{t: t, Watcher: w}
				for r.text == "" {
					r.next()
				}
				count(+1)
				time.Sleep(100 * time.Millisecond)
				count(-1)
				r.next()
			})
		}
		if clients.Wait(); most != catchUpsAtOnce {
			t.Errorf("%d were sent at once", most)
		}
	})
}
