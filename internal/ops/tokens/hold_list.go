package tokens

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
)

// HoldQuery asks for a page of the open holds.
type HoldQuery struct {
	access.Reach
	Holder string // a name, or empty for everyone's
	After  string // the Next of the page before
	Limit  int
}

// HoldPage lists holds by document, owner and ID.
type HoldPage struct {
	Holds []Hold
	Next  string // empty on the last page
	Stale bool
}

// holdListing asks for the first holds beyond a key, in some shards.
type holdListing struct {
	Shards placement.Set
	access.Reach
	Holder   string
	AfterKey string
	Limit    int
}

// holdsFound answers a holdListing.
type holdsFound struct {
	Holds []pool.Hold
	Stale bool
}

// merge keeps the first holds of both.
func (f *holdsFound) merge(more holdsFound, limit int) {
	f.Holds = append(f.Holds, more.Holds...)
	slices.SortFunc(f.Holds, func(a, b pool.Hold) int { return strings.Compare(a.ID, b.ID) })
	f.Holds = f.Holds[:min(len(f.Holds), limit)]
	f.Stale = f.Stale || more.Stale
}

// Holds lists the open holds that this site knows of, whichever site granted them.
func (o *Ops) Holds(ctx context.Context, q HoldQuery) (HoldPage, error) {
	after, err := handles.DecodeString(q.After)
	if err != nil {
		return HoldPage{}, problem.New(problem.BadRequest, "after must be the next of the page before")
	}
	wanted := q.Limit + 1 // One more tells whether there is a next page.
	var found holdsFound
	for _, p := range node.Everywhere(ctx, o.node, methodHolds, func(shards placement.Set) holdListing {
		return holdListing{shards, q.Reach, q.Holder, string(after), wanted}
	}) {
		if p.Err != nil {
			return HoldPage{}, p.Err
		}
		found.merge(p.Answer, wanted)
	}
	page := HoldPage{Stale: found.Stale}
	if len(found.Holds) == wanted {
		found.Holds = found.Holds[:q.Limit]
		page.Next = handles.EncodeToString([]byte(found.Holds[q.Limit-1].ID))
	}
	for _, hold := range found.Holds {
		page.Holds = append(page.Holds, o.holdOf(hold))
	}
	return page, nil
}

func (o *Ops) holdsHere(ctx context.Context, l holdListing) (all holdsFound, err error) {
	byShard, err := node.EachHere(o.node, l.Shards, func(_ mesh.Shard, h *loop.Host) (found holdsFound, err error) {
		answer, err := h.Call(ctx, &replica.Holds{})
		if err != nil {
			return found, err
		}
		found.Stale = o.node.Now().Sub(answer.FreshAt) > node.StaleAfter
		for hold := range answer.Holds.After(l.AfterKey) {
			if len(found.Holds) == l.Limit {
				break
			}
			doc, _, _ := SplitHoldKey(hold.ID)
			if (l.Holder == "" || hold.Holder.Name == l.Holder) && l.Has(doc) {
				found.Holds = append(found.Holds, hold)
			}
		}
		return found, nil
	})
	for _, found := range byShard {
		all.merge(found, l.Limit)
	}
	return all, err
}

// releasesAtOnce bounds the releases that ReleaseHoldsOf has waiting in one shard.
const releasesAtOnce = 256

// ReleaseHoldsOf releases the holds of some holders, in the shards that this node hosts. These are
// ordinary releases, so they also fetch a hold from the site that keeps it, or take it from one that is lost.
// It stops at a shard's first failure: call it again later.
func (o *Ops) ReleaseHoldsOf(ctx context.Context, chosen func(Holder) bool) {
	day := o.node.Today()
	var shards sync.WaitGroup
	for shard := range o.node.Hosted().Each() {
		if slices.ContainsFunc(o.node.Board().Tally.Holders(day, shard), chosen) {
			// What fails is still in the tally, for the next call.
			shards.Go(func() { _ = o.ReleaseInShard(ctx, shard, func(hold pool.Hold) bool { return chosen(hold.Holder) }) })
		}
	}
	shards.Wait()
}

func (o *Ops) ReleaseInShard(ctx context.Context, shard mesh.Shard, chosen func(pool.Hold) bool) error {
	answer, err := o.node.Ask(ctx, shard, &replica.Holds{})
	if err != nil {
		return err
	}
	releases, ctx := errgroup.WithContext(ctx)
	releases.SetLimit(releasesAtOnce)
	for hold := range answer.Holds.After("") {
		if ctx.Err() == nil && chosen(hold) {
			releases.Go(func() error {
				_, err := o.poolHere(ctx, poolRequest{shard, pool.Request{Kind: pool.Release, Hold: hold.ID}})
				return err
			})
		}
	}
	return releases.Wait()
}
