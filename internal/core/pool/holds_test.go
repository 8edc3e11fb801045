package pool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// inputsAt is a moment of day 5, at which both clocks show the same.
func inputsAt(t time.Duration) Inputs {
	return Inputs{Now: mesh.Instant(t), Wall: time.Unix(0, int64(t)), Today: 5, Board: NewBoard(0, roundLimit)}
}

func holdOp(expires time.Duration) Op {
	return Op{kind: opHold, Day: 5, Tokens: 10, hold: "h", at: expires.Milliseconds()}
}

// steered runs a cycle, and returns its ops once they are applied.
func steered(a *Account, at time.Duration, waiting ...Request) []Op {
	ops, _ := a.Steer(inputsAt(at), waiting)
	for _, op := range ops {
		a.Apply(a.self.Site, op)
	}
	return ops
}

func expectHold(t *testing.T, a *Account, expires time.Duration) {
	t.Helper()
	if hold, ok := a.Hold(inputsAt(0), "h"); !ok || hold.Expires.UnixNano() != int64(expires) {
		t.Errorf("the hold is %+v, %v; want it to stand until %v", hold, ok, expires)
	}
}

// All clocks are right, but the farthest site hears the others 80 and 120 ms late.
func TestAHoldLastsAsLongAsWasAsked(t *testing.T) {
	v, gate := inputsAt(time.Hour), NewGate(2, longDay)
	now := v.Wall
	for site, delay := range delays[2][:2] {
		gate.Heard(v.Now.Add(-2*delay), v.Now, mesh.Site(site), now.Add(-delay))
	}
	v.Wall, v.WallLag, v.WallUnconfirmed = gate.Wall(v.Now, now)
	op, _ := NewAccount(0, 2, roundLimit).Admit(v, reserve("h", 10, 3*time.Second))
	if lasts := time.UnixMilli(op.at).Sub(now); v.Wall.After(now) || lasts < 3*time.Second || lasts > 3100*ms {
		t.Errorf("a hold of 3 s lasts %v, by a clock that is %v behind", lasts, now.Sub(v.Wall))
	}
}

// The keeper's clock is an hour fast, and after a pause its readings of the other clocks are too old to count.
func TestOneFastClockDoesNotFreeAHoldAfterAPause(t *testing.T) {
	a, gate := NewAccount(0, 0, roundLimit), NewGate(0, longDay)
	a.Apply(0, holdOp(10*time.Second))
	hear := func(at time.Duration) {
		v := inputsAt(at)
		gate.Heard(v.Now, v.Now, 1, v.Wall)
	}
	heldAfterCycle := func(at time.Duration) int64 {
		v := inputsAt(at)
		v.Wall, v.WallLag, v.WallUnconfirmed = gate.Wall(v.Now, v.Wall.Add(time.Hour))
		ops, _ := a.Steer(v, nil)
		for _, op := range ops {
			a.Apply(0, op)
		}
		return a.Totals(5).Held
	}
	hear(time.Second)
	if heldAfterCycle(5*time.Second) != 10 {
		t.Error("the hold was freed 5 s early")
	}
	hear(11 * time.Second)
	if heldAfterCycle(11*time.Second) != 0 {
		t.Error("the hold stands, though two clocks say that it has expired")
	}
}

func TestAHoldDoesNotExpireUnderTheEditThatWaitedForIt(t *testing.T) {
	a := NewAccount(0, 0, roundLimit)
	a.Apply(2, holdOp(time.Second))
	a.Apply(2, Op{kind: opPass, Day: 5, hold: "h", copy: 2, peer: a.self})
	steered(a, 2*time.Second, settle("h", 10))
	expectHold(t, a, time.Second)
	if steered(a, 3*time.Second); a.Totals(5).Held != 0 {
		t.Error("the hold outlives the edit's wait")
	}
}

