package pool

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// A cap bounds a day's tokens for one agent, or for one matter, over all shards.
//
// Every book counts what each site has drawn for each agent and matter, capped or not (cap_draws.go). Under a cap, an account
// draws only up to its allowance (allowances.go). One account, the granter, gives those out (granter.go), and keeps this law:
//
//	It knows a bound on what each account will ever have drawn, and grants only while the bounds add up to no more than the cap.
//
// Allowances and bounds are in memory alone. When they are lost or in doubt, the granter begins a round, and counts afresh:
// each account logs that it has joined, and once that is committed it reports its bounds. From then on it takes no grant of
// an earlier round. So of two granters only the later can grant anything that the other has not counted.
// A member joins for an absent site too, which ends that site's allowances. Its own end if that site joins for itself first.

// The IDs of caps begin with one of these. EachAgent is for every agent that has no cap of its own.
const (
	AgentPrefix  = "agent:"
	MatterPrefix = "matter:"
	EachAgent    = AgentPrefix + "*"
)

// CapKey is a hash of an agent, which is odd, or of a matter, which is even.
type CapKey uint64

// CapKeyOf takes the ID of a cap.
func CapKeyOf(id string) CapKey {
	if matter, isMatter := strings.CutPrefix(id, MatterPrefix); isMatter {
		return matterKey(matter)
	}
	return CapKey(hashName(strings.TrimPrefix(id, AgentPrefix)))
}

func matterKey(matter string) CapKey { return CapKey(hashName(matter) &^ 1) }

// IsAgent is false for a matter.
func (k CapKey) IsAgent() bool { return k&1 == 1 }

// Cap is one cap as a node knows it.
type Cap struct {
	ID      string
	Limit   int64  // NoLimit once it is removed.
	Version uint64 // The same at all nodes that have the same changes of it. None comes back.
	// InOtherCase says that it cannot yet count a request's tokens, and so refuses them. See spellings.go.
	InOtherCase bool

	since uint64 // The table's count of changes, at the last one of this cap.
}

// keptDigests outlasts the changes that a node may be ahead of the granter's.
const keptDigests = 1024

// Caps are all that a node has heard of. The zero value has none, and it is safe for concurrent use.
type Caps struct {
	inForce atomic.Int64 // While it is 0, an edit takes no lock.

	ignoresCaseFrom atomic.Pointer[Date]

	mu      sync.RWMutex
	byKey   map[CapKey]Cap
	each    Cap
	changes uint64
	digest  uint64   // Of all versions.
	past    []uint64 // The digests before it.
}

// Set binds every request that is admitted after it returns.
func (cs *Caps) Set(id string, limit int64, version uint64) { cs.SetFor(id, id, limit, version) }

// SetFor is Set for one spelling of a cap's ID. Each has a version of its own, since equal ones would cancel in the digest.
func (cs *Caps) SetFor(spelling, id string, limit int64, version uint64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	key := CapKeyOf(spelling)
	if spelling != id {
		version *= uint64(key)
	}
	old := cs.byKey[key]
	if id == EachAgent {
		old = cs.each
	}
	if old.Version == version && old.Limit == limit && old.ID == id {
		return
	}
	cs.changes++
	next := Cap{ID: id, Limit: limit, Version: version, since: cs.changes}
	if id == EachAgent {
		cs.each = next
	} else if cs.byKey == nil {
		cs.byKey = map[CapKey]Cap{key: next}
	} else {
		cs.byKey[key] = next
	}
	cs.past = append(cs.past[max(len(cs.past)+1-keptDigests, 0):], cs.digest)
	cs.digest ^= old.Version ^ version
	cs.inForce.Add(next.count() - old.count())
}

func (c Cap) binds() bool { return c.ID != "" && c.Limit != NoLimit }

func (c Cap) count() int64 {
	if c.binds() {
		return 1
	}
	return 0
}

// On gives the cap that binds an agent or a matter, if one does.
func (cs *Caps) On(key CapKey) (Cap, bool) {
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	own := cs.byKey[key]
	if own.binds() || !key.IsAgent() {
		return own, own.binds()
	}
	// What was granted before an agent had a cap of its own must not count again once that is removed.
	c := cs.each
	c.Version, c.since = c.Version^own.Version, max(c.since, own.since)
	return c, c.binds()
}

func (cs *Caps) none() bool { return cs.inForce.Load() == 0 }

// state gives the count of changes, which means nothing elsewhere, and the digest, which does.
func (cs *Caps) state() (changes, digest uint64) {
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	return cs.changes, cs.digest
}

// covers reports whether this node is known to have all that another had, when that had the digest.
func (cs *Caps) covers(digest uint64) bool {
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	return digest == cs.digest || slices.Contains(cs.past, digest)
}
