package pool

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// viewAt is a moment of day 5, at which both clocks show the same.
func viewAt(t time.Duration) View {
	return View{Now: mesh.Instant(t), Wall: time.Unix(0, int64(t)), Today: 5, Board: NewBoard(0, roundLimit)}
}

func holdOp(expires time.Duration) Op {
	return Op{kind: opHold, Day: 5, Tokens: 10, hold: "h", at: expires.Milliseconds()}
}

// steered runs a turn, and returns its ops once they are applied.
func steered(a *Account, at time.Duration, waiting ...Request) []Op {
	ops, _ := a.Steer(viewAt(at), waiting)
	for _, op := range ops {
		a.Apply(a.self.Site, op)
	}
	return ops
}

func expectHold(t *testing.T, a *Account, expires time.Duration) {
	t.Helper()
	if hold, ok := a.Hold("h"); !ok || hold.Expires.UnixNano() != int64(expires) {
		t.Errorf("the hold is %+v, %v; want it to stand until %v", hold, ok, expires)
	}
}

// All clocks are right, but the farthest site hears the others 80 and 120 ms late.
func TestAHoldLastsAsLongAsWasAsked(t *testing.T) {
	v, gate := viewAt(time.Hour), NewGate(2, longDay)
	now := v.Wall
	for site, delay := range delays[2][:2] {
		gate.Heard(v.Now.Add(-2*delay), v.Now, mesh.Site(site), now.Add(-delay))
	}
	v.Wall, v.WallLag = gate.Wall(v.Now, now)
	op, _ := NewAccount(0, 2, roundLimit).Admit(v, reserve("h", 10, 3*time.Second))
	if lasts := time.UnixMilli(op.at).Sub(now); v.Wall.After(now) || lasts < 3*time.Second || lasts > 3100*ms {
		t.Errorf("a hold of 3 s lasts %v, by a clock that is %v behind", lasts, now.Sub(v.Wall))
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
	if ops := steered(a, arrives); len(ops) != 1 || ops[0].kind != opPass {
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
