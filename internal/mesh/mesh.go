// Package mesh names the few things that every other package shares:
// sites, shards, version vectors and time.
package mesh

import (
	"hash/fnv"
	"iter"
	"math/bits"
	"strings"
	"time"
)

// Sites is the number of sites in every cluster.
const Sites = 3

// Site numbers a site by the rank of its name among the three.
type Site uint8

// Roster is a set of sites.
type Roster uint8

// Everyone is the roster of all three sites.
const Everyone Roster = 1<<Sites - 1

// RosterOf returns the set of the given sites.
func RosterOf(sites ...Site) (r Roster) {
	for _, s := range sites {
		r = r.With(s)
	}
	return r
}

func (r Roster) Has(s Site) bool       { return r&(1<<s) != 0 }
func (r Roster) With(s Site) Roster    { return r | 1<<s }
func (r Roster) Without(s Site) Roster { return r &^ (1 << s) }
func (r Roster) Len() int              { return bits.OnesCount8(uint8(r)) }

// First is the lowest site of a roster that is not empty.
func (r Roster) First() Site { return Site(bits.TrailingZeros8(uint8(r))) }

// All yields the roster's sites in order.
func (r Roster) All() iter.Seq[Site] {
	return func(yield func(Site) bool) {
		for s := range Site(Sites) {
			if r.Has(s) && !yield(s) {
				return
			}
		}
	}
}

// Third is the site that is neither a nor b, which must differ.
func Third(a, b Site) Site { return Everyone.Without(a).Without(b).First() }

// Shards is the number of shards in every cluster.
const Shards = 64

// Shard is a set of documents that share logs, epochs and an allotment of tokens.
type Shard uint16

// ShardOf places a document. Whatever follows a '~' is ignored, so that the
// system's own companions of a document, which no client can name, sit beside it.
func ShardOf(doc string) Shard {
	doc, _, _ = strings.Cut(doc, "~")
	h := fnv.New64a()
	h.Write([]byte(doc))
	// FNV's low bits are weak for names that differ only in a counter.
	return Shard((h.Sum64() * 0x9e3779b97f4a7c15 >> 32) % Shards)
}

// Instant is a reading of one process's monotonic clock. It means nothing to another process.
type Instant time.Duration

func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }
func (t Instant) Sub(u Instant) time.Duration { return time.Duration(t - u) }
