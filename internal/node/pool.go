package node

import (
	"context"
	"encoding/base64"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/placement"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/replica"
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
}

// Reservation asks to hold tokens for a coming edit of Doc, which names it as its Hold.
// Asking again under the same ID holds nothing more, until the hold expires.
type Reservation struct {
	Doc    string
	ID     string
	Owner  string // unless empty, only this author may settle or release it
	Tokens int64
	For    time.Duration // after which an abandoned hold lapses
}

// Hold answers Reserve.
type Hold struct {
	ID      string // what to pass as Edit.Hold or to Release
	Tokens  int64
	Day     time.Time
	Expires time.Time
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

// Period is the length of a pool day.
func (n *Node) Period() time.Duration { return n.config.Cluster.PoolPeriod }

// dayAt is the day that holds a time, or today for the zero time.
func (n *Node) dayAt(t time.Time) (pool.Day, error) {
	if !t.IsZero() {
		return pool.DayAt(t, n.Period()), nil
	}
	if today := n.clock().Today; today != 0 {
		return today, nil
	}
	return 0, errNoDay
}

// Pool describes the day that holds the given time, or today for the zero time.
func (n *Node) Pool(ctx context.Context, at time.Time) (Pool, error) {
	day, err := n.dayAt(at)
	if err != nil {
		return Pool{}, err
	}
	var shares shares
	sum, err := untorn(ctx, func() (totals, bool, error) { return n.sumDay(ctx, day, &shares) })
	if err != nil {
		return Pool{}, err
	}
	bySite := map[string]int64{}
	for site, spent := range sum.BySite {
		bySite[n.sites[site]] = spent
	}
	return Pool{day.Start(n.Period()), sum.Limit, sum.Spent, sum.Held, bySite, sum.Stale}, nil
}

// Reserve holds tokens, as durably as an edit.
func (n *Node) Reserve(ctx context.Context, r Reservation) (Hold, error) {
	handle := base64.RawURLEncoding.EncodeToString([]byte(r.Owner + "\n" + r.ID))
	key, err := holdKey(r.Doc, handle, r.Owner)
	if err != nil {
		return Hold{}, err
	}
	hold, err := n.askPool(ctx, mesh.ShardOf(r.Doc), pool.Request{Kind: pool.Reserve, Tokens: r.Tokens, Hold: key, TTL: r.For})
	hold.ID = handle
	return hold, err
}

// Release returns a hold's tokens to the pool.
func (n *Node) Release(ctx context.Context, doc, hold, owner string) error {
	key, err := holdKey(doc, hold, owner)
	if err == nil {
		_, err = n.askPool(ctx, mesh.ShardOf(doc), pool.Request{Kind: pool.Release, Hold: key})
	}
	return err
}

// SetLimit changes the pool's limit, never to below what is spent or held.
func (n *Node) SetLimit(ctx context.Context, limit int64) error {
	_, err := n.askPool(ctx, pool.LimitShard, pool.Request{Kind: pool.SetLimit, Tokens: limit})
	return err
}

func (n *Node) askPool(ctx context.Context, shard mesh.Shard, request pool.Request) (Hold, error) {
	return methodPool.on(ctx, n, shard, poolRequest{shard, request})
}

func (n *Node) poolHere(ctx context.Context, q poolRequest) (Hold, error) {
	a, err := n.ask(ctx, q.Shard, &replica.PoolRequest{Request: q.Request})
	if a.Hold == nil { // It was closed before its answer, and holds nothing.
		return Hold{Day: n.clock().Today.Start(n.Period()), Expires: n.wall()}, err
	}
	return Hold{Tokens: a.Hold.Tokens, Day: a.Hold.Day.Start(n.Period()), Expires: a.Hold.Expires}, err
}

// holdKey turns a client's handle into a name that is unique in the shard, if the hold is the client's to use.
func holdKey(doc, handle, user string) (string, error) {
	decoded, err := base64.RawURLEncoding.DecodeString(handle)
	owner, _, ok := strings.Cut(string(decoded), "\n")
	if err != nil || !ok || len(decoded) > 512 || strings.ToValidUTF8(string(decoded), "") != string(decoded) {
		return "", problem.New(problem.BadRequest, "that is no reservation: give the handle that reserving returned")
	}
	if owner != "" && owner != user {
		return "", problem.New(problem.Forbidden, "that reservation is someone else's: make your own")
	}
	return doc + "\n" + string(decoded), nil
}
