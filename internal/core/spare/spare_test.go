package spare

import (
	"math/rand/v2"
	"testing"
	"time"
)

const step, cores = 50 * time.Millisecond, 8

// node does all the work that its budget allows, in pieces of one size, on virtual time.
type node struct {
	Budget
	piece      time.Duration
	left, done [kinds]time.Duration
}

func endless(works ...Work) *node {
	n := &node{piece: time.Millisecond}
	for _, work := range works {
		n.left[work] = 1 << 60
	}
	return n
}

// step returns the cores that the work took.
func (n *node) step(r Reading) (taken float64) {
	r.Elapsed, r.Cores = step, cores
	n.Steer(r)
	for work := range kinds {
		for n.left[work] > 0 && n.Allows(work) {
			n.Spend(work, n.piece)
			n.left[work], n.done[work], taken = n.left[work]-n.piece, n.done[work]+n.piece, taken+float64(n.piece)/float64(step)
		}
	}
	return taken
}

// run returns the cores that the work took in its last step.
func (n *node) run(d time.Duration, r Reading) (taken float64) {
	for range d / step {
		taken = n.step(r)
	}
	return taken
}

var calm, crowded = Reading{HasEdits: true, Delay: LongDelay / 4}, Reading{HasEdits: true, Delay: 5 * LongDelay}

func TestEachWorkGetsItsLeastShareAndAllTogetherNoMoreThanTheBudget(t *testing.T) {
	const length = time.Minute
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		n := &node{piece: time.Duration(1+random.IntN(300)) * time.Millisecond}
		for work := range kinds {
			n.left[work] = time.Duration(random.IntN(2)) << 60
		}
		wanted, longest := n.left, 1+random.Int64N(int64(10*LongDelay))
		for range length / step {
			n.step(Reading{HasEdits: true, Delay: time.Duration(random.Int64N(longest)), OthersAreLate: random.IntN(50) == 0})
		}
		var beyond time.Duration
		for work := range kinds {
			least := min(wanted[work], time.Duration(leastShare[work]*cores*float64(length)))
			if beyond += n.done[work] - least; n.done[work] < least {
				t.Errorf("seed %d: work %d got %v, and is owed %v", seed, work, n.done[work], least)
			}
		}
		if most := time.Duration(mostSurplus*cores*float64(length)) + time.Duration(kinds)*n.piece; beyond > most {
			t.Errorf("seed %d: the surplus was %v", seed, beyond)
		}
	}
}

func TestTheSurplusGoesToTheFirstWorkThatHasAUseForIt(t *testing.T) {
	for first := range kinds - 1 {
		n := endless(first, first+1)
		n.run(10*time.Second, calm)
		least := time.Duration(leastShare[first+1] * cores * float64(10*time.Second))
		if n.done[first] < 30*time.Second || n.done[first+1] > least+least/4 {
			t.Errorf("work %d got %v, and the next %v", first, n.done[first], n.done[first+1])
		}
	}
}

func TestWorkBeginsGentlyGivesWayAtOnceAndComesBack(t *testing.T) {
	n := endless()
	n.run(time.Minute, calm)
	n.left[History] = time.Hour
	for _, stage := range []struct {
		what        string
		length      time.Duration
		reading     Reading
		least, most float64
	}{
		{"at first", step, calm, 1, 1.2},
		{"with cores to spare", 2 * time.Second, calm, 4, 4.2},
		{"soon after goroutines queue", 400 * time.Millisecond, crowded, 0.1, 0.2},
		{"after an hour of that", time.Hour, crowded, 0.1, 0.2},
		{"soon after its end", 3 * time.Second, calm, 4, 4.2},
		{"beside a late donor, with no edits here", time.Second, Reading{OthersAreLate: true, Delay: time.Second}, 1, 1.2},
	} {
		if taken := n.run(stage.length, stage.reading); taken < stage.least || taken > stage.most {
			t.Errorf("%s, the work takes %.2f cores", stage.what, taken)
		}
	}
}

// The node is late for as long as it has cold texts, so a budget that waited for calm would never warm them.
func TestANodeThatIsLateForItsColdTextsRecoversAndGetsItsFullCopy(t *testing.T) {
	n := &node{piece: 5 * time.Millisecond}
	n.left = [kinds]time.Duration{Warming: 10 * time.Second, Texts: 10 * time.Second, History: 10 * time.Second, Ledgers: 2 * time.Second}
	const freeCores = 1.0
	var now, lateFor time.Duration
	for taken := 0.0; n.left != [kinds]time.Duration{} && now < time.Hour; now += step {
		reading := calm
		if n.left[Warming] > 0 {
			reading, lateFor = crowded, now
		} else if taken > freeCores {
			reading = crowded
		}
		taken = n.step(reading)
	}
	if lateFor > 5*time.Second || now > 35*time.Second {
		t.Errorf("the node was late for %v, and had its full copy after %v", lateFor, now)
	}
}

func TestABudgetWithNobodyToGiveWayToHoldsNothingBack(t *testing.T) {
	var idle Budget
	idle.Steer(crowded)
	idle.Spend(Texts, time.Hour)
	idle.Steer(Reading{Delay: time.Second})
	for _, b := range []*Budget{nil, new(Budget), &idle} {
		if b.Spend(Texts, time.Hour); !b.Allows(Texts) {
			t.Error("the work must wait")
		}
	}
}

func TestAFrozenNodeSavesNothingUp(t *testing.T) {
	n := endless(Texts)
	n.Steer(Reading{HasEdits: true, Elapsed: time.Minute, Cores: cores})
	if n.Spend(Texts, time.Second); n.Allows(Texts) {
		t.Error("it has over a second of work at once")
	}
}
