//go:build !race

package pool

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// strike makes a no-op of an entry that no site has applied.
func (t *trio) strike(site mesh.Site, i uint64) {
	t.logs[site][i].op = t.logs[site][i].op.ForNoOp()
	t.accounts[site].ForgetLogged()
	for _, e := range t.logs[site][t.applied[site][site]:] {
		t.accounts[site].Logged(e.op)
	}
}

// chargedFrom logs a hold of 100 tokens and applies it, and then logs a charge that ends it.
func chargedFrom(t *testing.T, cost int64) (w *trio, charge uint64) {
	w = newTrio()
	w.inputs.Wall = time.Unix(1e9, 0)
	w.insist(0, reserve("h", 100, time.Hour))
	w.deliverAll()
	op, _ := w.accounts[0].Admit(w.inputs, settle("h", cost))
	w.log(0, recode(t, op, DecodeOp))
	return w, uint64(len(w.logs[0]) - 1)
}

func TestAnEditThatLosesItsIDLeavesItsHoldWhole(t *testing.T) {
	for _, cost := range []int64{0, 1, 100, 150} {
		w, charge := chargedFrom(t, cost)
		w.strike(0, charge)
		w.deliverAll()
		for site, a := range w.accounts {
			if hold, _ := a.Hold(w.inputs, "h"); hold.Tokens != 100 {
				t.Errorf("after a refused edit for %d, site %d has the hold %+v", cost, site, hold)
			}
		}
	}
}

// The model was called, whatever becomes of the edit.
func TestAnEditThatLosesItsIDStillPaysItsDebt(t *testing.T) {
	w := newTrio()
	w.inputs.Wall = time.Unix(1e9, 0)
	w.insist(0, Request{Kind: Owe, Hold: "h", Tokens: 100, TTL: time.Hour})
	w.deliverAll()
	w.insist(0, Request{Kind: ReportUsage, Hold: "h", Tokens: 100, TTL: time.Hour})
	w.deliverAll()
	op, _ := w.accounts[0].Admit(w.inputs, Request{Kind: Settle, Hold: "h"})
	if !op.PaysDebt() {
		t.Fatalf("the case is not staged: %+v", op)
	}
	w.log(0, recode(t, op, DecodeOp))
	w.strike(0, uint64(len(w.logs[0])-1))
	w.deliverAll()
	if totals := w.accounts[1].Totals(5); totals.Spent != 100 || totals.Held != 0 {
		t.Errorf("the totals are %+v", totals)
	}
}

func TestTheRetryOfAReservationWaitsForAChargeThatMayBeStruck(t *testing.T) {
	w, _ := chargedFrom(t, 1)
	if verdict := w.try(0, reserve("h", 100, time.Hour)); verdict != Pending {
		t.Errorf("before the charge is applied, the verdict is %d", verdict)
	}
	if verdict := w.insist(0, reserve("h", 100, time.Hour)); verdict != Closed {
		t.Errorf("after it, the verdict is %d", verdict)
	}
}

// Its site may have spent the rest, and another site may have made the no-op before the upgrade.
func TestAStruckChargeOfFormat10StillEndsItsHold(t *testing.T) {
	w, charge := chargedFrom(t, 1)
	op := w.logs[0][charge].op
	op.undoable = false
	w.logs[0][charge].op = recode(t, op, DecodeOp)
	w.strike(0, charge)
	w.deliverAll()
	if totals := w.accounts[1].Totals(5); totals.Held+totals.Spent != 0 {
		t.Errorf("the totals are %+v", totals)
	}
}

func TestAHoldThatMayComeBackIsNotMadeAnewAfterAJumpOfTheClocks(t *testing.T) {
	w, _ := chargedFrom(t, 1)
	w.inputs.Wall = w.inputs.Wall.Add(time.Hour)
	w.try(0, Request{Kind: Release, Hold: "other"})
	if verdict := w.try(0, reserve("h", 10, time.Hour)); verdict != Pending {
		t.Errorf("before the charge is applied, the verdict is %d", verdict)
	}
	if verdict := w.insist(0, reserve("h", 10, time.Hour)); verdict != Paid {
		t.Errorf("after it, the verdict is %d", verdict)
	}
}

// Every site spends all that it can, from a small pool or under small caps, and charges are struck from the middle of the logs.
func TestStruckChargesOverspendNothing(t *testing.T) {
	agents := []Spender{SpenderOf("doc", "a"), SpenderOf("doc", "b"), SpenderOf("doc", "c")}
	for seed := range uint64(*seeds * 20) {
		w, random := newTrio(), rand.New(rand.NewPCG(seed, 0))
		anySite := func() mesh.Site { return mesh.Site(random.IntN(mesh.Sites)) }
		limits := []Limits{{NoLimit, NoLimit}, {300, NoLimit}, {NoLimit, 150}, {300, 150}}[seed%4]
		if limits == (Limits{NoLimit, NoLimit}) {
			for site := range mesh.Everyone.All() {
				w.accounts[site] = NewAccount(1, site, 300*mesh.Shards)
			}
		}
		w.inputs.Wall = time.Unix(1e9, 0)
		w.insist(0, Request{Kind: SetBudget, Spender: agents[0], Limits: limits})
		w.insist(0, Request{Kind: AwaitBudget, Spender: agents[0]})
		var auditor Auditor
		check := func(a *Account) {
			if err := auditor.Audit(a); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for _, agent := range agents {
				for c := range a.applied.capsOn(agent, a.applied.day) {
					if min(c.room[0], c.room[1], c.room[2]) < 0 {
						t.Fatalf("seed %d: a cap is overdrawn: %+v", seed, c)
					}
				}
			}
		}
		for step := range 600 {
			site := anySite()
			req := Request{Tokens: 1 + random.Int64N(50), Hold: string(rune('a' + step/30 + random.IntN(2))), TTL: time.Hour, Spender: agents[random.IntN(len(agents))]}
			switch n := random.IntN(100); {
			case n < 25:
				req.Kind = Reserve
				w.try(site, req)
			case n < 45:
				req.Tokens = random.Int64N(req.Tokens)
				w.try(site, req)
			case n < 65:
				first := max(w.applied[0][site], w.applied[1][site], w.applied[2][site])
				for i := first; i < uint64(len(w.logs[site])); i++ {
					if w.logs[site][i].op.kind == opCharge && random.IntN(2) == 0 {
						w.strike(site, i)
					}
				}
			case n < 98:
				for from := anySite(); w.deliver(from, site) && random.IntN(4) > 0; {
					check(w.accounts[site])
				}
			case n == 98:
				w.inputs.Today++
			default:
				w.inputs.Wall = w.inputs.Wall.Add(2 * time.Minute)
			}
		}
		w.deliverAll()
		for _, a := range w.accounts {
			check(a)
			if !bytes.Equal(bytesOf(a), bytesOf(w.accounts[0])) {
				t.Fatalf("seed %d: the books differ", seed)
			}
			if a.applied = a.ahead; !bytes.Equal(bytesOf(a), bytesOf(w.accounts[0])) {
				t.Fatalf("seed %d: something is still kept back", seed)
			}
		}
	}
}
