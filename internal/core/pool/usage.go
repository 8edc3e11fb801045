package pool

import (
	"iter"
	"maps"
	"sync"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Usage is how much one holder has on hold.
type Usage struct {
	Holds  int
	Tokens int64
}

// Plus returns the sum.
func (u Usage) Plus(v Usage) Usage { return Usage{u.Holds + v.Holds, u.Tokens + v.Tokens} }

// usageByHolder adds up one book's holds.
type usageByHolder struct {
	of map[holderRef]Usage
	// changed is the holders whose usage has changed since it was last posted. It is nil if it never was.
	changed map[holderRef]bool
}

func newUsageByHolder() usageByHolder { return usageByHolder{of: map[holderRef]Usage{}} }

func (u usageByHolder) clone() usageByHolder { return usageByHolder{of: maps.Clone(u.of)} }

func (u usageByHolder) add(holder holderRef, change Usage) {
	addUsage(u.of, holder, change)
	if u.changed != nil {
		u.changed[holder] = true
	}
}

func addUsage(of map[holderRef]Usage, holder holderRef, change Usage) {
	of[holder] = of[holder].Plus(change)
	if of[holder] == (Usage{}) {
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
			delete(posted.of, holder)
			addUsage(posted.of, holder, usage.of[holder])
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
}

type postedUsage struct {
	day Day
	of  map[holderRef]Usage
}

// on returns nothing once the posted holds have lapsed.
func (p *postedUsage) on(day Day) map[holderRef]Usage {
	if day > p.day {
		return nil
	}
	return p.of
}

// Usage returns a holder's usage, claims included.
func (t *Tally) Usage(holder Holder, day Day, shards iter.Seq[mesh.Shard]) Usage {
	ref := refTo(holder)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.usage(ref, day, shards)
}

func (t *Tally) usage(holder holderRef, day Day, shards iter.Seq[mesh.Shard]) Usage {
	total := t.claims[holder]
	for shard := range shards {
		total = total.Plus(t.shards[shard].on(day)[holder])
	}
	return total
}

// Within reports whether the usage passes neither of the bound's figures.
func (u Usage) Within(bound Usage) bool { return u.Holds <= bound.Holds && u.Tokens <= bound.Tokens }

// Claim counts a coming hold, if the holder then stays within the bound, and returns its usage with that hold.
// After a claim that succeeded, call Unclaim once the reservation has been answered.
func (t *Tally) Claim(holder Holder, tokens int64, bound Usage, day Day, shards iter.Seq[mesh.Shard]) (total Usage, ok bool) {
	ref, claim := refTo(holder), Usage{1, tokens}
	t.mu.Lock()
	defer t.mu.Unlock()
	total = t.usage(ref, day, shards).Plus(claim)
	if !total.Within(bound) {
		return total, false
	}
	if t.claims == nil {
		t.claims = map[holderRef]Usage{}
	}
	addUsage(t.claims, ref, claim)
	return total, true
}

// Unclaim undoes Claim.
func (t *Tally) Unclaim(holder Holder, tokens int64) {
	ref := refTo(holder)
	t.mu.Lock()
	defer t.mu.Unlock()
	addUsage(t.claims, ref, Usage{-1, -tokens})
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
