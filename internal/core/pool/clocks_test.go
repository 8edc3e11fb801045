package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const year = 365 * longDay

// setClocks puts two sites' clocks off by the same amount, and waits for the day to follow.
func (w *world) setClocks(skew time.Duration) {
	w.t.Helper()
	w.twoClocksErr = true
	w.sites[0].skew, w.sites[1].skew = skew, skew
	w.run(3 * time.Second)
	want := DayAt(w.wall(0), w.period).Start(w.period)
	for site, s := range w.sites {
		if got := s.today.Start(w.period); !got.Equal(want) {
			w.fatalf("site %d's day starts at %v, and two clocks say %v", site, got, want)
		}
	}
}

// hasExactly requires that so many tokens can be spent today, and no more.
func (w *world) hasExactly(tokens int64) {
	w.t.Helper()
	w.must(refused, 2, charge(tokens+1))
	w.must(acknowledged, 2, charge(tokens))
}

func TestADayOpenedAgainHasWhatWasLeft(t *testing.T) {
	w := newWorld(t, 1, 10_000, longDay)
	w.must(acknowledged, 0, charge(3000))
	w.must(acknowledged, 2, reserve("h", 500, time.Hour))
	w.run(time.Second)
	w.setClocks(year)
	w.must(acknowledged, 1, charge(9000))
	w.run(time.Second)

	w.setClocks(0)
	w.shows(mesh.Everyone, 10_000, 3000, 0)
	w.hasExactly(7000)

	w.setClocks(year)
	w.shows(mesh.Everyone, 10_000, 9000, 0)
	w.hasExactly(1000)
}

func TestTokensInTransitWhenTheClocksJumpAreNotLost(t *testing.T) {
	w := newWorld(t, 1, 10_000, longDay)
	large := w.submit(LimitShard, 2, &call{Request: charge(9000)})
	w.run(130 * ms) // The other sites have given, and their reports are on the way.
	w.sites[2].skew = year
	w.setClocks(year)
	w.sites[2].skew = 0
	if large.outcome != acknowledged || large.day != w.today() {
		t.Fatalf("the edit was %s on day %d, and should have been overtaken by the jump", large.outcome, large.day)
	}
	w.setClocks(0)
	w.hasExactly(10_000)
}

// Tokens are given for every date after the first, and a second date opens before they are taken.
func TestTokensForLaterDatesInTransitWhenADateOpensAreNotLost(t *testing.T) {
	const first Day = 20_000
	seconds := map[string]Day{"midnight": first + 1, "a jump": first + 365, "a rewind": dayOf(1, first.Date()-1)}
	for name, second := range seconds {
		for _, giverFollows := range []bool{false, true} {
			giver, taker := NewAccount(1, 0, roundLimit), NewAccount(2, 0, roundLimit)
			before := taker.ahead.quota(0, later, first)
			in := Inputs{Today: first, Board: NewBoard(0, roundLimit)}
			steer := func(a *Account) {
				ops, _ := a.Steer(in, nil)
				for _, op := range ops {
					a.Logged(op)
					a.Apply(0, op)
				}
				report, _ := a.Report()
				in.Board.Merge(recode(t, report, DecodeReport))
			}
			give := func(tokens int64) {
				giver.Asked(0, Ask{From: taker.self, To: giver.self, day: in.Today, span: later, tokens: tokens, ticket: 1})
				steer(giver)
			}
			give(100)
			in.Today = second
			standing := int64(100)
			if giverFollows {
				give(7) // These are not good for the second date.
				standing += 7
			}
			steer(taker)
			steer(giver)
			steer(taker)
			for day, want := range map[Day]int64{first: 0, second: 100, first + 1000: standing} {
				if got := taker.ahead.quota(0, today, day) - before; got != want {
					t.Errorf("%s, giver follows %v: the taker gained %d on date %d, want %d", name, giverFollows, got, day.Date(), want)
				}
			}
		}
	}
}

func TestNoMoreIsSpentOnADayThatWasOpenedEarlyAndIsPastTheNewLimit(t *testing.T) {
	w := newWorld(t, 1, 10_000, longDay)
	w.setClocks(year)
	w.must(acknowledged, 1, charge(9000))
	w.run(time.Second)
	w.setClocks(0)
	w.must(acknowledged, 0, setLimit(4000))
	w.run(time.Second)
	w.hasExactly(4000)

	w.setClocks(longDay)
	w.hasExactly(4000)
	w.setClocks(year)
	w.shows(mesh.Everyone, 10_000, 9000, 0)
	w.must(refused, 2, charge(1))
	w.setClocks(year + longDay)
	w.hasExactly(4000)
}

