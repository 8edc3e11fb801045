package tokens

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Pool is what this site knows of one day of the pool, over all shards.
type Pool struct {
	Day   time.Time
	Limit int64
	Spent int64
	Held  int64
	// SpentBySite is keyed by site name.
	SpentBySite map[string]int64
	Stale       bool

	// These are as in pool.Totals.
	Owed, Overrun, Unrecovered int64
}

// dayOf asks about one day in some shards.
type dayOf struct {
	Shards placement.Set
	Day    pool.Day
}

type poolRequest struct {
	Shard mesh.Shard
	pool.Request
}

var errNoDay = problem.New(problem.Recovering, "this node has not yet compared clocks with another site, so it does not know the day: ask again shortly, at any site")

// dayAt is the day that holds a time, or today for the zero time.
func (o *Ops) dayAt(t time.Time) (pool.Day, error) {
	today := o.node.Today()
	if !t.IsZero() {
		return today.On(pool.DateAt(t, o.node.Period())), nil
	}
	if today != 0 {
		return today, nil
	}
	return 0, errNoDay
}

// Pool describes the day that holds the given time, or today for the zero time.
func (o *Ops) Pool(ctx context.Context, at time.Time) (Pool, error) {
	day, err := o.dayAt(at)
	if err != nil {
		return Pool{}, err
	}
	var shares shares
	sum, err := untorn(ctx, func() (totals, bool, error) { return o.sumDay(ctx, day, &shares) })
	if err != nil {
		return Pool{}, err
	}
	bySite := map[string]int64{}
	for site, spent := range sum.BySite {
		bySite[o.node.SiteName(mesh.Site(site))] = spent
	}
	return Pool{day.Start(o.node.Period()), sum.Limit, sum.Spent, sum.Held, bySite, sum.Stale, sum.Owed, sum.Overrun, sum.Unrecovered}, nil
}

// FreshUse is what is spent or held today, with all that was acknowledged before the call.
func (o *Ops) FreshUse(ctx context.Context) (int64, error) {
	if _, err := o.node.Staleness(ctx, "", true); err != nil {
		return 0, err
	}
	today, err := o.Pool(ctx, time.Time{})
	return today.Spent + today.Held, err
}

func (o *Ops) askPool(ctx context.Context, shard mesh.Shard, request pool.Request) error {
	_, err := methodPool.OnShard(ctx, o.node, shard, poolRequest{shard, request})
	return err
}

func (o *Ops) poolHere(ctx context.Context, q poolRequest) (struct{}, error) {
	request := &replica.PoolRequest{Request: q.Request}
	request.Hold, _, request.OfCall = service.SplitReceipt(q.Hold)
	_, err := o.node.Ask(ctx, q.Shard, request)
	return struct{}{}, err
}
