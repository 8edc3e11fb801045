//go:build !race

package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestAHoldsEndIsRememberedWhileASlowClockSetsTheTime(t *testing.T) {
	a, v := NewAccount(0, 0, roundLimit), inputsAt(time.Hour)
	for _, id := range []string{"before", "after"} {
		op, _ := a.Admit(v, Request{Kind: Release, Hold: id})
		if a.Apply(0, op); !a.applied.holds.isClosed(id) {
			t.Errorf("the hold that ended %s the loss of a site is forgotten", id)
		}
		v.Wall, v.WallLag = v.Wall.Add(-90*time.Second), 90*time.Second
	}
}

// hearBoth has a gate at site 0 hear the others, and gives its own clocks.
func hearBoth(g *Gate, running, wall time.Duration) (mesh.Instant, time.Time) {
	now, at := mesh.Instant(running), time.Unix(0, 0).Add(wall)
	g.Heard(now, now, 1, at)
	g.Heard(now, now, 2, at)
	return now, at
}

func TestNothingExpiresEarlyWhenAllClocksJumpAhead(t *testing.T) {
	g := NewGate(0, longDay)
	before := g.Earliest(hearBoth(g, time.Hour, year))
	if passed := g.Earliest(hearBoth(g, 2*time.Hour, 3*year)).Sub(before); passed != time.Hour {
		t.Errorf("in an hour, the time by which data expires has moved by %v", passed)
	}
}

// The law: however all the clocks jump between a node's runs, nothing expires before its period has truly passed.
func TestNothingExpiresEarlyAtANodeThatStartsAmidFastClocks(t *testing.T) {
	const period = 100 * time.Hour
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		hours := func(most int) time.Duration { return time.Duration(random.IntN(most)) * time.Hour }
		truly, ahead, madeAt := year, time.Duration(0), map[time.Time]time.Duration{}
		var record []byte
		run := func(lasts time.Duration) (cutoff time.Time) {
			g := NewGate(0, longDay)
			g.RecallRuns(record)
			madeAt[g.Earliest(hearBoth(g, time.Hour, truly+ahead))] = truly
			truly += lasts
			now, wall := hearBoth(g, time.Hour+lasts, truly+ahead)
			madeAt[wall], record = truly, g.Runs(now)
			return g.Earliest(now, wall).Add(-period - g.Unmeasured(now, period))
		}
		for range 60 {
			truly, ahead = truly+hours(3), ahead+max(hours(600)-300*time.Hour, 0)
			cutoff := run(hours(8))
			for stamp, made := range madeAt {
				if stamp.Before(cutoff) && truly-made < period {
					t.Fatalf("seed %d: what is %v old has expired", seed, truly-made)
				}
			}
		}
		if cutoff := run(period); time.Unix(0, 0).Add(truly+ahead).Sub(cutoff) != period {
			t.Fatalf("seed %d: after a whole period, the clocks are still not believed", seed)
		}
	}
}

func TestUnfixableTwoWrongClocksOpenASecondDaysPool(t *testing.T) {
	known.Limit(t, "clocks-2", "a second later")
	g := NewGate(0, 24*time.Hour)
	now, right := hearBoth(g, time.Second, year+time.Hour)
	today := g.Today(now, right)
	now, _ = hearBoth(g, 2*time.Second, year+25*time.Hour)
	if g.Today(now, right.Add(time.Second)) != today {
		t.Error("a second later another day is open, with a whole limit")
	}
}

func TestADateThatWasOpenedEarlyHasTheRestOfItsTokensWhenItComes(t *testing.T) {
	returnToADate(t, 2)
}

func TestBugADateThatTheClocksGoFarBackToLosesTokens(t *testing.T) {
	known.Bug(t, "clocks-3", "charged")
	returnToADate(t, 31)
}

// returnToADate spends on date 30, then on many from another on, and after a restore on date 30 again.
func returnToADate(t *testing.T, others Date) {
	h := spendEarlyAfterABackup(t, 30)
	h.moveTokensForDays(2, others)
	h.saveOrRestore(1)
	h.settle()
	h.saveOrRestore(2)
	h.saveOrRestore(2)
	h.settle()
	h.openDay(dayOf(2, 30))
	h.settle()
	h.spendQuotas()
	h.wantCharged(30, modelPool)
}
