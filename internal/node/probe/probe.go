// Package probe lets one node learn the status of many of another's replicas in one
// small exchange, so that an idle shard costs no traffic of its own. It does no I/O.
//
// Staleness, fresh reads and failure detection all rest on its one guarantee: every
// status that a Tracker reports was the replica's own at some moment after the ping
// was sent. That holds whatever is lost, repeated or reordered, and whoever restarts.
package probe

import (
	"errors"
	"iter"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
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
	// KeepsStates allows Pong.SameState, which release 0.3 does not know.
	KeepsStates bool
}

// Pong answers a ping, which it repeats. Ping.Since is zeroed if the pong holds every status.
type Pong struct {
	Ping     Ping
	At       Place
	Hosted   placement.Set
	Changed  placement.Set
	Statuses []replica.Status // of Changed, in order
	// SameState is those of Changed that have changed only in their Progress, and come without their State.
	// A late pong changes the Progress of every shard, and pongs with every State would then keep a narrow line full.
	SameState placement.Set
}

// Board holds the newest status of each replica that a node runs.
type Board struct {
	at                    Place
	hosted                placement.Set
	statuses              [mesh.Shards]replica.Status
	changed, stateChanged [mesh.Shards]uint64
}

// NewBoard returns an empty board. Run must be random, and not zero.
func NewBoard(run uint64) *Board { return &Board{at: Place{Run: run}} }

// Post must come before anything else that the replica did in that state is seen.
func (b *Board) Post(shard mesh.Shard, status replica.Status) {
	b.at.Changes++
	if !b.hosted.Has(shard) || status.State != b.statuses[shard].State {
		b.stateChanged[shard] = b.at.Changes
	}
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
			pong.Changed = pong.Changed.With(shard)
		}
	}
	pong.Statuses = slices.Grow(pong.Statuses, pong.Changed.Len())
	for shard := range pong.Changed.Each() {
		status := b.statuses[shard]
		if ping.KeepsStates && b.stateChanged[shard] <= ping.Since.Changes {
			status, pong.SameState = replica.Status{Progress: status.Progress}, pong.SameState.With(shard)
		}
		pong.Statuses = append(pong.Statuses, status)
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
	statuses [mesh.Shards]*replica.Status
}

// NewTracker takes the random run of the node that asks.
func NewTracker(run uint64) *Tracker { return &Tracker{run: run} }

// Ping makes a ping. Now must be read before it is sent.
func (t *Tracker) Ping(now mesh.Instant, want, waiting placement.Set) Ping {
	ping := Ping{Run: t.run, Sent: now, Want: want, For: waiting, KeepsStates: true}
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
		status := next[0]
		if next = next[1:]; !pong.SameState.Has(shard) {
			t.statuses[shard] = &status
		} else if old := t.statuses[shard]; old != nil && t.copied.Has(shard) {
			status.State, t.statuses[shard] = old.State, &status
		}
	}
	return true
}

// Sent is a moment before the copy was read.
func (t *Tracker) Sent() mesh.Instant { return t.sent }

// Status is a replica's last known status, or nil. It never changes. It is current if the other node runs the replica, and was asked about it.
func (t *Tracker) Status(shard mesh.Shard) (status *replica.Status, current bool) {
	status = t.statuses[shard]
	return status, status != nil && (t.copied & t.hosted).Has(shard)
}

// Statuses yields the current statuses among those of some shards.
func (t *Tracker) Statuses(shards placement.Set) iter.Seq2[mesh.Shard, *replica.Status] {
	return func(yield func(mesh.Shard, *replica.Status) bool) {
		for shard := range shards.Each() {
			status, current := t.Status(shard)
			if current && !yield(shard, status) {
				return
			}
		}
	}
}

func (p Ping) Proto() *pb.Ping {
	return &pb.Ping{
		Run: p.Run, Sent: int64(p.Sent), Want: uint64(p.Want), Waiting: uint64(p.For),
		SinceRun: p.Since.Run, SinceChanges: p.Since.Changes, KeepsStates: p.KeepsStates,
	}
}

func PingFromProto(m *pb.Ping) Ping {
	return Ping{
		Run: m.GetRun(), Sent: mesh.Instant(m.GetSent()), Want: placement.Set(m.GetWant()), For: placement.Set(m.GetWaiting()),
		Since: Place{m.GetSinceRun(), m.GetSinceChanges()}, KeepsStates: m.GetKeepsStates(),
	}
}

func (p Pong) Proto() *pb.Pong {
	m := &pb.Pong{Ping: p.Ping.Proto(), Run: p.At.Run, Changes: p.At.Changes, Hosted: uint64(p.Hosted), Changed: uint64(p.Changed)}
	m.SameState, m.Statuses = uint64(p.SameState), make([]*pb.Status, len(p.Statuses))
	i := 0
	for shard := range p.Changed.Each() {
		if p.SameState.Has(shard) {
			m.Statuses[i] = p.Statuses[i].ProgressProto()
		} else {
			m.Statuses[i] = p.Statuses[i].Proto()
		}
		i++
	}
	return m
}

func PongFromProto(m *pb.Pong) (Pong, error) {
	p := Pong{
		Ping: PingFromProto(m.GetPing()), At: Place{m.GetRun(), m.GetChanges()},
		Hosted: placement.Set(m.GetHosted()), Changed: placement.Set(m.GetChanged()), SameState: placement.Set(m.GetSameState()),
	}
	if len(m.GetStatuses()) != p.Changed.Len() {
		return Pong{}, errors.New("a pong lacks the status of a shard that it names")
	}
	p.Statuses = slices.Grow(p.Statuses, p.Changed.Len())
	for _, record := range m.GetStatuses() {
		status, err := replica.StatusFromProto(record)
		if err != nil {
			return Pong{}, err
		}
		p.Statuses = append(p.Statuses, status)
	}
	return p, nil
}
