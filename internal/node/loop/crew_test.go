package loop

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// gang is a Runner on virtual time, whose replicas do what they are handed.
type gang struct {
	*Runner
	kv.Disk
	began          time.Time
	stepping, most atomic.Int64 // replicas at once: now, and at most
}

func withGang(t *testing.T, workers int, test func(*testing.T, *gang)) {
	synctest.Test(t, func(t *testing.T) {
		g := &gang{began: time.Now()}
		g.Runner = NewRunner(g, g, nil)
		defer g.Close()
		g.crew.allow(workers)
		test(t, g)
	})
}

func (g *gang) Now() mesh.Instant     { return mesh.Instant(time.Since(g.began) + 1) }
func (g *gang) Clock() replica.Clock  { return replica.Clock{Now: g.Now()} }
func (g *gang) Commit(kv.Batch) error { time.Sleep(300 * time.Microsecond); return nil }

// hand is a replica and its owner. Only the loop's holding it guards most of its fields, so the race detector judges that.
type hand struct {
	gang  *gang
	slot  *Slot
	inbox chan func(*replica.Ready)

	ready           replica.Ready
	written, synced uint64
	jobs            int
	wakeAt          mesh.Instant
	overslept       time.Duration
}

func (g *gang) hire(count int) (hands []*hand) {
	for range count {
		h := &hand{gang: g, inbox: make(chan func(*replica.Ready), 1<<14)}
		h.slot, hands = g.loop.Add(h, h), append(hands, h)
	}
	return hands
}

// ask has the replica work for so long, and returns a channel for how long that waited for its step.
func (h *hand) ask(work time.Duration, then func(*replica.Ready)) <-chan time.Duration {
	asked, waited := time.Now(), make(chan time.Duration, 1)
	h.inbox <- func(r *replica.Ready) {
		waited <- time.Since(asked)
		if time.Sleep(work); then != nil {
			then(r)
		}
	}
	h.slot.Wake()
	return waited
}

func (h *hand) Feed(int) bool {
	g := h.gang
	if n := g.stepping.Add(1); n > g.most.Load() {
		g.most.Store(n)
	}
	defer g.stepping.Add(-1)
	if now := g.Now(); h.wakeAt != 0 && now >= h.wakeAt {
		h.overslept, h.wakeAt = max(h.overslept, now.Sub(h.wakeAt)), 0
	}
	h.ready = replica.Ready{}
	for range len(h.inbox) {
		(<-h.inbox)(&h.ready)
	}
	return false
}

func (h *hand) Ready(clock replica.Clock) *replica.Ready {
	if h.ready.Wake = time.Hour; h.wakeAt != 0 {
		h.ready.Wake = max(0, h.wakeAt.Sub(clock.Now))
	}
	return &h.ready
}

func (h *hand) Reassure(*replica.Clock, mesh.Site, *replica.Status, mesh.Instant) (mesh.Instant, bool) {
	return 0, true
}

func (h *hand) Synced(n uint64)                                 { h.synced = n }
func (h *hand) Finish(job.Result)                               { h.jobs-- }
func (h *hand) Probed(mesh.Site, *replica.Status, mesh.Instant) {}
func (h *hand) Post(*replica.Status)                            {}
func (h *hand) Send(replica.Envelope)                           {}
func (h *hand) Publish(*replica.Ready)                          {}
func (h *hand) Freshen(mesh.Instant)                            {}
func (h *hand) Stopped(why error)                               { panic(why) }
func (h *hand) Released()                                       {}

// offerEach asks every replica for some work at each interval, for a second, and returns the longest wait.
func offerEach(hands []*hand, work, interval time.Duration) (longest time.Duration) {
	var waits []<-chan time.Duration
	for began := time.Now(); time.Since(began) < time.Second; {
		for _, h := range hands {
			waits = append(waits, h.ask(work, nil))
			time.Sleep(interval / time.Duration(len(hands)))
		}
	}
	for _, waited := range waits {
		longest = max(longest, <-waited)
	}
	time.Sleep(time.Second)
	return longest
}

