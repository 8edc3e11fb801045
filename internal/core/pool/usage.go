package pool

import (
	"iter"
	"maps"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Usage is how much one holder has on hold.
type Usage struct {
	Holds  int
	Tokens int64
}

// Plus returns the sum.
func (u Usage) Plus(v Usage) Usage { return Usage{u.Holds + v.Holds, u.Tokens + v.Tokens} }

func (u Usage) atLeast(v Usage) Usage { return Usage{max(u.Holds, v.Holds), max(u.Tokens, v.Tokens)} }

// Within reports whether the usage passes neither of the bound's figures.
func (u Usage) Within(bound Usage) bool { return u.Holds <= bound.Holds && u.Tokens <= bound.Tokens }

// UsageBySite divides a holder's usage by the site that keeps each hold.
type UsageBySite [mesh.Sites]Usage

func (u UsageBySite) total() Usage { return u[0].Plus(u[1]).Plus(u[2]) }

// usageByHolder adds up one book's holds.
type usageByHolder struct {
	of map[holderRef]UsageBySite
	// changed is the holders whose usage has changed since it was last posted. It is nil if it never was.
	changed map[holderRef]bool
}

func newUsageByHolder() usageByHolder { return usageByHolder{of: map[holderRef]UsageBySite{}} }

func (u usageByHolder) clone() usageByHolder { return usageByHolder{of: maps.Clone(u.of)} }

func (u usageByHolder) add(holder holderRef, keeper mesh.Site, change Usage) {
	usage := u.of[holder]
	usage[keeper] = usage[keeper].Plus(change)
	setUsage(u.of, holder, usage)
	if u.changed != nil {
		u.changed[holder] = true
	}
}

func setUsage[U comparable](of map[holderRef]U, holder holderRef, usage U) {
	var none U
	if of[holder] = usage; usage == none {
		delete(of, holder)
	}
}

// PostUsage tells the board's [Tally] what has changed in the applied holds.
// Call it before the requests that made those holds are answered.
func (a *Account) PostUsage(b *Board) {
	usage, t := &a.applied.holds.usage, &b.Tally
	if usage.changed != nil && len(usage.changed) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	posted := &t.shards[a.self.Shard]
	if usage.changed == nil {
		*posted = postedUsage{a.applied.day, maps.Clone(usage.of)}
	} else {
		for holder := range usage.changed {
			setUsage(posted.of, holder, usage.of[holder])
		}
	}
	usage.changed = map[holderRef]bool{}
}

// Tally is each holder's usage in the shards that one node hosts, with the reservations that the
// node has admitted and not yet answered. It is safe for concurrent use.
//
// Its callers name the day, and the shards that the node hosts now, since a shard that has moved leaves its last figures behind.
type Tally struct {
	mu     sync.Mutex
	shards [mesh.Shards]postedUsage
	claims map[holderRef]Usage

	contended map[holderRef]mesh.Instant // Until when another site may be granting a holder more than its third.
}

type postedUsage struct {
	day Day
	of  map[holderRef]UsageBySite
}

// on returns nothing once the posted holds have lapsed.
func (p *postedUsage) on(day Day) map[holderRef]UsageBySite {
	if day > p.day {
		return nil
	}
	return p.of
}

// Count returns a holder's usage at this node. The shards are those whose replicas serve here.
func (t *Tally) Count(now mesh.Instant, holder Holder, day Day, shards iter.Seq[mesh.Shard]) Count {
	ref := refTo(holder)
	t.mu.Lock()
	defer t.mu.Unlock()
	c := Count{Applied: map[mesh.Shard]UsageBySite{}, Claimed: t.claims[ref], Contended: now < t.contended[ref]}
	for shard := range shards {
		c.Served |= 1 << shard
		if usage, holds := t.shards[shard].on(day)[ref]; holds {
			c.Applied[shard] = usage
		}
	}
	return c
}

// contendedFor outlasts a request for a hold, and the journey of its entry to every site that may still write.
const contendedFor = 15 * time.Second

// Contend notes that another site is about to grant a holder more than a third of its bound. Call it before the Count for that site.
func (t *Tally) Contend(now mesh.Instant, holder Holder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.contended == nil {
		t.contended = map[holderRef]mesh.Instant{}
	}
	maps.DeleteFunc(t.contended, func(_ holderRef, until mesh.Instant) bool { return until <= now })
	t.contended[refTo(holder)] = now.Add(contendedFor)
}

// Claim counts a coming hold, if the holder then stays within the bound, and returns its usage with that hold.
// After a claim that succeeded, call Unclaim once the reservation has been answered.
func (t *Tally) Claim(holder Holder, tokens int64, bound Usage, day Day, shards iter.Seq[mesh.Shard]) (total Usage, ok bool) {
	ref, claim := refTo(holder), Usage{1, tokens}
	t.mu.Lock()
	defer t.mu.Unlock()
	total = t.claims[ref].Plus(claim)
	for shard := range shards {
		total = total.Plus(t.shards[shard].on(day)[ref].total())
	}
	if !total.Within(bound) {
		return total, false
	}
	if t.claims == nil {
		t.claims = map[holderRef]Usage{}
	}
	setUsage(t.claims, ref, t.claims[ref].Plus(claim))
	return total, true
}

// Unclaim undoes Claim.
func (t *Tally) Unclaim(holder Holder, tokens int64) {
	ref := refTo(holder)
	t.mu.Lock()
	defer t.mu.Unlock()
	setUsage(t.claims, ref, t.claims[ref].Plus(Usage{-1, -tokens}))
}

// Holders returns everyone who has a hold in a shard.
func (t *Tally) Holders(day Day, shard mesh.Shard) (holders []Holder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ref := range t.shards[shard].on(day) {
		holders = append(holders, ref.holder())
	}
	return holders
}
