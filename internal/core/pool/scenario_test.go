package pool

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func charge(tokens int64) Request { return Request{Tokens: tokens} }

func settle(hold string, tokens int64) Request { return Request{Tokens: tokens, Hold: hold} }

func reserve(hold string, tokens int64, ttl time.Duration) Request {
	return Request{Kind: Reserve, Tokens: tokens, Hold: hold, TTL: ttl}
}

func setLimit(limit int64) Request { return Request{Kind: SetLimit, Tokens: limit} }

// must sends a request to a site's replica of the limit's shard, and requires an outcome.
func (w *world) must(want outcome, site mesh.Site, req Request) *call {
	w.t.Helper()
	c := w.call(LimitShard, site, req)
	if c.outcome != want {
		w.fatalf("%+v at site %d: %q after %v, want %q", req, site, c.outcome, c.waited, want)
	}
	return c
}

// shows requires that every member soon reports these totals for today.
func (w *world) shows(sites mesh.SiteSet, limit, spent, held int64) {
	w.t.Helper()
	w.run(700 * ms)
	for s := range sites.All() {
		if t, _ := w.sites[s].board.Totals(w.today()); t.Limit != limit || t.Spent != spent || t.Held != held {
			w.fatalf("site %d shows %+v, want limit %d, spent %d, held %d", s, t, limit, spent, held)
		}
	}
}

func (w *world) awaitMidnight() {
	for day := w.today(); w.today() == day; {
		w.run(step)
	}
	w.run(150 * ms)
}

func TestOneEditCostsTheWholePool(t *testing.T) {
	for _, limit := range []int64{1, 191, 1000, 15_000_000, 1<<63 - 1} {
		for site := range mesh.Everyone.All() {
			w := newWorld(t, 1, limit, longDay)
			if c := w.call(40, site, charge(limit)); c.outcome != acknowledged || c.waited > 350*ms {
				t.Errorf("limit %d, site %d: %s after %v, want one round trip", limit, site, c.outcome, c.waited)
			}
		}
	}
}

func TestASequentialClientGetsEveryToken(t *testing.T) {
	for _, test := range []struct{ limit, cost int64 }{{10, 1}, {1000, 100}, {1000, 7}, {10_000, 180}, {15_000_000, 1_000_000}} {
		for _, roam := range []int{0, 1} {
			t.Run(fmt.Sprint(test, roam), func(t *testing.T) {
				w := newWorld(t, 1, test.limit, longDay)
				var calls []*call
				var longest time.Duration
				for n := range int(test.limit / test.cost) {
					c := w.call(mesh.Shard(roam*n%5), mesh.Site((2+roam*n)%mesh.Sites), charge(test.cost))
					if c.outcome != acknowledged || c.waited > time.Second {
						t.Fatalf("edit %d %s after %v", n, c.outcome, c.waited)
					}
					calls, longest = append(calls, c), max(longest, c.waited)
				}
				t.Logf("%.0f%% waited, at most %v", 100*waits(calls), longest)
				w.must(refused, 2, charge(test.cost))
			})
		}
	}
}

func TestRivalsForTheLastTokensDoNotBlockEachOther(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed, 1000, longDay)
		var calls []*call
		for range 12 {
			at := addressAt(w.rand.IntN(accounts))
			calls = append(calls, w.submit(at.Shard, at.Site, &call{Request: charge(450)}))
			w.run(step * time.Duration(seed%4))
		}
		w.await(calls...)
		counts := map[outcome]int{}
		for _, c := range calls {
			counts[c.outcome]++
		}
		if counts[acknowledged] != 2 || counts[refused] != 10 {
			t.Errorf("seed %d: %v, want 2 acknowledged and 10 refused", seed, counts)
		}
	}
}

func TestTheWholePoolCanBeHadJustAfterASiteIsLost(t *testing.T) {
	for lost := range mesh.Everyone.All() {
		w := newWorld(t, 1, 1000, longDay)
		w.isolate(lost)
		c := w.must(acknowledged, (lost+1)%mesh.Sites, charge(1000))
		t.Logf("without site %d: waited %v", lost, c.waited)
	}
}

func TestTokensOnTheirWayToALostSiteAreNotStranded(t *testing.T) {
	w := newWorld(t, 1, 1000, longDay)
	w.submit(9, 2, &call{Request: charge(1000)})
	w.run(125 * ms) // Every account has given, and none of it has arrived.
	w.isolate(2)
	w.must(acknowledged, 1, charge(1000))
}

