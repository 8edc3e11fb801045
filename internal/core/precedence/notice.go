package precedence

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// notice is what one node tells another: one bound for all their shards, and what the other needs for its stamps.
type notice struct {
	from   uint64 // the sender's process
	sentAt mesh.Instant
	ahead  time.Duration // as in the sender's Node

	to      uint64        // the process whose notices have taken
	transit time.Duration // so long, from its instants to the sender's
	toThird time.Duration // the sender's round trip to the third site, or zero

	yield  bool     // the receiver should put its stamps far ahead
	wanted shardSet // the receiver should send bounds for these often

	bound  Stamp
	groups []group
}

// group says in a few bytes where the sender's logs of some shards end. The bound holds for them if the receiver's copies end just there.
type group struct {
	shards shardSet
	digest uint64
}

// groupOf describes a site's logs of some shards, as they are here.
func (n *Node) groupOf(shards shardSet, site mesh.Site) group {
	var digest xxhash.Digest
	digest.Reset()
	for s := range n.each(shards) {
		end := s.position.end(site)
		var bytes [4 * 8]byte
		for i, field := range [...]uint64{uint64(s.id), end.View.Round, end.View.Digest, end.Seq} {
			binary.LittleEndian.PutUint64(bytes[8*i:], field)
		}
		digest.Write(bytes[:])
	}
	return group{shards, digest.Sum64()}
}

func (m *notice) encode() []byte {
	w := make(wire.Writer, 0, 64+18*len(m.groups))
	w.Fixed64(m.from)
	w.Int(int64(m.sentAt))
	w.Int(int64(m.ahead))
	w.Fixed64(m.to)
	w.Int(int64(m.transit))
	w.Int(int64(m.toThird))
	w.Bool(m.yield)
	w.Uint(uint64(m.wanted))
	w.Uint(uint64(m.bound))
	w.Count(len(m.groups))
	for _, g := range m.groups {
		w.Uint(uint64(g.shards))
		w.Fixed64(g.digest)
	}
	w.EmptyExtension()
	return w
}

func readNotice(r *wire.Reader) notice {
	m := notice{
		from: r.Fixed64(), sentAt: mesh.Instant(r.Int()), ahead: time.Duration(r.Int()),
		to: r.Fixed64(), transit: time.Duration(r.Int()), toThird: time.Duration(r.Int()),
		yield: r.Bool(), wanted: shardSet(r.Uint()), bound: Stamp(r.Uint()),
	}
	for range r.Count() {
		m.groups = append(m.groups, group{shardSet(r.Uint()), r.Fixed64()})
	}
	r.SkipExtension()
	return m
}

type shardSet uint64

func (s shardSet) with(shard mesh.Shard) shardSet { return s | 1<<shard }

// each yields those of some shards that have a replica here.
func (n *Node) each(shards shardSet) iter.Seq[*Shard] {
	return func(yield func(*Shard) bool) {
		for ; shards != 0; shards &= shards - 1 {
			if s := n.shards[bits.TrailingZeros64(uint64(shards))]; s != nil && !yield(s) {
				return
			}
		}
	}
}
