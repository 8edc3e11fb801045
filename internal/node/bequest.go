package node

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A replica that hands its shard to a neighbour bequeaths its votes. Without them the next meeting
// would take the site for lost, and keep both of two contents that raced under one ID.

// awaitBequestFor is how long a predecessor may take to stop before it counts as lost after all.
const awaitBequestFor = time.Second

// succession is a slot's part in a planned move, at either end.
type succession struct {
	left        *roster.Votes // by the replica that was last seated here
	predecessor *contact      // whose shard this learner is copying
	givenAt     mesh.Instant
}

// inherit reports whether a replica that has been given its shard is done waiting, and what it got.
func (s *succession) inherit(shard mesh.Shard, now mesh.Instant) (votes roster.Votes, settled bool) {
	if s.predecessor == nil {
		return votes, true
	}
	if s.givenAt == 0 {
		s.givenAt = now
	}
	votes, left := s.predecessor.latest().Bequests.of(shard)
	return votes, left || !s.predecessor.answering(now) || now.Sub(s.givenAt) >= awaitBequestFor
}

type bequest struct {
	shard mesh.Shard
	votes roster.Votes
}

type bequests []bequest

// bequests are on offer until their copies are erased, which waits for a sound successor.
func (s *steward) bequests() (offered bequests) {
	for shard := range s.copies.Each() {
		if left := s.slots[shard].left; left != nil {
			offered = append(offered, bequest{shard, *left})
		}
	}
	return offered
}

func (b bequests) of(shard mesh.Shard) (votes roster.Votes, left bool) {
	for _, one := range b {
		if one.shard == shard {
			return one.votes, true
		}
	}
	return votes, false
}

func (b bequests) write(w *wire.Writer) {
	w.Count(len(b))
	for _, one := range b {
		w.Uint(uint64(one.shard))
		one.votes.Write(w)
	}
}

func readBequests(r *wire.Reader) (b bequests) {
	for range r.Below(mesh.Shards + 1) {
		b = append(b, bequest{mesh.Shard(r.Below(mesh.Shards)), roster.ReadVotes(r)})
	}
	return b
}
