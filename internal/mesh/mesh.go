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

// SiteSet is a set of sites.
type SiteSet uint8

// Everyone is the set of all three sites.
const Everyone SiteSet = 1<<Sites - 1

// SiteSetOf returns the set of the given sites.
func SiteSetOf(sites ...Site) (r SiteSet) {
	for _, s := range sites {
		r = r.With(s)
	}
	return r
}

func (r SiteSet) Has(s Site) bool        { return r&(1<<s) != 0 }
func (r SiteSet) With(s Site) SiteSet    { return r | 1<<s }
func (r SiteSet) Without(s Site) SiteSet { return r &^ (1 << s) }
func (r SiteSet) Len() int               { return bits.OnesCount8(uint8(r)) }

// First is the lowest site of a set that is not empty.
func (r SiteSet) First() Site { return Site(bits.TrailingZeros8(uint8(r))) }

// All yields the set's sites in order.
func (r SiteSet) All() iter.Seq[Site] {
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

// Shard is a set of documents that share logs, views and an allotment of tokens.
type Shard uint16

// VersionSeparator stands between the names of a document and of a version, in the name of the companion that holds that version.
const VersionSeparator = "~v~"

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