func TestWorkersComeAndGoWithTheLoad(t *testing.T) {
	withGang(t, 8, func(t *testing.T, g *gang) {
		hands := g.hire(64)
		for _, phase := range []struct {
			load        float64
			least, most int64
		}{{0.5, 1, 1}, {2.5, 3, 8}, {0.5, 1, 1}} {
			g.most.Store(0)
			const interval = 8 * time.Millisecond
			longest := offerEach(hands, time.Duration(phase.load*float64(interval)/64), interval)
			if most := g.most.Load(); most < phase.least || most > phase.most || longest > 5*late {
				t.Errorf("work for %v cores had up to %d workers, and waited up to %v", phase.load, most, longest)
			}
		}
	})
}

func TestNoMoreWorkThanAreAllowed(t *testing.T) {
	withGang(t, 8, func(t *testing.T, g *gang) {
		hands := g.hire(16)
		for _, allowed := range []int64{3, 1, 2} {
			g.crew.allow(int(allowed))
			g.most.Store(0)
			if offerEach(hands, time.Millisecond, 4*time.Millisecond); g.most.Load() != allowed {
				t.Errorf("%d workers were allowed, and %d worked", allowed, g.most.Load())
			}
		}
	})
}

func TestABusyReplicaDoesNotSlowItsNeighbours(t *testing.T) {
	withGang(t, 2, func(t *testing.T, g *gang) {
		hands := g.hire(8)
		var busy sync.WaitGroup
		busy.Go(func() { offerEach(hands[:1], 20*time.Millisecond, 20*time.Millisecond) })
		time.Sleep(50 * time.Millisecond)
		if longest := offerEach(hands[1:], 20*time.Microsecond, 23*time.Millisecond); longest > late {
			t.Errorf("a neighbour waited for %v", longest)
		}
		busy.Wait()
	})
}

// The law: whatever the timing, and however the number of workers changes, every input, write, job and timer is seen to.
func TestNothingIsLeftWaiting(t *testing.T) {
	for seed := range uint64(20) {
		withGang(t, 1, func(t *testing.T, g *gang) {
			random, hands := rand.New(rand.NewPCG(seed, 0)), g.hire(6)
			upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) >> random.IntN(8) }
			for range 100 {
				g.crew.allow(1 + random.IntN(4))
				var work time.Duration
				for range 1 + random.IntN(8) {
					h, kind, takes, timer := hands[random.IntN(len(hands))], random.IntN(4), upTo(4*late), upTo(8*late)
					work += takes
					h.ask(takes, func(r *replica.Ready) { h.act(r, kind, timer) })
					time.Sleep(upTo(2 * late))
				}
				time.Sleep(work + 10*late)
				synctest.Wait()
				for i, h := range hands {
					if len(h.inbox) > 0 || h.synced != h.written || h.jobs > 0 || h.wakeAt != 0 || h.overslept > work+timerSlack {
						t.Fatalf("seed %d: replica %d is left with %d inputs, as %+v", seed, i, len(h.inbox), h)
					}
					h.overslept = 0
				}
			}
		})
	}
}

func (h *hand) act(r *replica.Ready, kind int, after time.Duration) {
	switch kind {
	case 0:
		h.written++
		r.Write.N = h.written
		r.Write.Batch.Set([]byte("key"), nil)
	case 1:
		h.jobs++
		r.Jobs = append(r.Jobs, job.Job{Class: job.Quick, Run: func() job.Result { time.Sleep(after); return job.Result{} }})
	case 2:
		h.wakeAt = h.gang.Now().Add(after)
	}
}

func TestAStuckCycleStopsThePulseAndNoOtherReplica(t *testing.T) {
	withGang(t, 2, func(t *testing.T, g *gang) {
		hands := g.hire(2)
		<-hands[0].ask(time.Minute, nil)
		time.Sleep(time.Second)
		var pulsed atomic.Bool
		g.BetweenTurns(func() { pulsed.Store(true) })
		if waited := <-hands[1].ask(0, nil); waited > 0 {
			t.Errorf("another replica waited for %v", waited)
		}
		if time.Sleep(time.Second); pulsed.Load() {
			t.Error("it pulsed")
		}
		if time.Sleep(time.Minute); !pulsed.Load() {
			t.Error("the pulse did not return")
		}
	})
}
