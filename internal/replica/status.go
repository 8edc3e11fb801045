package replica

import (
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
type Progress struct {
	Process uint64
	Serial  uint64 // counts this process's changes, since messages overtake each other
	Epoch   roster.Ballot
	Lineage uint64 // the same for all replicas of one cluster's shard; 0 before its first epoch
	Roster  mesh.Roster
	Hears   mesh.Roster
	Timely  mesh.Roster // the sites whose entries it needs nobody to relay

	Installed bool // this process has installed Epoch, and Witnessed is its vote
	Live      bool // and it has promised nothing since
	Open      bool // two sites have installed Epoch
	Pledged   bool // not to meet the third site as a pair
	Retired   bool // the third site, so that this one may restart without it
	CaughtUp  bool // it could join a meeting without holding anyone up
	Saving    bool // its card has changed, and is not yet on disk
	Sound     bool // its disk is a full copy: it has met the others, and backfilled

	Trimmed   mesh.Vector // it can send the entries beyond these
	Held      mesh.Vector // up to these
	Witnessed mesh.Vector
	Committed mesh.Vector
	Archived  mesh.Vector // its disk has the receipts up to these
}

func (r *Replica) progress() Progress {
	installed := r.installed()
	p := Progress{
		Process: r.card.Process, Serial: r.latest.Serial,
		Epoch: r.epoch.Ballot, Lineage: r.lineage, Roster: r.epoch.Roster, Hears: r.hears, Timely: r.timely(),
		Installed: installed, Live: r.live(), Open: r.open,
		Pledged:  installed && r.pledged == r.epoch.Ballot,
		Retired:  installed && r.retired(),
		CaughtUp: r.caughtUp, Sound: r.serving && r.backfilled(), Saving: r.card.Stamp() != r.syncedCard.Stamp(),
		Trimmed: r.logs.trimmed(), Held: r.logs.held(), Witnessed: r.witnessed, Committed: r.committed, Archived: r.archived,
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

func (p *Progress) flags() [8]*bool {
	return [...]*bool{&p.Installed, &p.Live, &p.Open, &p.Pledged, &p.Retired, &p.CaughtUp, &p.Sound, &p.Saving}
}

func (p *Progress) write(w *wire.Writer) {
	w.Fixed64(p.Process)
	w.Uint(p.Serial)
	p.Epoch.Write(w)
	w.Fixed64(p.Lineage)
	var bits byte
	for i, flag := range p.flags() {
		if *flag {
			bits |= 1 << i
		}
	}
	*w = append(*w, byte(p.Roster), byte(p.Hears), byte(p.Timely), bits)
	for _, v := range [...]mesh.Vector{p.Trimmed, p.Held, p.Witnessed, p.Committed, p.Archived} {
		w.Vector(v)
	}
}

func readProgress(r *wire.Reader) Progress {
	p := Progress{
		Process: r.Fixed64(), Serial: r.Uint(), Epoch: roster.ReadBallot(r), Lineage: r.Fixed64(),
		Roster: r.Roster(), Hears: r.Roster(), Timely: r.Roster(),
	}
	bits := r.Byte()
	for i, flag := range p.flags() {
		*flag = bits&(1<<i) != 0
	}
	p.Trimmed, p.Held, p.Witnessed, p.Committed, p.Archived = r.Vector(), r.Vector(), r.Vector(), r.Vector(), r.Vector()
	return p
}

func (s *Status) Write(w *wire.Writer) {
	s.Progress.write(w)
	s.Card.Write(w)
}

func ReadStatus(r *wire.Reader) Status { return Status{readProgress(r), roster.ReadCard(r)} }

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
		Serving: r.serving, Foreign: r.foreign(), Backfilled: r.backfilled(), Retiring: r.retiring,
		Epoch: r.epoch.Number, Applied: r.state.applied, Docs: len(r.docs.loaded), Counters: r.counters,
	}
	if why, _ := r.unwritable(); why != nil {
		c.Waiting = why.Detail
	}
	return c
}