func TestOneBrokenLinkStrandsNothing(t *testing.T) {
	w := newWorld(t, 1, 1000, longDay)
	w.cut[0][2], w.cut[2][0] = true, true
	w.must(acknowledged, 2, charge(1000))
}

// The old tail: a site logs a debit alone, and the others spend the same tokens.
func TestAnOldTailIsNotCharged(t *testing.T) {
	w := newWorld(t, 1, 1000, longDay)
	w.isolate(0)
	alone := w.submit(LimitShard, 0, &call{Request: charge(5)})
	w.must(acknowledged, 1, charge(1000))
	w.heal()
	w.shows(mesh.Everyone, 1000, 1000, 0)
	if alone.outcome == acknowledged {
		t.Error("a site that was cut off acknowledged an edit")
	}
}

// Tomorrow: a view change must re-split a day that only one site has begun.
func TestAViewChangeDoesNotRefillTomorrow(t *testing.T) {
	w := newWorld(t, 1, 1000, 5*time.Second)
	w.awaitMidnight()
	w.must(acknowledged, 0, charge(5))
	w.changeView(LimitShard, mesh.SiteSetOf(1, 2))
	w.must(acknowledged, 1, charge(995))
	w.must(refused, 1, charge(1))
}

// Old credit: a refund counts once, on whichever side of a view change it falls.
func TestADuplicateIsChargedOnce(t *testing.T) {
	for _, meetAfter := range []time.Duration{0, 50 * ms, 500 * ms} {
		w := newWorld(t, 1, 192_000, longDay)
		for site := range mesh.Everyone.All() {
			w.submit(LimitShard, site, &call{Request: charge(900), id: 1})
		}
		w.run(meetAfter)
		w.changeView(LimitShard, mesh.SiteSetOf(0, 1))
		w.shows(mesh.Everyone, 192_000, 900, 0)
		w.checkNothingStranded()
	}
}

func TestARetryOfTheLastEditIsNotRefused(t *testing.T) {
	w := newWorld(t, 1, 1000, longDay)
	w.await(w.submit(7, 0, &call{Request: charge(1000), id: 1}))
	retry := w.submit(7, 2, &call{Request: charge(1000), id: 1})
	if w.await(retry); retry.outcome != acknowledged || retry.waited == 0 {
		t.Errorf("the retry %s after %v, want it to wait for the first copy", retry.outcome, retry.waited)
	}
}

func TestEachDayHasItsOwnTokens(t *testing.T) {
	w := newWorld(t, 1, 1000, time.Second)
	for n := range 6 {
		w.awaitMidnight()
		if c := w.must(acknowledged, mesh.Site(n%mesh.Sites), charge(1000)); c.day != w.today() {
			t.Fatalf("charged to day %d on day %d", c.day, w.today())
		}
	}
}

func TestAnEditJustAfterMidnightIsNotRefused(t *testing.T) {
	w := newWorld(t, 1, 1000, 2*time.Second)
	for site := range mesh.Everyone.All() {
		w.submit(LimitShard, site, &call{Request: charge(w.audit.free(w.today()))})
		w.run(2*time.Second - time.Duration(w.now)%(2*time.Second) - step)
		w.must(refused, site, charge(1))
		w.run(step)
		c := w.must(acknowledged, site, charge(1000))
		t.Logf("site %d waited %v", site, c.waited)
	}
}

func TestAHoldPaysForItsEditAtAnySite(t *testing.T) {
	for site := range mesh.Everyone.All() {
		w := newWorld(t, 1, 1000, longDay)
		w.must(acknowledged, 0, reserve("h", 600, time.Minute))
		w.must(acknowledged, 1, charge(400))
		w.shows(mesh.Everyone, 1000, 400, 600)
		w.must(refused, site, charge(1))
		w.must(refused, site, settle("h", 601))
		w.must(acknowledged, site, settle("h", 500))
		w.shows(mesh.Everyone, 1000, 900, 0)
		w.must(refused, site, settle("h", 101))
		w.must(refused, site, reserve("h", 1, time.Minute)) // A late repeat is refused, though the pool covers it.
		w.shows(mesh.Everyone, 1000, 900, 0)
	}
}