func TestANewLimitReachesADayThatWasOpenedEarly(t *testing.T) {
	for _, limit := range []int64{4000, 30_000} {
		w := newWorld(t, 1, 10_000, longDay)
		w.setClocks(year)
		w.must(acknowledged, 1, charge(1000))
		w.run(time.Second)
		w.setClocks(0)
		w.must(acknowledged, 0, setLimit(limit))
		w.run(time.Second)

		// Every site spends from the moment at which the day opens.
		opened, early := w.today(), []*call{}
		w.sites[0].skew, w.sites[1].skew = year, year
		w.drive(3*time.Second, func() {
			for site, s := range w.sites {
				if s.today != opened && len(early) < 50 {
					early = append(early, w.submit(mesh.Shard(len(early)), mesh.Site(site), &call{Request: charge(40)}))
				}
			}
		})
		w.await(early...)
		w.run(time.Second)
		w.shows(mesh.Everyone, limit, 3000, 0)
		w.hasExactly(limit - 3000)
	}
}

func TestALimitSetOnAWrongDayOutlastsIt(t *testing.T) {
	w := newWorld(t, 1, 10_000, longDay)
	w.must(acknowledged, 1, charge(5000))
	w.run(time.Second)
	w.setClocks(year)
	w.must(acknowledged, 0, setLimit(4000))
	w.run(time.Second)

	w.setClocks(0)
	w.shows(mesh.Everyone, 10_000, 5000, 0)
	w.setClocks(longDay)
	w.hasExactly(4000)
}

func TestAReleasedIDIsRememberedAfterARewind(t *testing.T) {
	w := newWorld(t, 1, 10_000, longDay)
	release := Request{Kind: Release, Hold: "h"}
	w.setClocks(year)
	w.must(acknowledged, 0, Request{Kind: Release, Hold: "from next year"})
	w.setClocks(0)
	w.must(acknowledged, 0, reserve("h", 500, time.Hour))
	w.must(acknowledged, 0, release)
	w.call(LimitShard, 0, reserve("h", 500, time.Hour))
	w.run(time.Second)
	w.shows(mesh.Everyone, 10_000, 0, 0)
}

// Site 0 is told of the new day while its reading of site 1's clock is still from before the jump.
func TestAnOldReadingDoesNotUndoAJump(t *testing.T) {
	right, second := Day(20_000).Start(longDay), mesh.Instant(time.Second)
	g := NewGate(0, longDay)
	g.Heard(second, second, 1, right)
	g.Today(second.Add(100*ms), right)
	g.Opened(20_365)
	if got := g.Today(second.Add(200*ms), right); got != 20_365 {
		t.Errorf("the day went back to date %d", got.Date())
	}
}

// Each site has three nodes, whose clocks are wrong by fixed amounts of up to a minute. Readings take up
// to 250 ms, and just after midnight every clock is set back by up to a second and a half.
func TestTheDayDoesNotFlapAroundMidnight(t *testing.T) {
	const nodes = 3 * mesh.Sites
	midnight := Day(20_000).Start(longDay)
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		var gates [nodes]*Gate
		var skews [nodes]time.Duration
		spread := []time.Duration{100 * ms, 3 * time.Second, time.Minute}[seed%3]
		for i := range gates {
			gates[i] = NewGate(mesh.Site(i%mesh.Sites), longDay)
			skews[i] = time.Duration(random.Int64N(int64(2*spread))) - spread
		}
		var newest Day
		var setBack time.Duration
		for at := -spread - 2*time.Second; at < spread+5*time.Second; at += 200 * ms {
			now := mesh.Instant(time.Hour + at)
			clock := func(node int) time.Time { return midnight.Add(at + skews[node] - setBack) }
			for i, g := range gates {
				for _, other := range random.Perm(nodes) {
					trip := time.Duration(random.IntN(250)) * ms
					g.Heard(now.Add(-trip), now, mesh.Site(other%mesh.Sites), clock(other).Add(-trip))
				}
				g.Opened(newest)
				newest = g.Today(now, clock(i))
			}
			if newest == 20_000 && setBack == 0 {
				setBack = time.Duration(1+random.IntN(1500)) * ms
			}
		}
		if newest != 20_000 {
			t.Errorf("seed %d: the day is date %d, after %d rewinds", seed, newest.Date(), newest.Rewinds())
		}
	}
}

func TestACoverKeepsTheGapsNearToday(t *testing.T) {
	var weekdays []dateRange
	for monday := Date(7); monday < 700; monday += 7 {
		weekdays = append(weekdays, dateRange{monday, monday + 5})
	}
	set := cover(append(weekdays, only(699), only(1064)), 697)
	for date, want := range map[Date]bool{6: false, 7: true, 351: true, 697: true, 698: false, 699: true, 700: false, 1064: true, 1065: false} {
		if set.has(date) != want || set.len() > maxRanges {
			t.Errorf("date %d in %v: want %v", date, set.ranges(), want)
		}
	}
}

func TestAForgottenDateHasNoTokens(t *testing.T) {
	a := NewAccount(0, 0, roundLimit)
	for day := Day(1); day <= 2*keptRuns; day++ {
		a.Apply(0, Op{kind: opCharge, Day: day, Tokens: 1000})
	}
	if _, verdict := a.Admit(Inputs{Today: dayOf(1, 5), Board: NewBoard(0, roundLimit)}, charge(1)); verdict == Paid {
		t.Error("a date whose quota was spent, and then forgotten, paid for an edit")
	}
}
