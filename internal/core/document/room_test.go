package document

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// crowd is documents that are all in steady use, on a node that cannot hold them all.
type crowd struct {
	*rig
	names []string
}

const crowdBudget = 4 << 20

func (c *crowd) add(prefix string, count, size int) {
	for i := range count {
		name := fmt.Sprint(prefix, i)
		c.apply(name, "w:1", text.Patch{Insert: strings.Repeat("x", size)})
		c.read(name)
		c.pass(2 * time.Minute) // Its record has what it weighs, and its text is on the disk.
		c.names = append(c.names, name)
	}
}

// longestWaits asks for every text in every cycle, for a minute. It gives the longest that each was not to be had.
func (c *crowd) longestWaits() map[string]time.Duration {
	const cycle = 50 * time.Millisecond
	waiting, longest := map[string]time.Duration{}, map[string]time.Duration{}
	for range time.Minute / cycle {
		c.clock.Instant = c.clock.Instant.Add(cycle)
		c.SetTime(c.clock)
		for _, name := range c.names {
			d := c.Get(name)
			waiting[name] += cycle
			if t, _ := c.Text(d, d.version); t != nil {
				waiting[name] = 0
			}
			longest[name] = max(longest[name], waiting[name])
		}
		c.StartJobs()
		c.jobs.Run(c.t)
		if used := c.node.counted(); used > crowdBudget+crowdBudget/8 {
			c.t.Fatalf("%d bytes are used", used)
		}
	}
	return longest
}

func TestNoTextInUseStaysOutOfMemory(t *testing.T) {
	type docs struct{ count, size int }
	for name, c := range map[string]struct{ small, large docs }{
		"a contract among small ones":   {docs{40, crowdBudget / 40}, docs{1, crowdBudget / 3}},
		"a contract among tiny ones":    {docs{200, crowdBudget / 400}, docs{1, crowdBudget / 3}},
		"huge ones among small ones":    {docs{10, crowdBudget / 40}, docs{3, crowdBudget * 9 / 20}},
		"large ones, and no small ones": {docs{}, docs{12, crowdBudget / 10}},
	} {
		r := crowd{rig: newRig(t, crowdBudget)}
		r.add("small", c.small.count, c.small.size)
		r.add("large", c.large.count, c.large.size)
		for doc, wait := range r.longestWaits() {
			if wait > 3*time.Second {
				t.Errorf("%s: %s was out for %v", name, doc, wait)
			}
		}
	}
}

func TestHugeTextsTakeTurnsOnlyWithEachOther(t *testing.T) {
	r := crowd{rig: newRig(t, crowdBudget)}
	r.add("small", 10, crowdBudget/40)
	r.add("huge", 3, crowdBudget*9/20)
	for doc, wait := range r.longestWaits() {
		if strings.HasPrefix(doc, "small") && wait > 100*time.Millisecond {
			t.Errorf("%s was out for %v", doc, wait)
		}
	}
}

func TestAReplayOfHistoryKeepsNoTextOut(t *testing.T) {
	r := crowd{rig: newRig(t, crowdBudget)}
	r.add("small", 5, crowdBudget/80)
	r.add("contract", 1, crowdBudget/5)
	r.node.CountReplay(crowdBudget*3/4, r.clock.Instant)
	for doc, wait := range r.longestWaits() {
		if wait > 3*time.Second {
			t.Errorf("%s was out for %v", doc, wait)
		}
	}
}

func TestAHugeTextThatCannotGetInKeepsNoOtherOut(t *testing.T) {
	r := crowd{rig: newRig(t, crowdBudget)}
	r.add("huge", 2, crowdBudget*9/20)
	r.add("contract", 1, crowdBudget/10)
	r.read("huge0")
	r.Get("huge0").imaging = true // for as long as the test lasts
	r.Get("huge1").weight = crowdBudget * 7 / 10
	if wait := r.longestWaits()["contract0"]; wait > 100*time.Millisecond {
		t.Errorf("the contract was out for %v", wait)
	}
}

func TestAReplayOfHistoryKeepsNotEvenTheHeaviestTextOut(t *testing.T) {
	r := crowd{rig: newRig(t, crowdBudget)}
	r.add("tiny", 2, 100)
	r.add("contract", 1, crowdBudget*8/10)
	r.node.CountReplay(crowdBudget*8/10, r.clock.Instant)
	for _, name := range r.names[:2] { // Their slots do not end together.
		r.read(name)
		r.pass(inUseFor / 3)
	}
	for doc, wait := range r.longestWaits() {
		if wait > 100*time.Millisecond {
			t.Errorf("%s was out for %v", doc, wait)
		}
	}
}

// A replay weighs more than its text while a job works on it: 17 MB more, in the share of 92 MB that a budget of 400 MB gives.
func TestTheHistoryOfTheHeaviestTextCanBeReplayed(t *testing.T) {
	const share, job = 92_000_000, 16 << 20
	if !NewResources(share, nil).RoomToReplay(0, share/8*7+job, true) {
		t.Error("a client would wait for ever")
	}
}

func TestTheOnlyReplayNeverWaitsForRoom(t *testing.T) {
	const share, job = 52_000_000, 16 << 20 // of the least budget
	if !NewResources(share, nil).RoomToReplay(0, share/8*7+job, true) {
		t.Error("a client would wait for ever")
	}
}

func TestATextThatOutweighsTheShareLeavesRoomForSmallOnes(t *testing.T) {
	r := crowd{rig: newRig(t, crowdBudget)}
	r.add("small", 5, crowdBudget/40)
	r.add("contract", 1, crowdBudget*3/2)
	for doc, wait := range r.longestWaits() {
		if wait > 100*time.Millisecond {
			t.Errorf("%s was out for %v", doc, wait)
		}
	}
}

func TestTextsThatOutweighTheShareAreInItOneAtATime(t *testing.T) {
	r := crowd{rig: newRig(t, crowdBudget)}
	r.add("contract", 3, crowdBudget*3/2)
	for doc, wait := range r.longestWaits() { // Two at once would be counted as more than it allows.
		if wait > 3*time.Second {
			t.Errorf("%s was out for %v", doc, wait)
		}
	}
}

// The heap is 10/3 of the share, and the index and an old version may each be replayed beside the text.
func TestAReplayEndsBeforeItOutgrowsTheHeap(t *testing.T) {
	for size, want := range map[int]error{crowdBudget * 7 / 8: nil, crowdBudget * 3 / 2: ErrTooHeavy} {
		r := crowd{rig: newRig(t, crowdBudget)}
		r.add("contract", 1, size)
		past := r.Past(r.Get("contract0"))
		past.manifest = Manifest{} // It must start from the first edit.
		if _, err := past.TextAt(past.Version, nil); err != want {
			t.Errorf("a text of %d characters: %v", size, err)
		}
	}
}