func TestAnEditThatCameJustInTimeGetsItsHoldFromAnotherSite(t *testing.T) {
	a, arrives := NewAccount(0, 2, roundLimit), time.Second-ms+delays[0][2]
	a.Apply(2, holdOp(time.Second))
	a.Asked(mesh.Instant(arrives), Ask{From: Address{0, 0}, To: a.self, day: 5, hold: "h"})
	if ops := steered(a, arrives); len(ops) != 1 || ops[0].kind != opPassHold {
		t.Errorf("got %+v, want one pass", ops)
	}
}

// Site 0 gave no answer, so the client asked site 1, and was told of that copy.
func TestAnEarlierCopyDoesNotCutAHoldShort(t *testing.T) {
	for _, expiredUnaware := range []bool{false, true} {
		a := NewAccount(0, 0, roundLimit)
		if a.Apply(0, holdOp(time.Second)); expiredUnaware {
			steered(a, 2*time.Second)
		}
		a.Apply(1, holdOp(4*time.Second))
		expectHold(t, a, 4*time.Second)
		if steered(a, 3*time.Second); a.Totals(5).Held != 10 {
			t.Errorf("%d tokens are held", a.Totals(5).Held)
		}
		expectHold(t, a, 4*time.Second)
	}
}

func TestAnExpiredHoldIsNotGivenToARepeat(t *testing.T) {
	a, repeat := NewAccount(0, 0, roundLimit), reserve("h", 10, time.Second)
	a.Apply(0, holdOp(time.Second))
	if _, verdict := a.Admit(inputsAt(time.Second), repeat); verdict != Pending {
		t.Errorf("verdict %d while the expired hold is kept", verdict)
	}
	steered(a, 2*time.Second, repeat)
	op, _ := a.Admit(inputsAt(2*time.Second), repeat)
	a.Apply(0, op)
	expectHold(t, a, 3*time.Second)
}

func TestHoldsThatExpireTogetherAreDiscardedInBatches(t *testing.T) {
	a := NewAccount(0, 0, roundLimit)
	for i := range 1000 {
		a.Apply(0, Op{kind: opHold, Day: 5, Tokens: 1, hold: fmt.Sprint(i), at: 1000 + int64(i%2)*time.Hour.Milliseconds()})
	}
	for held := int64(1000); held > 500; {
		ops := steered(a, 2*time.Second)
		if held -= int64(len(ops)); len(ops) == 0 || len(ops) > maxDiscards || a.Totals(5).Held != held {
			t.Fatalf("%d ops in one cycle leave %d tokens held", len(ops), a.Totals(5).Held)
		}
	}
	if ops := steered(a, 2*time.Second); len(ops) != 0 {
		t.Errorf("%d holds are discarded early", len(ops))
	}
}

