package pool

import (
	"bytes"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// These are races too narrow for random faults to find. Each account starts with 1,000 tokens.
const roundLimit = 1000 * accounts

func TestOpsOnEitherSideOfMidnightCommute(t *testing.T) {
	tomorrow := Op{kind: opCharge, Day: 6, Tokens: 1}
	for _, op := range []Op{
		{kind: opCharge, Day: 5, Tokens: 10},
		{kind: opHold, Day: 5, Tokens: 10, hold: "h"},
		{kind: opGive, Day: 5, Tokens: 10},
		{kind: opGive, Day: 5, Tokens: 10, span: later, except: pack(only(5))},
		{kind: opTake, Day: 5, Tokens: 10},
		{kind: opTake, Day: 5, Tokens: 10, span: later, except: pack(only(5))},
		{kind: opTakeUpTo, Day: 5, Tokens: 10},
		{kind: opAdjust, Day: 5, Tokens: -10, standing: -10, except: pack(only(5))},
	} {
		a, b := NewAccount(0, 0, roundLimit), NewAccount(0, 1, roundLimit)
		a.Apply(0, op)
		a.Apply(1, tomorrow)
		b.Apply(1, tomorrow)
		b.Apply(0, op)
		if !bytes.Equal(bytesOf(a), bytesOf(b)) {
			t.Errorf("%+v: the quotas are %v in one order and %v in the other", op, a.applied.calendar.runs, b.applied.calendar.runs)
		}
	}
}

// One site's checkpoint had applied the first of these takes when it was converted, and the other's had not.
func TestTakesOfVersion01GainTheSameFromAnyCheckpoint(t *testing.T) {
	giver := Address{Shard: 1}
	after := func(taken int64, totals ...int64) int64 {
		balance := Balance{Quota: [mesh.Sites]int64{taken}, Taken: map[Address]int64{giver: taken}}
		account := (&Statement{Members: mesh.Everyone, Day: 5, Today: balance}).Account()
		for _, total := range totals {
			account.applied.apply(0, ImportedOp{Action: DoTake, Day: 5, Tokens: total, Peer: giver}.Op())
		}
		return account.applied.quota(0, today, 5)
	}
	if behind, ahead := after(100, 500, 700), after(500, 700); behind != 700 || ahead != 700 {
		t.Errorf("the quotas are %d and %d, want 700", behind, ahead)
	}
}

// A converted checkpoint of day 5 does not say what was taken on day 4, which a later entry of a slow site may name.
func TestATakeOfVersion01ForADayBeforeItsCheckpointGainsNothing(t *testing.T) {
	account := (&Statement{Members: mesh.Everyone, Day: 5}).Account()
	account.applied.apply(0, ImportedOp{Action: DoTake, Day: 4, Tokens: 500, Peer: Address{Shard: 1}}.Op())
	for _, day := range []Day{4, dayOf(1, 4), 5, 6} {
		if quota := account.applied.quota(0, today, day); quota != 0 {
			t.Errorf("day %d has %d tokens", day, quota)
		}
	}
}

// The giver's checkpoint is of day 4, and the taker's of day 5. The clocks then go back, and another shard asks the taker for tokens.
func TestTokensTakenBeforeACheckpointOfVersion01AreNotTakenAgainAndPassedOn(t *testing.T) {
	again, board := dayOf(1, 4), NewBoard(0, roundLimit)
	convert := func(shard mesh.Shard, s Statement) *Account {
		s.Members = mesh.Everyone
		account := NewAccount(shard, 0, roundLimit)
		if err := account.Decode(wire.NewReader(bytesOf(s.Account()))); err != nil {
			t.Fatal(err)
		}
		return account
	}
	taker := convert(2, Statement{Day: 5})
	giver := convert(1, Statement{Day: 4, Today: Balance{Given: map[Address]int64{taker.self: 500}}})
	v := Inputs{Today: again, Present: mesh.Everyone, Board: board}
	giver.Steer(v, nil)
	report, _ := giver.Report()
	board.Merge(report)

	taker.Asked(0, Ask{From: Address{Shard: 3}, To: taker.self, day: again, tokens: 500, ticket: 1})
	ops, _ := taker.Steer(v, nil)
	for _, op := range ops {
		if op.kind == opGive {
			t.Errorf("it gives %d tokens that it may have spent", op.Tokens)
		}
	}
}

// One site made the hold and another closed it. A checkpoint that has applied both keeps only the charge.
func TestDrawsOfVersion01AreTheSameFromAnyCheckpoint(t *testing.T) {
	bot := SpenderOf("lease", "bot")
	var w wire.Writer
	ImportedOp{Action: DoCharge, Day: 5, Tokens: 30, Hold: "h", Copy: 2, Frees: 100, Spender: bot}.Op().Encode(&w)
	charge := DecodeOp(wire.NewReader(w))

	before := (&Statement{Members: mesh.Everyone, Day: 5}).Account()
	before.applied.apply(2, ImportedOp{Action: DoHold, Day: 5, Tokens: 100, Hold: "h", Spender: bot}.Op())
	before.applied.apply(1, charge)
	between := (&Statement{
		Members: mesh.Everyone, Day: 5, Days: []DayStatement{{Day: 5, Held: 100}}, Holds: []OpenHold{{ID: "h", Maker: 2, Tokens: 100, Spender: bot}},
	}).Account()
	between.applied.apply(1, charge)
	after := &Statement{Members: mesh.Everyone, Day: 5, Days: []DayStatement{{Day: 5, BySite: [mesh.Sites]int64{1: 30}}}}
	if !after.Account().applied.history.drawsLost(5) {
		t.Error("a ledger that lacks the charge is believed")
	}
	after.CountCharge(1, charge)
	for i, a := range []*Account{before, between, after.Account()} {
		if room := a.applied.roomUnder(bot, 300, 5).room; room != [mesh.Sites]int64{100, 70, 100} {
			t.Errorf("checkpoint %d leaves the sites %v", i, room)
		}
	}
}

// The giver has had its tokens for day 6, so the taker must not get them for day 6 too.
func TestLaterDaysTokensAreNotTakenEarly(t *testing.T) {
	giver, taker, board := NewAccount(1, 0, roundLimit), NewAccount(2, 0, roundLimit), NewBoard(0, roundLimit)
	giver.Apply(0, Op{kind: opGive, Day: 6, Tokens: 10, span: later, peer: taker.self, except: pack(only(6))})
	report, _ := giver.Report()
	board.Merge(report)
	if ops, _ := taker.Steer(Inputs{Today: 5, Board: board}, nil); len(ops) != 1 || ops[0].Day != 6 {
		t.Errorf("got %+v, want one take on day 6", ops)
	}
}

func TestAHoldIsPassedToOneSite(t *testing.T) {
	a := NewAccount(0, 0, roundLimit)
	v := Inputs{Wall: time.UnixMilli(1), Today: 5, Board: NewBoard(0, roundLimit)}
	a.Apply(0, Op{kind: opHold, Day: 5, Tokens: 10, hold: "h", at: 1000})
	for site := range mesh.SiteSetOf(1, 2).All() {
		a.Asked(v.Now, Ask{From: Address{0, site}, To: a.self, day: 5, hold: "h"})
	}
	if ops, _ := a.Steer(v, nil); len(ops) != 1 || ops[0].kind != opPassHold {
		t.Errorf("got %+v, want one pass", ops)
	}
}

func TestARefundToADroppedSiteCanBeSpent(t *testing.T) {
	a, old := NewAccount(0, 0, roundLimit), Op{kind: opCharge, Day: 5, Tokens: 1000}
	v := Inputs{Today: 5, Board: NewBoard(0, roundLimit)}
	a.Apply(2, old)
	a.Begin(2, mesh.SiteSetOf(0, 1))
	a.Refund(2, old)
	_, all := a.Admit(v, charge(2000))
	_, more := a.Admit(v, charge(2001))
	if all != Paid || more != Wait {
		t.Errorf("verdicts %d and %d, want half of the shard's 2,000 and the refund, and no more", all, more)
	}
}

func TestOnlyTheFirstInLineWaitsLongForTheLastTokens(t *testing.T) {
	v := Inputs{Today: 5, Board: NewBoard(0, roundLimit)}
	spender, first, second := NewAccount(0, 0, roundLimit), NewAccount(1, 0, roundLimit), NewAccount(2, 0, roundLimit)
	post := func(a *Account) {
		report, _ := a.Report()
		v.Board.Merge(report)
	}
	for i, a := range []*Account{first, second} {
		v.Wall = time.UnixMilli(int64(1 + i))
		a.Steer(v, []Request{charge(1001)})
		post(a)
	}
	outranked := func(a *Account) bool {
		_, verdict := a.Admit(v, charge(1001))
		return verdict == Outranked
	}
	if outranked(second) {
		t.Error("an account gives up while the pool is full")
	}
	spender.Apply(0, Op{kind: opCharge, Day: 5, Tokens: roundLimit - 1500})
	if post(spender); outranked(first) || !outranked(second) {
		t.Errorf("outranked: the first %v, the second %v", outranked(first), outranked(second))
	}
	second.Apply(1, Op{kind: opHold, Day: 5, Tokens: 100, hold: "h"})
	if _, verdict := second.Admit(v, settle("h", 100)); verdict != Pending {
		t.Errorf("verdict %d for an edit that waits only for its hold", verdict)
	}
}

// Site 2 passes a hold, while site 0 makes and pays a debt of the same ID. The pass may come between those two, or not.
func TestAPassOfAHoldLeavesADebtOfTheSameIDAlone(t *testing.T) {
	v := Inputs{Wall: time.UnixMilli(1), Today: 5, Board: NewBoard(0, roundLimit)}
	keeper, other := NewAccount(0, 2, roundLimit), NewAccount(0, 1, roundLimit)
	hold := Op{kind: opHold, Day: 5, Tokens: 10, hold: "h", at: 1000}
	owe, pay := Op{kind: opOwe, Day: 5, Tokens: 3, hold: "h", at: 1000}, Op{kind: opPay, Day: 5, Tokens: 3, hold: "h", frees: 3}
	keeper.Apply(2, hold)
	keeper.Asked(v.Now, Ask{From: other.self, To: keeper.self, day: 5, hold: "h"})
	passes, _ := keeper.Steer(v, nil)

	keeper.Apply(0, owe)
	keeper.Apply(2, passes[0])
	keeper.Apply(0, pay)
	other.Apply(2, hold)
	other.Apply(0, owe)
	other.Apply(0, pay)
	other.Apply(2, passes[0])
	if !bytes.Equal(bytesOf(keeper), bytesOf(other)) {
		t.Errorf("one site has %+v, and the other %+v", *keeper.applied.holds.find("h"), *other.applied.holds.find("h"))
	}
}
