package tokens

import (
	"context"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/rpc"
	"quillmesh.dev/quillmesh/internal/problem"
)

// sumAgainAfter is the pause between two sums of the shards, when the first was torn.
const sumAgainAfter = 25 * time.Millisecond

var errTorn = problem.New(problem.Behind, "this site has charges from after a raise of the limit, or a refund, that it does not have yet: ask again shortly, or at another site")

type totals struct {
	pool.Totals
	Stale bool
}

func (t *totals) add(u totals) {
	t.Add(u.Totals)
	t.Stale = t.Stale || u.Stale
}

// A share is one shard's part of a day.
type share struct {
	totals
	Shard mesh.Shard
	Fresh time.Duration // It has all that was acknowledged by this long after the question: usually less than 0.
}

// shares are what each shard last said, while one answer is being put together.
// Shards move in batches that overlap, so there may be no moment in seconds at which all of them answer.
type shares struct {
	of      [mesh.Shards]totals
	freshAt [mesh.Shards]mesh.Instant
	heard   placement.Set
}

// note takes the answers to one question, and returns the shards that are missing from them and have not answered lately.
func (s *shares) note(answers []share, asked, now mesh.Instant) (missing placement.Set) {
	missing = placement.All
	for _, a := range answers {
		if a.Shard < mesh.Shards {
			s.of[a.Shard], s.freshAt[a.Shard] = a.totals, asked.Add(a.Fresh)
			s.heard, missing = s.heard.With(a.Shard), missing.Without(a.Shard)
		}
	}
	for shard := range (missing & s.heard).Each() {
		if now.Sub(s.freshAt[shard]) <= node.StaleAfter {
			missing = missing.Without(shard)
		}
	}
	return missing
}

func (s *shares) sum() (sum totals) {
	for _, t := range &s.of {
		sum.add(t)
	}
	return sum
}

// untorn sums until no token is counted twice. What a torn sum lacks is already committed, so a shard
// that is not stale has it soon. One that is stale may not: its holds are then bounded by what is left,
// but nothing here can say which charge was refunded, or what the limit has become.
//
// It also waits for a shard that is moving between two of this site's nodes, which takes about half a second,
// and for a way around their broken link.
func untorn(ctx context.Context, sumOnce func() (sum totals, moving bool, err error)) (totals, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*node.StaleAfter)
	defer cancel()
	for {
		sum, moving, err := sumOnce()
		if moving || err == nil && sum.Torn() && !sum.Stale {
			select {
			case <-time.After(sumAgainAfter):
				continue
			case <-ctx.Done():
			}
		}
		switch {
		case err != nil || !sum.Torn():
			return sum, err
		case sum.Spent > sum.Limit:
			return totals{}, errTorn
		}
		return totals{sum.Bounded(), true}, nil
	}
}

// sumDay asks this site's shards again, and adds up what each has said last.
func (o *Ops) sumDay(ctx context.Context, day pool.Day, shares *shares) (sum totals, moving bool, err error) {
	var answers []share
	asked, why, lost := o.node.Now(), error(node.ErrNotHosted), placement.Set(0)
	for _, p := range node.Everywhere(ctx, o.node, methodTotals, func(shards placement.Set) dayOf { return dayOf{shards, day} }) {
		answers = append(answers, p.Answer...)
		if p.Err == nil {
			continue
		}
		why = p.Err
		if why == rpc.ErrUnreachable && p.Node.Down(o.node.Now()) {
			lost |= p.Shards
		}
	}
	if missing := shares.note(answers, asked, o.node.Now()); missing == 0 {
		sum = shares.sum()
	} else if reported, complete := o.node.Board().Totals(day); complete && o.node.CaughtUp() {
		sum, moving = totals{reported, true}, missing&lost == 0 // What the shards last reported is still true, if old.
	} else {
		return totals{}, false, why
	}
	if day.Date() < o.node.Today().Date() {
		sum.Held = sum.Owed // Other holds lapse when their day ends.
	}
	return sum, moving, nil
}

// totalsHere leaves out the shards that cannot answer.
func (o *Ops) totalsHere(ctx context.Context, q dayOf) (answers []share, _ error) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	asked := o.node.Now()
	for shard := range q.Shards.Each() {
		if h, err := o.node.Host(shard); err == nil && h.Condition().Serving {
			asking.Go(func() {
				if a, err := h.Call(ctx, &replica.Totals{Day: q.Day}); err == nil {
					mu.Lock()
					defer mu.Unlock()
					answers = append(answers, share{totals{a.Totals, o.node.Now().Sub(a.FreshAt) > node.StaleAfter}, shard, a.FreshAt.Sub(asked)})
				}
			})
		}
	}
	asking.Wait()
	return answers, nil
}