// The indexes and the tally are kept up change by change. Here they are compared with a count from scratch.
func TestTheIndexesOfHoldsAgreeWithAScan(t *testing.T) {
	holders := []Holder{{Name: "a", Credential: "1"}, {Name: "a", Credential: "2", IssuedMS: 7}, {Name: "b"}}
	random, a, v := rand.New(rand.NewPCG(1, 2)), NewAccount(0, 0, roundLimit), inputsAt(0)
	for step := range 5000 {
		v.Today = Day(5 + step/1000)
		site, now := mesh.Site(random.IntN(mesh.Sites)), int64(step)*500
		op := Op{Day: v.Today, hold: fmt.Sprint(step/100 + random.IntN(8)), at: now + random.Int64N(closedFor)}
		op.kind = []opKind{opHold, opHold, opHold, opHold, opPass, opDiscard, opDiscard, opRelease}[random.IntN(8)]
		a.applied.open(v.Today)
		c, open := a.applied.holds.open.Get(&holdCopy{holdKey: holdKey{op.hold, site}})
		switch {
		case op.kind == opHold && open:
			continue
		case op.kind == opHold:
			op.Tokens, op.holder = 1+random.Int64N(9), refTo(holders[random.IntN(len(holders))])
		case op.kind == opPass:
			op.copy, op.peer.Site = site, mesh.Site(random.IntN(mesh.Sites))
		case open:
			op = op.ending(c)
		}
		a.Apply(site, op)
		if step%97 == 0 {
			if err := a.Decode(readerOf(a)); err != nil {
				t.Fatal(err)
			}
		}
		a.PostUsage(v.Board)

		h, usage := &a.applied.holds, map[Holder]Usage{}
		var counting []Hold
		h.open.Ascend(func(c *holdCopy) bool {
			usage[c.holder.holder()] = usage[c.holder.holder()].Plus(Usage{1, c.tokens})
			if indexed, _ := h.due.Get(c.asDue()); indexed.copy != c {
				t.Fatalf("step %d: %+v is not in the index", step, c)
			}
			if h.find(c.id) == c {
				counting = append(counting, c.on(v.Today))
			} else if first := h.find(c.id); c.discardAt != atOnce && (first == nil || first.tokens <= c.tokens || first.expires >= c.expires) {
				t.Fatalf("step %d: %+v neither counts nor outlasts a larger copy, and is not due", step, c)
			}
			return true
		})
		if listed := slices.Collect(a.Holds(v).After("")); !slices.Equal(listed, counting) || h.due.Len() != h.open.Len() {
			t.Fatalf("step %d: listed %v of %v, with %d in the index", step, listed, counting, h.due.Len())
		}
		shards := slices.Values([]mesh.Shard{0, 1})
		for _, holder := range holders {
			tallied := func(day Day) Usage {
				var census Census
				census.Add(0, v.Board.Tally.Count(0, holder, day, shards))
				return census.Total(0)
			}
			got, tomorrow := tallied(v.Today), tallied(v.Today+1)
			if got != usage[holder] || tomorrow != (Usage{}) {
				t.Fatalf("step %d: the tally of %v is %v today and %v tomorrow, want %v today", step, holder, got, tomorrow, usage[holder])
			}
		}
	}
}

func TestAFrozenAccountKeepsItsHolds(t *testing.T) {
	a := NewAccount(0, 0, roundLimit)
	a.Apply(0, holdOp(time.Second))
	want, write := bytesOf(a), a.Freeze()
	a.Apply(0, Op{kind: opRelease, Day: 5, hold: "h", frees: 10})
	var got wire.Writer
	if write(&got); !slices.Equal(got, want) {
		t.Errorf("a later release changed the checkpoint from %v to %v", want, got)
	}
}

func TestClosedIDsTakeLittleRoomAndAQuietShardForgetsThem(t *testing.T) {
	const count = 1000
	a, long := NewAccount(0, 2, roundLimit), strings.Repeat("h", 600)
	for i := range count {
		a.Apply(2, Op{kind: opRelease, Day: 5, hold: fmt.Sprint(long, i), at: closedFor - 1})
	}
	if err := a.Decode(readerOf(a)); err != nil || !a.applied.holds.isClosed(long+"7") || a.applied.holds.isClosed(long) {
		t.Fatalf("a checkpoint has other IDs: %v", err)
	}
	if size := len(bytesOf(a)); size > 40*count {
		t.Errorf("they take %d bytes", size)
	}
	if ops := steered(a, 2*closedFor*ms-ms); len(ops) != 0 {
		t.Errorf("too soon: %+v", ops)
	}
	steered(a, 2*closedFor*ms)
	if size := len(bytesOf(a)); size > count {
		t.Errorf("they still take %d bytes", size)
	}
}

// Two sites each granted a hold under one ID, for different requests.
func TestASmallerCopyDoesNotShrinkAHoldNorALargerOneCutItShort(t *testing.T) {
	a, large := NewAccount(0, 0, roundLimit), holdOp(2*time.Second)
	large.Tokens = 900
	a.Apply(0, large)
	a.Apply(1, holdOp(8*time.Second))
	steered(a, time.Second)
	if hold, _ := a.Hold(inputsAt(time.Second), "h"); hold.Tokens != 900 {
		t.Errorf("the hold is %+v", hold)
	}
	if steered(a, 6*time.Second); a.Totals(5).Held != 10 {
		t.Errorf("%d tokens are held", a.Totals(5).Held)
	}
	expectHold(t, a, 8*time.Second)
}
