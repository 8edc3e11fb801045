package pool

import (
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestGate(t *testing.T) {
	g := NewGate(0, 10*time.Second)
	var now mesh.Instant
	clock := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	expect := func(why string, wall int64, want Day) {
		t.Helper()
		if got := g.Today(now, clock(wall)); got != want {
			t.Errorf("%s: day %d, want %d", why, got, want)
		}
	}
	expect("one clock opens nothing", 1009, 0)
	g.Heard(now, now, 1, clock(1009))
	expect("two agree", 1009, 100)
	expect("this one runs fast", 5000, 100)

	now = now.Add(time.Second)
	expect("a reading keeps time", 1010, 101)
	g.Heard(now, now, 2, clock(9000))
	expect("another runs fast", 1010, 101)

	now = now.Add(3 * time.Second)
	g.Heard(now, now, 1, clock(1013))
	expect("this one runs fast after the other's reading has aged", 9003, 101)

	g.Heard(now, now, 1, clock(1020))
	g.Heard(now, now, 2, clock(1020))
	expect("this one is slow", 10, 102)
	g.Heard(now, now, 1, clock(10))
	expect("two have only just been set back", 10, 102)
	now = now.Add(time.Millisecond)
	expect("nor a moment later", 10, 102)
	g.Opened(200)
	expect("a day was opened elsewhere", 10, 200)
	g.Heard(now, now, 1, clock(10))
	g.Heard(now, now, 2, clock(1020))
	expect("two clocks have not been near it, before or since", 10, dayOf(1, 1))
	g.Opened(200)
	expect("word of the days before a rewind", 10, dayOf(1, 1))
	g.Heard(now, now, 1, clock(1020))
	expect("two agree again", 10, dayOf(1, 102))

	for range 30 {
		now = now.Add(100 * time.Millisecond)
		g.Heard(now, now, 1, clock(1020))
		expect("one slow clock", 10, dayOf(1, 102))
	}
	for range 21 {
		now = now.Add(100 * time.Millisecond)
		g.Heard(now, now, 1, clock(500))
		g.Today(now, clock(500))
	}
	expect("two have been slow for two seconds", 500, dayOf(2, 50))
}

func TestADayDoesNotReopenAfterARestart(t *testing.T) {
	before, after := NewAccount(0, 0, 192_000), NewAccount(0, 0, 192_000)
	before.Apply(1, Op{kind: opCharge, Day: 7, Tokens: 1})
	if err := after.Decode(readerOf(before)); err != nil {
		t.Fatal(err)
	}
	if op, verdict := after.Admit(Inputs{Today: 6, Board: NewBoard(0, 192_000)}, charge(1)); verdict != Paid || op.Day != 7 {
		t.Errorf("got %+v, verdict %d, want a charge to day 7", op, verdict)
	}
}

// For the race detector: a node's replicas share its board and its gate.
func TestABoardAndAGateAreShared(t *testing.T) {
	board, gate := NewBoard(0, roundLimit), NewGate(0, time.Second)
	var wg sync.WaitGroup
	for shard := range mesh.Shard(mesh.Shards) {
		wg.Go(func() {
			a := NewAccount(shard, 0, roundLimit)
			gate.Heard(0, 0, 1, time.Unix(5, 0))
			for range 20 {
				v := Inputs{Today: gate.Today(0, time.Unix(5, 0)), Board: board}
				op, _ := a.Admit(v, charge(1))
				a.Apply(0, op)
				a.Admit(v, charge(roundLimit))
				a.Steer(v, []Request{charge(roundLimit)})
				report, _ := a.Report()
				board.Merge(report)
			}
		})
	}
	wg.Wait()
	if got, complete := board.Totals(5); !complete || got.Spent != 20*mesh.Shards {
		t.Errorf("got %+v, %v", got, complete)
	}
}

func TestOneFastClockDoesNotSetTheTimeOfHolds(t *testing.T) {
	right := time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)
	fast := right.Add(72 * time.Hour)
	g := NewGate(0, 24*time.Hour)
	g.Heard(0, 0, 1, right)
	if got, _, _ := g.Wall(0, fast); !got.Equal(right) {
		t.Errorf("with two clocks: %v", got)
	}
	g.Heard(0, 0, 2, right.Add(-time.Hour))
	if got, _, _ := g.Wall(0, fast); !got.Equal(right) {
		t.Errorf("with three clocks: %v", got)
	}
}

func TestAClockThatFellSilentTeamsUpWithNoOther(t *testing.T) {
	g, right, slow := NewGate(0, 10*time.Second), time.Unix(1005, 0), time.Unix(500, 0)
	var now mesh.Instant
	g.Heard(now, now, 2, right)
	g.Heard(now, now, 1, slow)
	today := g.Today(now, right)

	now = now.Add(time.Second)
	g.Heard(now, now, 1, slow)
	now = now.Add(1500 * time.Millisecond) // Site 1's clock may have been put right by the time that site 2's goes wrong.
	g.Heard(now, now, 2, slow)
	if got := g.Today(now, right); got != today {
		t.Errorf("the day went from %d to %d", today, got)
	}
	g.Heard(now, now, 1, slow)
	if got := g.Today(now, right); got != dayOf(1, 50) {
		t.Errorf("both are now known to be slow, and the day is %d", got)
	}
}

