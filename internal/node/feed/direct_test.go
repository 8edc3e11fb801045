package feed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// directReader is a client behind a socket that is now and then full.
type directReader struct {
	*reader
	mu             sync.Mutex
	random         *rand.Rand
	fullOneIn      int
	direct, itself int // writes
}

func (r *directReader) write(events []Chunk) (left []Chunk, keepsUp bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	full := r.fullOneIn > 0 && r.random.IntN(r.fullOneIn) == 0
	if full && r.random.IntN(2) == 0 {
		return events, false
	}
	r.apply(events)
	r.direct++
	return nil, !full
}

func (r *directReader) run(ctx context.Context) {
	r.WriteBy(r.write)
	for {
		events, err := r.Next(ctx)
		if err != nil {
			return
		}
		r.mu.Lock()
		if r.itself++; len(events) > 0 {
			r.apply(events)
		}
		stall := time.Duration(r.random.IntN(1+r.fullOneIn*400)) * time.Millisecond // at times beyond the backlog
		r.mu.Unlock()
		time.Sleep(stall)
	}
}

// Whoever writes, each client gets every change once and in order. Those who keep up are never late, whatever the others do.
func TestWatchersWhoKeepUpAreWrittenForAndWaitForNobody(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			source, hub := newHub(t)
			ctx, stop := context.WithCancel(t.Context())
			var readers []*directReader
			var running sync.WaitGroup
			for i := range 2*groupSize + 10 {
				r := &directReader{reader: watch(t, hub), random: rand.New(rand.NewPCG(seed, uint64(i))), fullOneIn: i % 2 * 20}
				readers = append(readers, r)
				running.Go(func() { r.run(ctx) })
			}
			random, typed, large := rand.New(rand.NewPCG(seed, 0)), "", 0
			check := func(all bool) {
				synctest.Wait()
				for i, r := range readers {
					r.mu.Lock()
					if (all || r.fullOneIn == 0) && (r.text != typed || time.Since(r.statusAt) > time.Second) {
						t.Fatalf("seed %d: watcher %d has %d characters of %d, and a status that is %v old", seed, i, len(r.text), len(typed), time.Since(r.statusAt))
					}
					r.mu.Unlock()
				}
			}
			for i := range 100 {
				more := fmt.Sprint(i, ",")
				if random.IntN(50) == 0 {
					more, large = strings.Repeat("x", longestDirect), large+1
				}
				source.add(more)
				typed += more
				time.Sleep(20 * time.Millisecond)
				check(false)
				time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
			}
			for _, r := range readers {
				r.mu.Lock()
				if r.fullOneIn == 0 && (r.itself > 4+2*large || r.direct < 90) {
					t.Errorf("seed %d: a watcher that kept up wrote %d times itself, and was written for %d times", seed, r.itself, r.direct)
				}
				r.fullOneIn = 0
				r.mu.Unlock()
			}
			time.Sleep(10 * time.Second)
			check(true)
			stop()
			running.Wait()
		})
	}
}

func TestAPanicWhileWritingForOneWatcherEndsOnlyThatOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, hub := newHub(t)
		broken, other := watch(t, hub), watch(t, hub)
		broken.WriteBy(func([]Chunk) ([]Chunk, bool) { panic(errors.New("a bug")) })
		for _, err := broken.Next(t.Context()); err == nil; _, err = broken.Next(t.Context()) {
		}
		for source.add("a"); other.text != "a"; other.next() {
		}
	})
}
