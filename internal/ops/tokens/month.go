package tokens

import (
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Month is the days that begin in one calendar month, and have charges.
type Month struct {
	Days []time.Time
	// Final says that no charge will be added to them or refunded. It is found out first, so it holds for whatever is read afterwards.
	Final bool
}

var errMonthExpired = problem.New(problem.LedgerExpired, "some of that month's ledgers have expired: ask for a later one")

// Month takes the month's first moment.
func (o *Ops) Month(ctx context.Context, start time.Time) (m Month, _ error) {
	period, end := o.node.Period(), start.AddDate(0, 1, 0)
	dateFrom := func(t time.Time) pool.Date { return pool.DateAt(t.Add(period-1), period) }
	first, next := dateFrom(start), dateFrom(end)
	if m.Final = o.node.Today().Date() >= next; m.Final {
		closed := replica.Closed{Before: next, Since: pool.Day(next).Start(period)}
		for _, p := range node.Everywhere(ctx, o.node, methodClosed, func(shards placement.Set) closedIn { return closedIn{shards, closed} }) {
			m.Final = m.Final && p.Err == nil && p.Answer
		}
	}
	all, err := o.chargedDates(ctx)
	if err != nil {
		return Month{}, err
	}
	if all.KeptFrom > first {
		return Month{}, errMonthExpired
	}
	for _, date := range all.Dates {
		if first <= date && date < next {
			m.Days = append(m.Days, pool.Day(date).Start(period))
		}
	}
	return m, nil
}

type closedIn struct {
	Shards placement.Set
	replica.Closed
}

func (o *Ops) closedHere(ctx context.Context, q closedIn) (bool, error) {
	each, err := node.EachHere(o.node, q.Shards, func(_ mesh.Shard, h *loop.Host) (bool, error) {
		a, err := h.Call(ctx, &q.Closed)
		return a.IsClosed, err
	})
	return !slices.Contains(each, false), err
}