func TestAClockHeardForTheFirstTimeTeamsUpWithNoOlderReading(t *testing.T) {
	g, right, slow := NewGate(0, 10*time.Second), time.Unix(1005, 0), time.Unix(500, 0)
	g.Opened(100)
	now := mesh.Instant(100 * time.Millisecond)
	g.Heard(now, now, 1, slow)
	now = now.Add(500 * time.Millisecond) // Site 1's clock may have been put right by the time that site 2's goes wrong.
	g.Heard(now, now, 2, slow)
	if got := g.Today(now, right); got != 100 {
		t.Errorf("the day went back to %d", got)
	}
	g.Heard(now, now, 1, slow)
	if got := g.Today(now, right); got != dayOf(1, 50) {
		t.Errorf("both are now known to be slow, and the day is %d", got)
	}
}

func TestAHoldIsNotMadeByASlowClockWhileTheThirdSiteIsAway(t *testing.T) {
	right, later := time.Unix(1000, 0), mesh.Instant(10*time.Second)
	for name, c := range map[string]struct {
		other      time.Duration
		heardThird bool
	}{"slow": {-90 * time.Second, true}, "fast": {90 * time.Second, true}, "slow, and the third never heard": {-90 * time.Second, false}} {
		g := NewGate(0, longDay)
		if c.heardThird {
			g.Heard(0, 0, 2, right.Add(-later.Sub(0)))
		}
		g.Heard(later, later, 1, right.Add(c.other))
		if wall, lag, _ := g.Wall(later, right); !wall.Add(lag).Equal(right) || wall.After(right) {
			t.Errorf("%s: holds are made by %v, and end by %v", name, wall.Add(lag).Sub(right), wall.Sub(right))
		}
	}
}

func TestASlowSiteDoesNotRefuseWhileTheOthersMayBePastMidnight(t *testing.T) {
	g, midnight := NewGate(0, longDay), Day(6).Start(longDay)
	for site := range mesh.SiteSetOf(1, 2).All() {
		g.Heard(0, mesh.Instant(240*ms), site, midnight.Add(-100*ms))
	}
	now, own := mesh.Instant(240*ms), midnight.Add(-2*time.Second)
	if today := g.Today(now, own); today != 5 || !g.Dawning(now, own, today) || g.Overdue(now, own, today) {
		t.Errorf("day %d: dawning %v, overdue %v", today, g.Dawning(now, own, today), g.Overdue(now, own, today))
	}
}

func TestAReadingThatWaitedThroughMidnightPaysForNothing(t *testing.T) {
	g, midnight, now := NewGate(0, longDay), Day(6).Start(longDay), mesh.Instant(6*time.Second)
	own := midnight.Add(5 * time.Second)
	g.Heard(0, now, 1, midnight.Add(-time.Second))
	v := Inputs{Today: g.Today(now, own), Board: NewBoard(0, roundLimit)}
	v.Overdue = g.Overdue(now, own, v.Today)
	a := NewAccount(0, 0, roundLimit)
	_, paid := a.Admit(v, charge(1))
	_, free := a.Admit(v, charge(0))
	if paid != Overdue || free != Paid {
		t.Errorf("verdict %d for an edit that costs a token, and %d for one that costs none", paid, free)
	}
}

func TestOneWrongClockDatesNoEditOfAnotherSite(t *testing.T) {
	right := time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)
	slow, fast := right.Add(-5*time.Hour), right.Add(time.Hour)
	for _, clocks := range [][]time.Time{{right, slow}, {right, fast}, {right, slow, right}, {slow, right, right}, {right, slow, slow.Add(time.Minute)}} {
		g := NewGate(0, 24*time.Hour)
		for i, other := range clocks[1:] {
			g.Heard(0, 0, mesh.Site(i+1), other)
		}
		if got := g.Stamp(0, clocks[0]); !got.Equal(right) {
			t.Errorf("with the clocks %v, the first site's edit has the time %v", clocks, got)
		}
	}
}

// Promise 6: the two sites that hear each other keep spending, though one's clock is fast and the third is slow to be heard.
func TestASlowThirdSiteBesideAFastClockMakesNoDayOverdue(t *testing.T) {
	const period, trip = 5 * time.Second, 4 * time.Second
	now, wall := mesh.Instant(time.Minute), Day(20_000).Start(period).Add(2*time.Second)
	for fast := range mesh.SiteSetOf(0, 1).All() {
		g, clocks := NewGate(0, period), [2]time.Time{wall, wall}
		clocks[fast] = wall.Add(90 * time.Second)
		g.Heard(now.Add(-80*ms), now, 1, clocks[1])
		g.Heard(now.Add(-trip), now, 2, wall.Add(-time.Second/2))
		if today := g.Today(now, clocks[0]); today != 20_000 || g.Overdue(now, clocks[0], today) {
			t.Errorf("with site %d's clock fast, day %d is overdue", fast, today)
		}
	}
}
