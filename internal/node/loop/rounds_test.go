package loop

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/replica"
)

func applies(entries int) func(*replica.Ready) {
	return func(r *replica.Ready) { r.Applied += entries }
}

// applyAt has each replica apply so many entries a second, for as long as it takes the loop to notice.
func (b *bench) applyAt(puppets []*puppet, rates ...int) {
	b.now = b.now.Add(measureEvery)
	b.loop.Cycle() // What came before is forgotten.
	for i, rate := range rates {
		puppets[i].give(applies(rate / int(time.Second/measureEvery)))
	}
	b.now = b.now.Add(measureEvery)
	b.loop.Cycle()
	b.record = nil
}

func TestRoundsComeAndGoWithTheRate(t *testing.T) {
	b := newBench(t)
	p := b.add("a", "b", "c")
	for _, load := range []struct {
		rates []int
		want  time.Duration
	}{
		{[]int{2000}, 0}, // Peak
		{[]int{7000}, 0},
		{[]int{8000}, 2 * time.Millisecond},
		{[]int{2000, 2000, 2000}, 2 * time.Millisecond},
		{[]int{10_000, 10_000, 5000}, 4 * time.Millisecond},
		{[]int{1000, 1000, 1000}, 0},
	} {
		if b.applyAt(p, load.rates...); b.loop.Round() != load.want {
			t.Errorf("at %v entries a second, a round lasts %v, not %v", load.rates, b.loop.Round(), load.want)
		}
	}
}

func TestInputAndCommitsWaitForTheRoundAndShareIt(t *testing.T) {
	b := newBench(t)
	p := b.add("a", "b")
	b.applyAt(p, 20_000, 20_000)
	p[0].write(10)
	b.cycle("")
	p[1].write(10)
	wait := b.cycle("")
	if wait <= 0 || wait > StandardRounds.Longest {
		t.Fatalf("the round is in %v", wait)
	}
	b.now = b.now.Add(wait)
	b.cycle("step a, step b, commit a1+b1")
	b.commits[0](nil)
	b.now = b.now.Add(b.cycle(""))
	b.cycle("synced a1, step a, synced b1, step b")
}

// Otherwise rounds would bound how much a replica can do in a second.
func TestABacklogAndAJobsEndWaitForNoRound(t *testing.T) {
	b := newBench(t)
	p := b.add("a")
	b.applyAt(p, 40_000)
	p[0].give(slices.Repeat([]func(*replica.Ready){applies(1)}, inputsPerStep)...)
	p[0].give(func(r *replica.Ready) {
		r.Wake, r.Jobs = 0, []job.Job{{Run: func() job.Result { return job.Result{} }}}
	})
	b.now = b.now.Add(b.cycle(""))
	b.cycle("step a")
	b.cycle("step a") // for the input that was left over
	b.cycle("step a") // since it asked for another step at once
	b.cycle("")
	b.jobs[0]()
	b.cycle("finish a, step a")
}

// keepBusy gives the replicas 20,000 entries a second, one at a time, and returns the longest wait and the number of steps.
func keepBusy(hands []*hand, lasting time.Duration) (longest time.Duration, steps int) {
	var waits []<-chan time.Duration
	counts := make([]int, len(hands))
	for began, i := time.Now(), 0; time.Since(began) < lasting; i = (i + 1) % len(hands) {
		waits = append(waits, hands[i].ask(0, func(count *int) func(*replica.Ready) {
			return func(r *replica.Ready) {
				if r.Applied++; r.Applied == 1 {
					*count++
				}
			}
		}(&counts[i])))
		time.Sleep(50 * time.Microsecond)
	}
	for _, waited := range waits {
		longest = max(longest, <-waited)
	}
	synctest.Wait()
	for _, count := range counts {
		steps += count
	}
	return longest, steps
}

func TestABusyNodesReplicasTakeOneStepInEachRound(t *testing.T) {
	withGang(t, 4, func(t *testing.T, g *gang) {
		hands, round := g.hire(16), StandardRounds.Longest
		keepBusy(hands, 2*measureEvery)
		longest, steps := keepBusy(hands, 50*round)
		if longest > round || steps > 52*len(hands) {
			t.Errorf("4,000 inputs took %d steps, and waited up to %v", steps, longest)
		}
		time.Sleep(2 * longestSleep)
		if waited := <-hands[0].ask(0, nil); waited > 0 {
			t.Errorf("once the node was quiet, an input waited for %v", waited)
		}
	})
}

func TestAStuckReplicaHoldsUpNoOthersRound(t *testing.T) {
	withGang(t, 2, func(t *testing.T, g *gang) {
		hands := g.hire(4)
		keepBusy(hands, 2*measureEvery)
		<-hands[0].ask(time.Second, nil)
		if longest, _ := keepBusy(hands[1:], measureEvery); longest > StandardRounds.Longest {
			t.Errorf("another replica waited for %v", longest)
		}
		time.Sleep(time.Second)
	})
}

// The law: however rounds begin, change and end, every input, write, job and timer is seen to.
func TestNothingIsLeftWaitingForARound(t *testing.T) {
	for seed := range uint64(10) {
		withGang(t, 1, func(t *testing.T, g *gang) {
			random, hands := rand.New(rand.NewPCG(seed, 1)), g.hire(6)
			upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) >> random.IntN(8) }
			lengths := map[time.Duration]bool{}
			for burst := range 100 {
				g.crew.allow(1 + random.IntN(4))
				var work time.Duration
				for range 1 + random.IntN(8) {
					h, kind, takes, timer := hands[random.IntN(len(hands))], random.IntN(4), upTo(4*late), upTo(8*late)
					work += takes
					h.ask(takes, func(r *replica.Ready) { r.Applied += burst % 50 * 3; h.act(r, kind, timer) })
					time.Sleep(upTo(2 * late))
				}
				time.Sleep(work + 10*late + 3*StandardRounds.Longest)
				synctest.Wait()
				lengths[g.loop.Round()] = true
				for i, h := range hands {
					if len(h.inbox) > 0 || h.synced != h.written || h.jobs > 0 || h.wakeAt != 0 {
						t.Fatalf("seed %d: replica %d is left with %d inputs, as %+v", seed, i, len(h.inbox), h)
					}
				}
			}
			if !lengths[0] || len(lengths) < 3 {
				t.Errorf("seed %d had only the rounds %v", seed, lengths)
			}
		})
	}
}
