package feed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/node/memory"
)

// promptTypist may be read by a round while its node is busy. The race detector sees to it that only one goroutine does so at a time.
type promptTypist struct {
	*typist
	busy         *atomic.Bool
	news         func()
	pulls, takes int // with events
	closed       bool
}

func (s *promptTypist) add(more string) {
	s.typist.add(more)
	s.do(func() {
		if s.news != nil {
			s.news()
		}
	})
}

func (s *promptTypist) Notify(news func()) bool {
	if news != nil && !s.busy.Load() {
		return false
	}
	s.do(func() { s.news = news })
	return true
}

func (s *promptTypist) Pull(ctx context.Context, from Position) (Update, error) {
	u, err := s.typist.Pull(ctx, from)
	s.pulls += min(len(u.Events), 1)
	return u, err
}

func (s *promptTypist) Take(from Position) (u Update, ok bool) {
	u.Head, _ = s.Newest(context.Background(), "")
	if !s.busy.Load() || u.Head.Vector[0]-from.Vector[0] > longestDirect {
		return Update{}, false
	}
	if u.AsOf = time.Now(); u.Head != from {
		u.Events, _ = s.Bridge(context.Background(), from.Version, u.Head)
		s.takes++
	}
	return u, true
}

func (s *promptTypist) Close() { s.do(func() { s.closed = true }) }

// However feeds join rounds and leave them, each client gets every change soon, and a status every second. No round outlives its feeds.
func TestFeedsInRoundsAreAsPromptAsThoseAlone(t *testing.T) {
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			var busy atomic.Bool
			sources := make([]*promptTypist, feedsInRound+20)
			for i := range sources {
				sources[i] = &promptTypist{typist: &typist{typed: make(chan struct{}, 1), beat: time.NewTicker(BeatEvery)}, busy: &busy}
			}
			hub := NewHub(t.Context(), memory.NewPool(1<<30), func(doc string) Source {
				i, _ := strconv.Atoi(doc)
				return sources[i]
			})
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			readers := map[*directReader]*promptTypist{}
			join := func(doc int) {
				w, err := hub.Watch(t.Context(), strconv.Itoa(doc), "")
				if err != nil {
					t.Fatal(err)
				}
				r := &directReader{reader: &reader{t: t, Watcher: w}, random: rand.New(rand.NewPCG(seed, 1))}
				readers[r] = sources[doc]
				running.Go(func() { defer w.Close(); r.run(ctx) })
			}
			for doc := range sources {
				join(doc)
			}

			random := rand.New(rand.NewPCG(seed, 0))
			for step := range 300 {
				busy.Store(step%100 < 90)
				if random.IntN(10) == 0 {
					join(random.IntN(3))
				}
				for range 10 {
					more := fmt.Sprint(step, ",")
					if random.IntN(300) == 0 {
						more = strings.Repeat("x", longestDirect+1)
					}
					sources[random.IntN(1+random.IntN(len(sources)))].add(more)
				}
				time.Sleep(2*RoundEvery + time.Duration(random.IntN(30))*time.Millisecond)
				synctest.Wait()
				for r, source := range readers {
					r.mu.Lock()
					if r.text != source.text || time.Since(r.statusAt) > beatBy+BeatEvery/2 {
						t.Fatalf("seed %d, step %d: a watcher has %d characters of %d, and a status that is %v old", seed, step, len(r.text), len(source.text), time.Since(r.statusAt))
					}
					r.mu.Unlock()
				}
			}

			busy.Store(true)
			time.Sleep(time.Second)
			stop()
			running.Wait()
			time.Sleep(linger + 2*time.Second)
			synctest.Wait()
			pulls, takes := 0, 0
			for i, s := range sources {
				if pulls, takes = pulls+s.pulls, takes+s.takes; !s.closed {
					t.Errorf("seed %d: feed %d has outlived its watchers", seed, i)
				}
			}
			if takes < 2*pulls || len(hub.rounds.running) > 0 {
				t.Errorf("seed %d: rounds took %d changes and feeds %d, and %d rounds are left", seed, takes, pulls, len(hub.rounds.running))
			}
		})
	}
}
