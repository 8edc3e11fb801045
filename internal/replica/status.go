package replica

import (
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Status answers a probe. It can be compared, and is constant while the shard is idle.
// Because it holds the hard state, a replica can propose a view change without a round trip to ask.
type Status struct {
	Progress
	State view.State // as it is on disk
}

// Progress is the part of a Status that also goes with every update.
type Progress = peers.Progress

func (r *Replica) progress() Progress {
	p := Progress{
		Serial: r.latest.Serial, ClusterID: r.peers.ClusterID(), Hears: r.health.Heard(), Up: r.health.Up(),
		Open: r.logs.Open(), CaughtUp: r.fetcher.CaughtUp(), Sound: r.serving && r.backfilled(),
		Trimmed: r.logs.Trimmed(), Held: r.logs.Held(), Voted: r.logs.Voted(), Committed: r.logs.Committed(), Archived: r.archived,
	}
	r.view.Describe(&p)
	if p != r.latest {
		p.Serial++
		r.latest = p
	}
	return p
}

func (s *Status) Write(w *wire.Writer) {
	s.Progress.Write(w)
	s.State.Write(w)
}

func ReadStatus(r *wire.Reader) Status { return Status{peers.ReadProgress(r), view.ReadState(r)} }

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
		Serving: r.serving, Foreign: r.peers.Foreign(), Backfilled: r.backfilled(), Retiring: r.view.Retiring(),
		Epoch: r.view.Current().Number, Applied: r.state.applied, Docs: len(r.docs.loaded), Counters: r.counters,
	}
	if why, _ := r.unwritable(); why != nil {
		c.Waiting = why.Detail
	}
	return c
}