func TestAHoldOutlivesItsSite(t *testing.T) {
	w := newWorld(t, 1, 1000, longDay)
	w.must(acknowledged, 0, reserve("h", 1000, time.Minute))
	w.isolate(0)
	w.submit(LimitShard, 0, &call{Request: settle("h", 1000)})
	w.must(acknowledged, 2, settle("h", 900))
	w.shows(mesh.SiteSetOf(1, 2), 1000, 900, 0)
}

func TestAReservationSentToEverySiteHoldsOnce(t *testing.T) {
	w := newWorld(t, 1, 192_000, longDay)
	for site := range mesh.Everyone.All() {
		w.submit(LimitShard, site, &call{Request: reserve("h", 500, time.Minute)})
	}
	w.shows(mesh.Everyone, 192_000, 0, 500)
	if hold, ok := w.replica(LimitShard, 2).account.Hold(Inputs{Board: NewBoard(2, 0)}, "h"); !ok || hold.Tokens != 500 || hold.Day != w.today() {
		t.Errorf("the hold is %+v, %v", hold, ok)
	}
	w.must(acknowledged, 2, Request{Kind: Release, Hold: "h"})
	w.shows(mesh.Everyone, 192_000, 0, 0)
}

func TestAHoldEndsAtItsExpiryOrAtMidnight(t *testing.T) {
	w := newWorld(t, 1, 1000, 10*time.Second)
	w.must(acknowledged, 0, reserve("brief", 300, 2*time.Second))
	w.must(acknowledged, 1, reserve("long", 700, time.Hour))
	w.run(2 * time.Second)
	w.shows(mesh.Everyone, 1000, 0, 700)
	w.awaitMidnight()
	w.shows(mesh.Everyone, 1000, 0, 0)
	w.must(acknowledged, 2, settle("long", 650))
	w.shows(mesh.Everyone, 1000, 650, 0)
}

func TestTheLimitChangesForTodayAndLaterDays(t *testing.T) {
	w := newWorld(t, 1, 1000, 20*time.Second)
	w.must(acknowledged, 0, charge(300))
	w.must(acknowledged, 0, reserve("h", 100, time.Hour))
	w.must(refused, 2, setLimit(399))
	w.must(acknowledged, 2, setLimit(400))
	w.shows(mesh.Everyone, 400, 300, 100)
	w.must(refused, 1, charge(1))
	w.awaitMidnight()
	w.checkNothingStranded()

	w.must(acknowledged, 1, setLimit(15_000_000))
	w.shows(mesh.Everyone, 15_000_000, 400, 0)
	w.run(2 * time.Second)
	for range 2 { // The new tokens spread out, today's and tomorrow's.
		if c := w.call(33, 2, charge(300)); c.waited > 0 {
			t.Errorf("a cold document waited %v", c.waited)
		}
		w.awaitMidnight()
	}
	w.checkTotals()
	w.checkNothingStranded()
}

func TestAdministratorsTakeTurns(t *testing.T) {
	w := newWorld(t, 1, 1000, longDay)
	var calls []*call
	for site, limit := range []int64{5000, 10, 7000} {
		calls = append(calls, w.submit(LimitShard, mesh.Site(site), &call{Request: setLimit(limit)}))
	}
	w.await(calls...)
	for _, c := range calls {
		if c.outcome != acknowledged {
			t.Errorf("%+v %s", c.Request, c.outcome)
		}
	}
	w.checkTotals()
	w.checkNothingStranded()
}

func TestTheLimitFallsUnderLoad(t *testing.T) {
	w := newWorld(t, 1, 1e12, longDay)
	peak := load{1400, [3]float64{1, 1, 8}, oneDocument}
	calls := w.offer(peak, time.Second)
	lower := w.submit(LimitShard, 1, &call{Request: setLimit(1_500_000)})
	calls = append(calls, w.offer(peak, 3*time.Second)...)
	w.await(calls...)
	for _, c := range append(calls, lower) {
		if c.outcome != acknowledged {
			t.Fatalf("%+v %s", c.Request, c.outcome)
		}
	}
	t.Logf("the change waited %v, and %.1f%% of the edits waited", lower.waited, 100*waits(calls))
	w.checkNothingStranded()
}

// Accounts that have just given their all must not refill from those that the ask has yet to reach.
func TestTheWholePoolComesInOneRoundOnUnevenLinks(t *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(t, seed, 15_000_000, longDay)
		w.jitter = 50 * ms
		if c := w.must(acknowledged, mesh.Site(seed%mesh.Sites), charge(15_000_000)); c.waited >= askLife {
			t.Errorf("seed %d: waited %v", seed, c.waited)
		}
	}
}
