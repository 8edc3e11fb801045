package feed

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func lentReader(t *testing.T, hub *Hub) *reader {
	r := watch(t, hub)
	r.next()
	return r
}

func TestLentWatchersGetEveryChangeAndStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hub := newHub(t)
		ctx, end := context.WithCancel(t.Context())
		var crowd sync.WaitGroup
		for range 3 * cohortSize {
			r := lentReader(t, hub)
			crowd.Go(func() {
				r.Lend(ctx, func(chunks []Chunk) bool { r.apply(chunks); return true })
				if age := time.Since(r.statusAt); ctx.Err() == nil || len(r.text) != 500 || age > time.Second || r.stale {
					t.Errorf("a loan ended with %d characters and a status %v old", len(r.text), age)
				}
			})
		}
		for range 500 {
			s.add("x")
			time.Sleep(7 * time.Millisecond)
		}
		time.Sleep(50 * time.Millisecond)
		end()
		crowd.Wait()
	})
}

func TestLoanEndsWithoutLosingThePlace(t *testing.T) {
	for name, size := range map[string]int{"the watcher is full": 1, "the change is large": 2 * maxOffer} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, hub := newHub(t)
				r := lentReader(t, hub)
				time.AfterFunc(time.Second, func() { s.add(strings.Repeat("x", size)) })
				r.Lend(t.Context(), func(chunks []Chunk) bool { r.apply(chunks); return r.text == "" })
				if len(r.text) > maxOffer {
					t.Error("a round wrote a large change")
				}
				for s.add("y"); len(r.text) != size+1; {
					r.next()
				}
			})
		})
	}
}
