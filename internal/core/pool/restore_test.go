//go:build !race

package pool

import (
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// These tests take one shard of the hostile model back to a backup. Each of the three shards begins with 12 tokens a day.

const modelPool = modelLimit - idleShare

func newRestoring(t *testing.T) *hostile {
	h := newHostile(t, 0, nil)
	for site, board := range h.boards { // So that the whole pool is as dry as the three shards are.
		board.Merge(Report{seq: 1, figures: figures{From: Address{modelShards, mesh.Site(site)}, Day: 1, spent: [mesh.Sites]int64{idleShare}}})
	}
	h.settle()
	return h
}

func (h *hostile) account(shard mesh.Shard, site mesh.Site) *Account {
	return h.shards[shard].accounts[site]
}

// insist asks until a request is paid, and reports whether it was.
func (h *hostile) insist(shard mesh.Shard, req Request) bool {
	for range 60 {
		a := h.account(shard, 0)
		if op, verdict := a.Admit(h.inputs(a), req); verdict == Paid {
			h.log(a, op)
			return true
		}
		h.work(a, req)
		h.deliver()
	}
	return false
}

func (h *hostile) mustPay(shard mesh.Shard, req Request) {
	h.t.Helper()
	if !h.insist(shard, req) {
		h.t.Fatalf("shard %d did not pay for %+v", shard, req)
	}
}

func (h *hostile) openDay(day Day) { h.today = [mesh.Sites]Day{day, day, day} }

func (h *hostile) wantCharged(date Date, tokens int64) {
	h.t.Helper()
	if err := h.check(); err != nil {
		h.t.Fatal(err)
	}
	if charged := h.charged()[date]; charged != tokens {
		h.t.Errorf("date %d: %d tokens are charged, want %d", date, charged, tokens)
	}
}

// The backup has a call's debt of 10. The provider then refused it, and another shard spent 6 of those tokens.
func TestADebtWhoseReportWasLostDoesNotOverspendItsDay(t *testing.T) {
	for name, restoredOn := range map[string]Day{"the same day": 1, "a later day": 3} {
		t.Run(name, func(t *testing.T) {
			h := newRestoring(t)
			h.mustPay(1, Request{Kind: Owe, Hold: "call", Tokens: 10, TTL: 30 * time.Second})
			h.saveOrRestore(1)
			h.mustPay(1, Request{Kind: ReportUsage, Hold: "call", TTL: time.Second})
			h.mustPay(2, charge(modelPool-4))
			h.openDay(restoredOn)
			h.saveOrRestore(1)
			h.settle()
			h.settle()

			h.wantCharged(1, modelPool)
			if overrun := h.account(1, 0).Totals(1).Overrun; overrun != 6 {
				t.Errorf("the overrun is %d, want 6", overrun)
			}
			h.openDay(4)
			h.mustPay(0, charge(1))
		})
	}
}

// A restart of all sites loses nothing, so a call that was running is charged in full to its day.
func TestADebtThatFitsItsPastDayIsChargedInFullOnANewTimeline(t *testing.T) {
	h := newRestoring(t)
	h.mustPay(1, Request{Kind: Owe, Hold: "call", Tokens: 10, TTL: 30 * time.Second})
	h.mustPay(2, charge(modelPool-10))
	h.saveOrRestore(1)
	h.openDay(3)
	h.saveOrRestore(1)
	h.settle()
	h.settle()
	h.wantCharged(1, modelPool)
}

// The taker's node is past midnight, so its check says nothing of the day that the restored shard is still on.
func TestACheckOfTomorrowsTransfersDoesNotEndTodaysDoubt(t *testing.T) {
	h := newRestoring(t)
	h.saveOrRestore(1)
	h.mustPay(2, charge(modelPool))
	h.settle()
	h.settle()
	h.saveOrRestore(1)
	h.ahead[2] = 1
	h.settle()
	h.spendQuotas()
	h.wantCharged(1, modelPool)
}

// Shard 1 gave tokens for later dates, when the limit was lowered. One such date has been opened since.
func TestWhatALostGiveBroughtToALaterDateIsPutBack(t *testing.T) {
	h := newRestoring(t)
	h.saveOrRestore(1)
	giver := h.account(1, 0)
	giver.Asked(h.now, Ask{From: Address{2, 0}, To: giver.self, day: 1, span: later, tokens: 3, ticket: 1})
	h.work(giver)
	h.deliver()
	h.deliver()
	h.openDay(2)
	h.mustPay(2, charge(1))
	if taken, _ := h.account(2, 0).applied.calendar.advanceOn(2); taken.taken[giver.self.index()] != 3 {
		t.Fatal("the tokens did not move")
	}
	h.saveOrRestore(1)
	h.settle()
	h.spendQuotas()
	h.wantCharged(2, modelPool)
}

// spendEarlyAfterABackup saves shard 1, and then has shard 2 spend all but two tokens of a date that two fast clocks open.
func spendEarlyAfterABackup(t *testing.T, day Day) *hostile {
	h := newRestoring(t)
	h.saveOrRestore(1)
	h.openDay(day)
	h.mustPay(2, charge(modelPool-2))
	return h
}

// Two fast clocks opened date 3, on which shard 1 gave all its tokens away. The backup is from before that.
func TestADateThatWasOpenedEarlyIsCheckedAfterARestore(t *testing.T) {
	h := spendEarlyAfterABackup(t, 3)
	h.openDay(dayOf(1, 1))
	h.mustPay(2, charge(1))
	h.saveOrRestore(1)
	h.settle()
	h.openDay(dayOf(1, 3))
	h.spendQuotas()
	h.settle()
	h.spendQuotas()
	h.wantCharged(3, modelPool)
}

// moveTokensForDays has a shard spend more than its share on more days than a book remembers.
func (h *hostile) moveTokensForDays(shard mesh.Shard, from Date) {
	for date := range Date(keptEndedDays + 1) {
		h.openDay(dayOf(1, from+date))
		h.mustPay(shard, charge(modelPool/2))
	}
}

// As above, but the taker has forgotten that day's transfers. What was left of the date is lost, and no other date suffers.
func TestADateWhoseTakesAreForgottenIsRefusedAfterARestore(t *testing.T) {
	h := spendEarlyAfterABackup(t, 30)
	h.moveTokensForDays(2, 2)
	forgetEarlyDays(h.shards[2].accounts[:]...)
	h.saveOrRestore(1)
	h.settle()
	for rewinds := range int64(2) {
		h.openDay(dayOf(1+rewinds, 30))
		h.settle()
		h.spendQuotas()
		h.wantCharged(30, modelPool-2)
		h.openDay(dayOf(1+rewinds, 31+Date(rewinds)))
		h.mustPay(1, charge(modelPool))
	}
}

// Here the restored shard goes on until it can no longer tell a lost give from one that it has forgotten.
func TestAGiveThatMayBeLostOrForgottenIsPutBack(t *testing.T) {
	h := spendEarlyAfterABackup(t, 30)
	h.openDay(dayOf(1, 1))
	h.mustPay(2, charge(1))
	h.saveOrRestore(1)
	h.settle()
	for date := range Date(keptEndedDays + 1) {
		h.openDay(dayOf(1, 2+date))
		giver := h.account(1, 0)
		giver.Asked(h.now, Ask{From: Address{0, 0}, To: giver.self, day: h.today[0], tokens: 1, ticket: 1})
		h.deliver()
	}
	h.openDay(dayOf(1, 30))
	h.settle()
	h.spendQuotas()
	if err := h.check(); err != nil {
		t.Fatal(err)
	}
}

// Date 1 was open when the timeline began, so it is checked when it comes back. That must not put date 30 in doubt.
func TestADateFirstOpenedAfterARestoreIsNeverRefused(t *testing.T) {
	h := newRestoring(t)
	h.saveOrRestore(1)
	h.saveOrRestore(1)
	h.settle()
	h.openDay(30)
	h.mustPay(2, charge(modelPool-2))
	h.openDay(dayOf(1, 1))
	h.settle()
	h.moveTokensForDays(2, 2)
	h.openDay(dayOf(1, 30))
	h.settle()
	h.mustPay(2, charge(2))
}

func TestABookWithoutFirstTakesVouchesOnlyForWhatItStillHas(t *testing.T) {
	h := newRestoring(t)
	h.mustPay(2, charge(modelPool))
	h.moveTokensForDays(2, 2)
	h.settle()
	old := h.account(2, 0).applied.clone()
	old.forgetFirstTakes()
	for date, want := range map[Date]bool{1: false, old.day.Date(): true, old.day.Date() + 1: true} {
		if got := old.remembersTakes(date); got != want {
			t.Errorf("date %d: its takes are remembered: %v", date, got)
		}
	}
}

// As when the taker has forgotten a date's transfers, but its book is of format 8, and was saved on the day on which that date came back.
func TestAnOldBookDoesNotVouchForAnOpenDateThatItCannotExplain(t *testing.T) {
	h := spendEarlyAfterABackup(t, 30)
	h.moveTokensForDays(2, 2)
	forgetEarlyDays(h.shards[2].accounts[:]...)
	h.openDay(dayOf(1, 30))
	h.mustPay(2, charge(0))
	h.settle()
	for _, a := range h.shards[2].accounts {
		a.applied.forgetFirstTakes()
		a.ForgetLogged()
	}
	h.saveOrRestore(1)
	h.settle()
	h.spendQuotas()
	h.wantCharged(30, modelPool-2)
}

// forgetFirstTakes makes a book what it would be if it had been read from format 8.
func (b *book) forgetFirstTakes() {
	for i := range b.calendar.runs {
		b.calendar.runs[i].firstTake = 0
	}
	b.decodeFirstTakes(wire.NewReader(nil))
}

// Days end, and dates are opened again, between the backups and the restores.
func TestRestoresAmidWrongClocksOverspendNoDate(t *testing.T) {
	t.Parallel()
	restoreAmidWrongClocks(t, *seeds*4, keptEndedDays, modelDates)
}

func TestRestoresAfterMoreDaysThanABookRemembersOverspendNoDate(t *testing.T) {
	t.Parallel()
	restoreAmidWrongClocks(t, *seeds, 3*keptEndedDays, 2*keptEndedDays)
}

// forgetEarlyDays does as a site that runs release 0.3, or takes a snapshot from one.
func forgetEarlyDays(accounts ...*Account) {
	for _, a := range accounts {
		a.applied.early, a.ahead.early = nil, nil
	}
}

func TestSitesThatDifferInTheirEarlyDaysOverspendNoDate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seeds) {
		h := newHostile(t, 2*seed, nil)
		for range 3 * keptEndedDays {
			h.passADay(2 * keptEndedDays)
			forgetEarlyDays(h.anyAccount())
		}
		h.settle()
		h.spendQuotas()
		if err := h.check(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func restoreAmidWrongClocks(t *testing.T, seeds, days, dates int) {
	for seed := range uint64(seeds) {
		h := newHostile(t, 2*seed, nil)
		for range days {
			h.passADay(dates)
		}
		h.settle()
		h.spendQuotas()
		if err := h.check(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// passADay has requests and restores, and ends by opening any of the first few dates.
func (h *hostile) passADay(dates int) {
	for range hostileSteps / 5 {
		h.step()
	}
	for range h.rand.IntN(4) {
		h.saveOrRestore(h.anyAccount().self.Shard)
	}
	for range h.rand.IntN(20) {
		h.deliver()
	}
	if h.rand.IntN(2) == 0 {
		h.spendQuotas()
	}
	day := h.today[0]
	next := day.On(Date(1 + h.rand.IntN(dates)))
	if next < day {
		next = dayOf(day.Rewinds()+1, next.Date())
	}
	h.openDay(next)
}

// Shard 2 does not run after the restore. The others hear the same whether or not it has spent their tokens, so they must wait for it.
func TestAShardThatDoesNotRunAfterARestoreMayHaveSpentEverything(t *testing.T) {
	var heard [2][]Report
	for spent, tokens := range []int64{0, modelPool} {
		h := newRestoring(t)
		h.saveOrRestore(0)
		h.saveOrRestore(1)
		h.mustPay(2, charge(tokens))
		h.saveOrRestore(0)
		h.saveOrRestore(1)
		board := NewBoard(0, modelLimit)
		board.ExpectOnly([]mesh.Shard{0, 1, 2})
		h.boards, h.now = [mesh.Sites]*Board{board, board, board}, mesh.Instant(0).Add(time.Hour)
		for i := range 10 * 2 * mesh.Sites {
			at := addressAt(i % (2 * mesh.Sites))
			h.work(h.account(at.Shard, at.Site))
			report, _ := h.account(at.Shard, at.Site).Report()
			board.Merge(report)
		}
		if _, verdict := h.account(1, 0).Admit(h.inputs(h.account(1, 0)), charge(1)); verdict != Frozen {
			t.Errorf("with %d tokens spent in the missing shard, the verdict is %d", tokens, verdict)
		}
		heard[spent] = board.Reports()
	}
	if !slices.EqualFunc(heard[0], heard[1], Report.Equal) {
		t.Errorf("the running shards could tell:\n%+v\n%+v", heard[0], heard[1])
	}
}
