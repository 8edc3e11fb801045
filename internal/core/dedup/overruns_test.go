package dedup

import (
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// overrunOf is the report of a call that cost more than its debt of one token, on a day that has ended.
func overrunOf(f *firm, on pool.Day, tokens int64) pool.Op {
	a := pool.NewAccount(0, 0, 1000*mesh.Shards)
	a.Begin(1, mesh.Everyone)
	inputs := pool.Inputs{Today: on, Wall: f.now(), Board: pool.NewBoard(0, 1000*mesh.Shards)}
	owe, _ := a.Admit(inputs, pool.Request{Kind: pool.Owe, Hold: "call", Tokens: 1, TTL: day / 100})
	a.Logged(owe)
	inputs.Today++
	report, _ := a.Admit(inputs, pool.Request{Kind: pool.ReportUsage, Hold: "call", Tokens: 1 + tokens, TTL: day / 100})
	return report
}

func TestAnOverrunIsListedForAsLongAsItsLedgerAndIsNoCharge(t *testing.T) {
	f := newFirm(t, 1, 4)
	today := pool.DayAt(f.now(), poolDay)
	for _, s := range f.sites {
		s.applied[0]++
		s.recent.AddPayment(0, s.applied[0], overrunOf(f, today, 70))
	}
	f.work(0, day)
	for range 10 {
		f.work(30, day)
	}
	f.expire(f.sites[1])
	f.refill(0, kvtest.NewDisk())
	for i, s := range f.sites {
		var rows []Charge
		ledger := s.Ledger(today, pool.Totals{Overrun: 75})
		err := ledger.EachOverrun(func(c Charge) error { rows = append(rows, c); return nil })
		if err != nil || !slices.Equal(rows, []Charge{{Tokens: 70, Debt: "call"}, {Tokens: 5}}) {
			t.Errorf("site %d lists %v: %v", i, rows, err)
		}
		f.checkLedger(ledger, today)
	}
}
