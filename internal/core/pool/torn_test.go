package pool

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A site sees one shard as it was, and the others after its tokens have come free, moved and been used.
func TestALaggingShardTearsTheSum(t *testing.T) {
	const limit, holder, spender, site = 1000, 9, 40, 0
	do := func(w *world, shard mesh.Shard, req Request) {
		if c := w.call(shard, 1, req); c.outcome != acknowledged {
			w.fatalf("%+v: %q", req, c.outcome)
		}
		w.run(300 * ms)
	}
	hold := func(w *world) { do(w, holder, reserve("h", 900, time.Hour)) }
	release := func(w *world) { do(w, holder, Request{Kind: Release, Hold: "h"}) }
	for name, c := range map[string]struct {
		lagging      mesh.Shard
		before, then func(*world)
		want         [3]int64 // Limit, spent and held.
	}{
		"a release":     {holder, hold, func(w *world) { release(w); do(w, spender, charge(700)) }, [3]int64{limit, 700, 900}},
		"a lower limit": {holder, hold, func(w *world) { release(w); do(w, LimitShard, setLimit(200)) }, [3]int64{200, 0, 900}},
		"a raise": {LimitShard, func(*world) {},
			func(w *world) { do(w, LimitShard, setLimit(5000)); do(w, spender, charge(3000)) }, [3]int64{limit, 3000, 0}},
	} {
		w := newWorld(t, 1, limit, longDay)
		c.before(w)
		then := w.replica(c.lagging, site).account.applied.clone()
		c.then(w)
		var torn, whole Totals
		var unseen int64 // Tokens seen taken, and not seen given.
		for shard := range mesh.Shard(mesh.Shards) {
			a := *w.replica(shard, site).account
			if whole.Add(a.Totals(w.today())); shard == c.lagging {
				a.applied = then
			}
			torn.Add(a.Totals(w.today()))
			for i := range accounts {
				unseen += a.applied.moved[today].taken[i] - a.applied.moved[today].given[i]
			}
		}
		if got := [3]int64{torn.Limit, torn.Spent, torn.Held}; got != c.want || !torn.Torn() || whole.Torn() {
			t.Errorf("%s: the sum is %v, want %v and torn; with no lag, %+v", name, got, c.want, whole)
		}
		if over := torn.Spent + torn.Held - torn.Limit; over > unseen {
			t.Errorf("%s: %d over, and only %d unseen gives to explain it", name, over, unseen)
		}
	}
}

// A copy that is charged after midnight loses to one from before, and its tokens are spent again.
func TestALaggingRefundTearsTheSum(t *testing.T) {
	const limit, day = 1000, 5
	lagging, spender := newBook(1, 0), newBook(2, 0)
	late := Op{kind: opCharge, Day: day, Tokens: limit}
	lagging.apply(0, Op{kind: opAdjust, standing: limit})
	lagging.apply(0, late)
	prompt := lagging.clone()
	prompt.apply(1, Op{kind: opCharge, Day: day - 1, Tokens: limit})
	prompt.refund(0, late)
	if free := prompt.quota(0, today, day); free != limit {
		t.Fatalf("the refund frees %d", free)
	}
	spender.apply(0, Op{kind: opTake, Day: day, Tokens: limit, peer: Address{Shard: 1}})
	spender.apply(0, late)
	sum := Totals{Limit: limit}
	sum.Add(lagging.history.totals(day))
	sum.Add(spender.history.totals(day))
	if !sum.Bounded().Torn() {
		t.Errorf("%+v: no bound on its holds should mend this", sum)
	}
}
