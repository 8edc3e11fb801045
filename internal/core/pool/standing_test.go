//go:build !race

package pool

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const loweredBy = 9

// spendAnEarlyDate spends date 3 up to what the limit will be lowered to, leaves the rest in shard 1, and goes back to date 1.
func spendAnEarlyDate(t *testing.T) *hostile {
	h := newRestoring(t)
	h.openDay(3)
	h.mustPay(LimitShard, charge(modelPool-loweredBy))
	h.mustPay(1, Request{Kind: Reserve, Hold: "h", Tokens: loweredBy, TTL: time.Minute})
	h.mustPay(1, Request{Kind: Release, Hold: "h"})
	h.beginView(1, mesh.Everyone)
	h.openDay(dayOf(1, 1))
	h.settle()
	return h
}

// Site 1's node hears nothing of shard 0 from before the limit is lowered until after the date has come back.
func TestALoweredLimitBindsWhereItsReportIsLate(t *testing.T) {
	h := spendAnEarlyDate(t)
	old := h.boards[1].Reports()
	h.mustPay(LimitShard, setLimit(modelLimit-loweredBy))
	h.settle()

	heard := h.boards[1].Reports()
	h.boards[1] = NewBoard(1, modelLimit)
	for _, r := range old {
		h.boards[1].Merge(r)
	}
	for _, r := range heard {
		if r.From.Shard != LimitShard {
			h.boards[1].Merge(r)
		}
	}
	h.openDay(dayOf(1, 3))
	h.ask(h.account(1, 1), charge(1))
	h.settle()
	h.spendQuotas()
	h.wantCharged(3, modelPool-loweredBy)
	h.openDay(dayOf(1, 4))
	h.mustPay(1, charge(modelPool-loweredBy))
}

// The date comes back before site 1's replica of shard 0 has applied the change, so its report of the day proves nothing.
func TestADateThatComesBackJustAfterALoweringKeepsToIt(t *testing.T) {
	h := spendAnEarlyDate(t)
	h.mustPay(LimitShard, setLimit(modelLimit-loweredBy))
	h.openDay(dayOf(1, 3))
	lagging := h.account(LimitShard, 1)
	h.work(lagging)
	report, _ := lagging.Report()
	h.boards[1].Merge(report)
	h.ask(h.account(1, 1), charge(1))
	h.wantCharged(3, modelPool-loweredBy)
}

// Sites 1 and 2 are on the date, and have all that is committed. Site 0 is not there yet, and lowers the limit.
func TestALoweringAtASiteThatIsLateForTheDateBindsIt(t *testing.T) {
	h := spendAnEarlyDate(t)
	lowering := setLimit(modelLimit - loweredBy)
	for range 10 {
		h.work(h.account(LimitShard, 0), lowering)
		h.deliver()
	}
	h.today[1] = dayOf(1, 3)
	h.work(h.account(LimitShard, 1))
	report, _ := h.account(LimitShard, 1).Report()
	h.boards[1].Merge(report)
	h.ask(h.account(LimitShard, 0), lowering)
	if limit := h.account(LimitShard, 0).Totals(dayOf(1, 1)).Limit; limit != lowering.Tokens {
		t.Fatalf("the limit is still %d", limit)
	}
	h.ask(h.account(1, 1), charge(1))
	h.wantCharged(3, modelPool-loweredBy)
}

// Before any rewind, nobody makes a change again. Here the board names tomorrow just after the account has read its day.
func TestAChangeOfTheLimitSkipsNoComingDateBeforeARewind(t *testing.T) {
	a, v := NewAccount(LimitShard, 0, modelLimit), Inputs{Today: 1, Board: NewBoard(0, modelLimit)}
	v.Board.opened = pack(only(2))
	if _, verdict := a.Admit(v, setLimit(modelLimit-1)); verdict != Pending {
		t.Errorf("on the day before, the verdict is %d", verdict)
	}
	v.Today = 2
	if _, verdict := a.Admit(v, setLimit(modelLimit-1)); verdict != Paid {
		t.Errorf("on that day, the verdict is %d", verdict)
	}
}

