package tokens

import (
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Month is the days that lie in one calendar month, wholly or in part, and have charges.
type Month struct {
	Days []time.Time
	// Final says that no charge will be added to them or refunded. It is found out first, so it holds for whatever is read afterwards.
	Final bool
}

var errMonthExpired = problem.New(problem.LedgerExpired, "some of that month's ledgers have expired: ask for a later one")

// Month takes the month's first moment.
func (o *Ops) Month(ctx context.Context, start time.Time) (m Month, _ error) {
	period, end := o.node.Period(), start.AddDate(0, 1, 0)
	first, next := pool.DateAt(start, period), pool.DateAt(end.Add(period-1), period)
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

// chargesInMonth is for a pool's day that reaches beyond a month, as a week may. It is nil for one that does not.
// Each charge is in one month: that of its time, or the nearest that its day has.
func chargesInMonth(start, day time.Time, period time.Duration) func(dedup.Charge) bool {
	end, dayEnd := start.AddDate(0, 1, 0), day.Add(period)
	if !day.Before(start) && !dayEnd.After(end) {
		return nil
	}
	return func(c dedup.Charge) bool {
		at := min(max(c.UnixMS, day.UnixMilli()), dayEnd.UnixMilli()-1)
		return start.UnixMilli() <= at && at < end.UnixMilli()
	}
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
