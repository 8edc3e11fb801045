// Package probe lets one node learn the status of many of another's replicas in one
// small exchange, so that an idle shard costs no traffic of its own. It does no I/O.
//
// Staleness, fresh reads and failure detection all rest on its one guarantee: every
// status that a Tracker reports was the replica's own at some moment after the ping
// was sent. That holds whatever is lost, repeated or reordered, and whoever restarts.
package probe

import (
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Place is a moment in the life of one Board.
type Place struct{ Run, Changes uint64 }

// Ping asks for the statuses in Want that have changed since a place.
type Ping struct {
	Run   uint64 // of the asker, to whom alone Sent means something
	Sent  mesh.Instant
	Want  placement.Set
	For   placement.Set // the asker's replicas that wait for the answer
	Since Place
}

// Pong answers a ping, which it repeats. Ping.Since is zeroed if the pong holds every status.
type Pong struct {
	Ping     Ping
	At       Place
	Hosted   placement.Set
	Changed  placement.Set
	Statuses []replica.Status // of Changed, in order
}

// Board holds the newest status of each replica that a node runs.
type Board struct {
	at       Place
	hosted   placement.Set
	statuses [mesh.Shards]replica.Status
	changed  [mesh.Shards]uint64
}

// NewBoard returns an empty board. Run must be random, and not zero.
func NewBoard(run uint64) *Board { return &Board{at: Place{Run: run}} }

// Post must come before anything else that the replica did in that state is seen.
func (b *Board) Post(shard mesh.Shard, status replica.Status) {
	b.at.Changes++
	b.hosted, b.statuses[shard], b.changed[shard] = b.hosted.With(shard), status, b.at.Changes
}

// Withdraw says that the replica no longer runs.
func (b *Board) Withdraw(shard mesh.Shard) {
	b.at.Changes++
	b.hosted = b.hosted.Without(shard)
}

// Status is the last that was posted.
func (b *Board) Status(shard mesh.Shard) replica.Status { return b.statuses[shard] }

// Answer reads the board for a ping that has arrived.
func (b *Board) Answer(ping Ping) Pong {
	if ping.Since.Run != b.at.Run {
		ping.Since = Place{}
	}
	pong := Pong{Ping: ping, At: b.at, Hosted: b.hosted}
	for shard := range (ping.Want & b.hosted).Each() {
		if b.changed[shard] > ping.Since.Changes {
			pong.Changed, pong.Statuses = pong.Changed.With(shard), append(pong.Statuses, b.statuses[shard])
		}
	}
	return pong
}

// Tracker is a copy of part of another node's board.
type Tracker struct {
	run      uint64
	sent     mesh.Instant // of the ping that the copy answers
	at       Place
	copied   placement.Set
	hosted   placement.Set
	statuses [mesh.Shards]replica.Status
}

// NewTracker takes the random run of the node that asks.
func NewTracker(run uint64) *Tracker { return &Tracker{run: run} }

// Ping makes a ping. Now must be read before it is sent.
func (t *Tracker) Ping(now mesh.Instant, want, waiting placement.Set) Ping {
	ping := Ping{Run: t.run, Sent: now, Want: want, For: waiting}
	if want&^t.copied == 0 {
		ping.Since = t.at
	}
	return ping
}

// Take brings the copy up to date, unless the pong is old or builds on a copy that is gone.
func (t *Tracker) Take(pong Pong) bool {
	ping := pong.Ping
	sameRun := pong.At.Run == t.at.Run
	switch {
	case ping.Run != t.run || ping.Sent < t.sent || sameRun && pong.At.Changes < t.at.Changes:
		return false
	case ping.Since == Place{}:
		t.copied = ping.Want
	case sameRun && ping.Since.Changes <= t.at.Changes:
		t.copied &= ping.Want
	default:
		return false
	}
	t.sent, t.at, t.hosted = ping.Sent, pong.At, pong.Hosted
	next := pong.Statuses
	for shard := range pong.Changed.Each() {
		t.statuses[shard], next = next[0], next[1:]
	}
	return true
}

// Sent is a moment before the copy was read.
func (t *Tracker) Sent() mesh.Instant { return t.sent }

// Status is a replica's status, if the other node runs it and was asked about it.
func (t *Tracker) Status(shard mesh.Shard) (replica.Status, bool) {
	return t.statuses[shard], (t.copied & t.hosted).Has(shard)
}

func (p Ping) Write(w *wire.Writer) {
	w.Fixed64(p.Run)
	w.Int(int64(p.Sent))
	w.Uint(uint64(p.Want))
	w.Uint(uint64(p.For))
	p.Since.write(w)
}

func ReadPing(r *wire.Reader) Ping {
	return Ping{r.Fixed64(), mesh.Instant(r.Int()), placement.Set(r.Uint()), placement.Set(r.Uint()), readPlace(r)}
}

func (p Pong) Write(w *wire.Writer) {
	p.Ping.Write(w)
	p.At.write(w)
	w.Uint(uint64(p.Hosted))
	w.Uint(uint64(p.Changed))
	for i := range p.Statuses {
		pb.Write(w, p.Statuses[i].Proto())
	}
}

func ReadPong(r *wire.Reader) Pong {
	p := Pong{Ping: ReadPing(r), At: readPlace(r), Hosted: placement.Set(r.Uint()), Changed: placement.Set(r.Uint())}
	for range p.Changed.Len() {
		var m pb.Status
		pb.Read(r, &m)
		status, err := replica.StatusFromProto(&m)
		if err != nil {
			r.Fail()
		}
		p.Statuses = append(p.Statuses, status)
	}
	return p
}

func (p Place) write(w *wire.Writer) {
	w.Fixed64(p.Run)
	w.Uint(p.Changes)
}

func readPlace(r *wire.Reader) Place { return Place{r.Fixed64(), r.Uint()} }
