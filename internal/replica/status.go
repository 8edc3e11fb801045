package replica

import (
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/roster"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Status answers a probe. It can be compared, and is constant while the shard is idle.
// Because it holds the card, a replica can call a meeting without a round trip to look.
type Status struct {
	Progress
	Card roster.Card // as it is on disk
}

// Progress is the part of a Status that also goes with every update.
type Progress = peers.Progress

func (r *Replica) progress() Progress {
	installed := r.installed()
	p := Progress{
		Incarnation: r.card.Process, Serial: r.latest.Serial,
		View: r.epoch.Ballot, ClusterID: r.peers.ClusterID(), Members: r.epoch.Roster, Hears: r.health.Heard(), Up: r.health.Up(),
		Installed: installed, Active: r.live(), Open: r.logs.Open(),
		Pledged:  installed && r.pledged == r.epoch.Ballot,
		Retired:  installed && r.retired(),
		CaughtUp: r.fetcher.CaughtUp(), Sound: r.serving && r.backfilled(), Saving: r.card.Stamp() != r.syncedCard.Stamp(),
		Trimmed: r.logs.Trimmed(), Held: r.logs.Held(), Voted: r.logs.Voted(), Committed: r.logs.Committed(), Archived: r.archived,
	}
	if p != r.latest {
		p.Serial++
		r.latest = p
	}
	return p
}

// shownCard is the card as it is on disk, with what never goes there and promises nothing.
func (r *Replica) shownCard() roster.Card {
	card := r.syncedCard
	card.MayFound, card.BornMS = r.card.MayFound, r.card.BornMS
	if r.config.Learner {
		card.Disk = 0 // so nobody seats it under its own name (see unread), and fences the process that it is about to become
	}
	return card
}

func (s *Status) Write(w *wire.Writer) {
	s.Progress.Write(w)
	s.Card.Write(w)
}

func ReadStatus(r *wire.Reader) Status { return Status{peers.ReadProgress(r), roster.ReadCard(r)} }

// Condition describes a replica to its own node and to an operator.
type Condition struct {
	Serving    bool        // it has caught up since it started, and may answer
	Waiting    string      // what for, and what an operator can do; empty while it can acknowledge edits
	Foreign    mesh.Roster // sites whose replicas belong to another cluster
	Backfilled bool
	Retiring   bool // it was told to retire a site, and that is not yet on disk at both survivors
	Epoch      uint64
	Applied    mesh.Vector
	Docs       int // in memory
	Counters
}

// Counters count from the replica's opening.
type Counters struct {
	Meetings, Checkpoints, SnapshotsSent, SnapshotsInstalled uint64
	LastSnapshotBytes, LastCheckpointBytes                   int
}

func (r *Replica) Condition() Condition {
	c := Condition{
		Serving: r.serving, Foreign: r.peers.Foreign(), Backfilled: r.backfilled(), Retiring: r.retiring,
		Epoch: r.epoch.Number, Applied: r.state.applied, Docs: len(r.docs.loaded), Counters: r.counters,
	}
	if why, _ := r.unwritable(); why != nil {
		c.Waiting = why.Detail
	}
	return c
}