// rewoundEvening returns a world whose day has gone back, just before a midnight.
func rewoundEvening(t *testing.T) *world {
	const period = 8 * time.Second
	w := newWorld(t, 0, 1_000_000, period)
	w.twoClocksErr = true
	for _, skew := range []time.Duration{3 * period, 0} {
		w.sites[1].skew, w.sites[2].skew = skew, skew
		w.run(3700 * ms)
	}
	if w.today().Rewinds() == 0 {
		t.Fatal("the day did not go back")
	}
	return w
}

func (w *world) wantPromptEditAfter(yesterday Day) {
	if c := w.call(17, 1, charge(1)); c.outcome != acknowledged || c.day <= yesterday || c.waited > 1500*ms {
		w.t.Errorf("an edit just after midnight %s after %v, on day %d", c.outcome, c.waited, c.day)
	}
}

// The site whose log begins each day is lost just before midnight. The other two wait for one view change, and no longer.
func TestTwoSitesBeginADayWithoutTheLimitsOwner(t *testing.T) {
	w := rewoundEvening(t)
	yesterday := w.today()
	w.isolate(0)
	w.run(200 * ms)
	w.wantPromptEditAfter(yesterday)
}

// That site is slow, but heard, so no view leaves it out.
func TestTwoSitesDoNotWaitAtMidnightForASlowOwnerOfTheLimit(t *testing.T) {
	w := rewoundEvening(t)
	w.slow[0] = 900 * ms
	w.run(w.period)
	yesterday := w.today()
	w.run(200 * ms)
	w.wantPromptEditAfter(yesterday)
}

// The others take the right back only once it has been used.
func TestASlowSiteCanStillChangeTheLimit(t *testing.T) {
	w := rewoundEvening(t)
	w.slow[0] = 300 * ms
	w.run(w.period / 4)
	if c := w.call(LimitShard, 0, setLimit(2_000_000)); c.outcome != acknowledged {
		t.Errorf("the raise %s after %v", c.outcome, c.waited)
	}
}

// There is no time left to take the right from it. Its entry is then on its way, or it is silent for long enough to be dropped.
func TestTwoSitesWaitBrieflyForAnOwnerOfTheLimitThatTurnsSlowAtMidnight(t *testing.T) {
	for _, added := range []time.Duration{900 * ms, 2 * time.Second} {
		for before := time.Duration(0); before < 2*time.Second; before += 400 * ms {
			w := rewoundEvening(t)
			w.run(w.period - before)
			w.slow[0] = added
			w.run(before)
			yesterday := w.today()
			w.run(200 * ms)
			w.wantPromptEditAfter(yesterday)
		}
	}
}

// Lowerings move tokens for later dates, and destroy them, so a lost give has nothing left to be put back from.
func TestLoweringsAmidRestoresAndWrongClocksOverspendNoDate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		h := newHostile(t, 2*seed, nil)
		for range keptEndedDays {
			h.passADay(modelDates)
			h.insist(LimitShard, setLimit(h.account(LimitShard, 0).ahead.history.standingLimit()-2))
			h.deliver()
			for date, tokens := range h.charged() {
				limits := h.account(LimitShard, 0)
				if limit := limits.Totals(limits.applied.day.On(date)).Limit - idleShare; tokens > limit {
					t.Fatalf("seed %d: date %d: %d tokens are charged, of %d", seed, date, tokens, limit)
				}
			}
		}
	}
}

// A site may report a day before it has applied a lowering of the limit that was made on an earlier one.
func TestAfterARewindOnlyTheOwnersChangeBeginsADay(t *testing.T) {
	today := rewoundEvening(t).today()
	b := NewBoard(0, modelLimit)
	report := &b.reports[Address{LimitShard, 0}.index()]
	report.seq, report.Day, report.limitDay = 1, today, today-1
	if _, awaited := b.awaitedLimit(today); !awaited {
		t.Error("a report that lacks the day's first change begins it")
	}
	report.limitDay = today
	if _, awaited := b.awaitedLimit(today); awaited {
		t.Error("a report that has it does not")
	}
}
