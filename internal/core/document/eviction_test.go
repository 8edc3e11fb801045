package document

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// neighbours are Sets of one node.
func neighbours(t *testing.T, count int) (node *Resources, rigs []*rig) {
	node = NewResources(crowdBudget, func() time.Duration { return 0 })
	for range count {
		r := newRig(t, crowdBudget)
		r.node, rigs = node, append(rigs, r)
	}
	return node, rigs
}

func TestNobodyIsEvictedWhileEverythingFits(t *testing.T) {
	r := crowd{rig: newRig(t, crowdBudget)}
	r.node.Wake = func(mesh.Shard) { t.Fatal("a text was evicted") }
	r.add("small", 10, crowdBudget/100)
	r.add("contract", 1, crowdBudget/4)
	r.node.CountReplay(crowdBudget/10, r.clock.Instant)
	r.longestWaits()
}

// evicted is a Set whose only text has just been evicted by its neighbour.
func evicted(t *testing.T) (*rig, *Document) {
	node, rigs := neighbours(t, 1)
	r, woken := rigs[0], 0
	node.Wake = func(mesh.Shard) { woken++ }
	r.apply("lease", "w:1", text.Patch{Insert: "words"})
	r.read("lease")
	d := r.Get("lease")
	node.unloadIdle(crowdBudget, nil, r.clock.Instant.Add(time.Minute))
	if d.text == nil || woken != 1 || node.Used() != 0 {
		t.Fatalf("its text is %p, its Set was woken %d times, and %d bytes count", d.text, woken, node.Used())
	}
	return r, d
}

func TestOnlyItsOwnSetDropsAnEvictedText(t *testing.T) {
	r, d := evicted(t)
	if r.SetTime(r.clock); d.text != nil {
		t.Error("its Set kept it")
	}
	if got := r.read("lease"); got != "words" {
		t.Errorf("it then reads %q", got)
	}
}

func TestAnEvictedTextThatHasWorkStaysAndCountsAgain(t *testing.T) {
	for name, work := range map[string]func(*rig){
		"an edit waits":      func(*rig) {},
		"an edit was merged": func(r *rig) { r.MergeInline() },
	} {
		r, d := evicted(t)
		r.apply("lease", "w:2", text.Patch{Insert: "more "})
		work(r)
		if r.SetTime(r.clock); d.text == nil || r.node.Used() == 0 {
			t.Errorf("%s: its text is %p, and %d bytes count", name, d.text, r.node.Used())
		}
	}
}

// Together the texts weigh several times the memory. The race detector judges this too.
func TestSetsOnSeveralGoroutinesTakeTurnsInOneMemory(t *testing.T) {
	node, rigs := neighbours(t, 4)
	var clock, wakes atomic.Int64
	node.Wake = func(mesh.Shard) { wakes.Add(1) }
	cycle := func(r *rig, work func()) {
		r.clock.Instant = mesh.Instant(time.Hour) + mesh.Instant(clock.Add(int64(20*time.Millisecond)))
		r.SetTime(r.clock)
		work()
	}
	var all sync.WaitGroup
	for seed, r := range rigs {
		all.Go(func() {
			defer cycle(r, r.Close)
			random, want := rand.New(rand.NewPCG(uint64(seed), 0)), map[string]string{}
			for i := range 60 {
				doc, words := fmt.Sprint("d", random.IntN(6)), fmt.Sprint(i, " ")
				if want[doc] == "" {
					words = strings.Repeat("x", crowdBudget/40+random.IntN(crowdBudget/8))
				}
				want[doc] = words + want[doc]
				cycle(r, func() { r.apply(doc, fmt.Sprint("w:", i), text.Patch{Insert: words}) })
				got := "no text: <nil>"
				for got == "no text: <nil>" {
					cycle(r, func() { got = r.read(doc) })
				}
				if got != want[doc] {
					t.Errorf("%s reads %.30q, not %.30q", doc, got, want[doc])
				}
			}
		})
	}
	all.Wait()
	if wakes.Load() == 0 || node.Used() != 0 || node.counted() != 0 || node.large != 0 || node.jobs.Used() != 0 {
		t.Errorf("after %d wakes, texts have %d bytes, counted as %d with %d large, and jobs have %d", wakes.Load(), node.Used(), node.counted(), node.large, node.jobs.Used())
	}
}
