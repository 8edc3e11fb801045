package spending

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/standin"
)

// skewing gives one node's clock an offset from its first start.
func skewing(name string, offset time.Duration) func(*lab.Node) error {
	return func(n *lab.Node) error {
		if n.Name == name {
			n.ClockOffset = offset
		}
		return nil
	}
}

// setClocks restarts some nodes, one at a time, with another offset.
func (f firm) setClocks(nodes lab.Group, offset time.Duration) {
	for _, n := range nodes {
		n.ClockOffset = offset
		if err := n.Restart(); err != nil {
			f.Fatal(err)
		}
		labtest.WaitReady(f, lab.Group{n})
		time.Sleep(time.Second)
	}
}

func (f firm) awaitDay(is func(time.Time) bool) {
	for _, n := range f.Nodes {
		f.Eventually("the day to change", func() bool { return is(f.Do(n, f.Admin, "GET /v1/pool", "").Day) })
	}
}

// Two clocks are three days fast for a few seconds, and are put right.
func TestBudgetsAndHoldsOutlastTwoWrongClocks(t *testing.T) {
	const period, budget, held = 24 * time.Hour, 1000, poolLimit / 2
	if left := time.Until(time.Now().Truncate(period).Add(period)); left < 2*time.Minute {
		time.Sleep(left + 5*time.Second)
	}
	f := startFirm(t, lab.Config{PoolPeriod: period})
	v := f.Nodes[0]
	base, other := f.create("d"), f.create("e")
	f.Want(200, f.Do(v, "", "PUT /v1/docs/d/budget", fmt.Sprintf(`{"limit":%d,"agent_limit":%d}`, budget, budget)))
	today := f.Want(200, f.Do(v, "", edits("d"), editing("a:1", base, budget, "", "x"))).Day
	f.Want(429, f.Do(v, "", edits("d"), editing("a:2", base, 1, "", "x")))
	hold := f.Want(200, f.Do(v, "", reservations("e"), reserving("b:1", held, 10*time.Minute)))

	f.setClocks(f.Nodes[1:], 3*period)
	f.awaitDay(today.Before)
	f.setClocks(f.Nodes[1:], 0)
	f.awaitDay(today.Equal)

	ack := f.Do(v, "", edits("d"), editing("a:3", base, budget, "", "x"))
	if charged := f.ledger(v, today, "d"); charged > budget {
		t.Errorf("the document's budget is %d, and today's ledger has %d for it. The second edit got %v, and the budget shows %v",
			budget, charged, ack, f.Do(v, "", "GET /v1/docs/d/budget", ""))
	}
	f.Want(204, f.Do(v, "", "DELETE /v1/docs/e/reservations/"+hold.Reservation, ""))
	f.spendTheRest(v, "", "b", "e", other)
	if pool := f.Do(v, "", "GET /v1/pool", ""); pool.Spent < poolLimit*99/100 {
		t.Errorf("with all links up, all clocks right and %d holds listed, no more can be spent: %v", len(f.Do(v, "", "GET /v1/pool/holds", "").Holds), pool)
	}
}

// Kestrel Bay's clock is 90 s slow, and Northmoor is away for a moment. If what is held meanwhile expired by the slow clock,
// it would end as soon as Northmoor is back.
func TestOneSlowClockEndsNoHoldEarly(t *testing.T) {
	config, provider := withStandIn(t, lab.Config{Prepare: skewing("k1", -90*time.Second)}, func(string) standin.Conduct {
		return standin.Conduct{Delay: 6 * time.Second}
	})
	f := startFirm(t, config)
	v, n := f.Nodes[0], f.Nodes[2]
	base := f.create("d")
	f.create("e")

	n.Pause()
	time.Sleep(3 * time.Second)
	var calling sync.WaitGroup
	var call labtest.Reply
	calling.Go(func() { call = f.Do(v, "a", callTo("d"), asking("hello", 100_000)) })
	reserved := time.Now()
	f.Want(200, f.Do(v, "", reservations("e"), reserving("b:1", 1000, time.Minute)))
	f.Eventually("the provider to hear the call", func() bool { return len(provider.Bill()) > 0 })
	n.Resume()
	calling.Wait()
	f.Want(200, call)

	ack := f.Want(200, f.Do(v, "", edits("d"), editing("a:1", base, 0, call.Receipt, "x")))
	if bill, charged := provider.Bill()[0].Tokens, f.ledger(v, time.Time{}, "d"); ack.Tokens != bill || charged != bill {
		t.Errorf("the provider reported %d tokens. The edit was charged %d, and the ledger has %d", bill, ack.Tokens, charged)
	}
	if holds := f.Do(v, "", "GET /v1/pool/holds?holder=b", "").Holds; len(holds) == 0 {
		t.Errorf("a hold for a minute is gone after %v", time.Since(reserved).Round(time.Second))
	}
}
