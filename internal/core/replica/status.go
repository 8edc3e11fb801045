package replica

import (
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/core/checkpoint"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/core/pool"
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
		Open: r.logs.Open(), CaughtUp: r.fetcher.CaughtUp(), Sound: r.serving && r.state.Complete(), HasGaps: r.state.Docs.Gaps() > 0,
		Trimmed: r.logs.Trimmed(), Held: r.logs.Held(), Voted: r.logs.Voted(), Committed: r.logs.Committed(),
		Archived: r.state.Archive.Archived(), Recoverable: r.recoverable(), Decided: r.fresh.LastDecision(), LacksIDs: r.state.Archive.Lacking(),
	}
	r.view.Describe(&p)
	p.Saving = p.Saving || r.standsAside
	if p != r.latest {
		p.Serial++
		r.latest = p
	}
	return p
}

func (s *Status) Proto() *pb.Status {
	m := s.ProgressProto()
	m.State = s.State.Proto()
	return m
}

// ProgressProto leaves out the State.
func (s *Status) ProgressProto() *pb.Status {
	progress := make(wire.Writer, 0, 96)
	s.Progress.Write(&progress)
	return &pb.Status{Progress: progress}
}

func StatusFromProto(m *pb.Status) (Status, error) {
	r := wire.NewReader(m.GetProgress())
	progress := peers.ReadProgress(r)
	state, err := view.StateFromProto(m.GetState())
	return Status{progress, state}, errors.Join(err, r.End())
}

// Condition describes a replica to its own node and to an operator.
type Condition struct {
	Serving          bool         // it has caught up since it started, and may answer
	Waiting          string       // what for, and what an operator can do; empty while it can acknowledge edits
	Foreign          mesh.SiteSet // sites whose replicas belong to another cluster
	BadDisks         mesh.SiteSet // the sites whose blank or old disks it waits because of
	Backfilled       bool         // it has every text, all history and the whole ledger
	Listing          bool         // it lacks some documents' records, so it cannot answer a List
	LacksTexts       bool         // some are still to be copied
	HasEarlierTexts  bool         // and it has some of those as they were before a snapshot
	Preloading       bool         // it is a learner, and is still loading the texts that are being edited
	SettlingIn       bool         // it has come from another node, and a request might wait here for longer than at another site
	Erasures         bool         // some document of the shard has been erased
	Retiring         bool         // it was told to retire a site, and that is not yet on disk at both survivors
	StaysInheritable bool         // it has not pledged, and has been told to put that off
	View             uint64
	Applied          mesh.Vector
	Docs             int // in memory
	LacksBytes       int // about how much it has still to copy
	GivenUp          int // the documents whose texts an override has given up
	Counters
}

// LacksGoodDisks reports whether it waits because at least two sites are on blank, old or superseded disks.
func (c *Condition) LacksGoodDisks() bool {
	return c.Waiting == view.ErrLostDisks.Error() || c.Waiting == view.ErrFounded.Error() || c.Waiting == view.ErrSuperseded.Error()
}

// AppliedTo counts the edits that have been applied to a document, merged or not. It is zero for one that has been idle for a while.
func (r *Replica) AppliedTo(doc string) mesh.Vector { return r.state.Docs.Peek(doc) }

// Erasing reports whether the disk may still hold something of a document whose erasure has been applied.
func (r *Replica) Erasing() bool { return r.cleaner.Pending() }

// AuditPool is for the simulator. It fails if the applied entries have made or destroyed a token.
func (r *Replica) AuditPool(by *pool.Auditor) error { return by.Audit(r.state.Account) }

// View is for the simulator, which must not change it.
func (r *Replica) View() *view.View { return r.view.Current() }

// Counters count from the replica's opening.
type Counters struct {
	ViewChanges, SnapshotsInstalled uint64
	Unreadable                      mesh.SiteSet // the sites that have sent an entry which this build cannot read
	InstalledSnapshotBytes          int          // of the latest, without its chunks
	PulledChunkBytes                int
	checkpoint.Counters
}

func (r *Replica) Condition() Condition {
	c := Condition{
		Serving: r.serving, Foreign: r.peers.Foreign(), Backfilled: r.state.Complete(), Retiring: r.view.Retiring(),
		View: r.view.Current().Number, Applied: r.state.Applied(), Docs: r.textsInMemory(), Counters: r.counters,
	}
	c.Erasures, c.Preloading = r.state.Docs.HasErasures(), r.view.Learner() && r.preloading()
	c.StaysInheritable, c.SettlingIn = r.view.StaysInheritable(), r.service.IsSettlingIn()
	c.Listing, c.LacksBytes = r.state.Docs.Listing(), r.lacksBytes()
	c.Counters.Counters, c.LacksTexts = r.checkpoints.Counters, !r.state.Docs.HasAllTexts()
	c.HasEarlierTexts = r.state.Docs.HasEarlierTexts()
	c.PulledChunkBytes, c.GivenUp = r.transfer.Puller.Pulled, r.state.Docs.GivenUp()
	if why, _ := r.unwritable(); why != nil {
		c.Waiting = why.Detail
	}
	if c.Waiting == view.ErrLostDisks.Error() {
		c.BadDisks = r.view.BadDisks()
	}
	return c
}

const recordBytes, ledgerRowBytes = 200, 20 // as is usual

func (r *Replica) lacksBytes() int {
	unlisted := r.state.Docs.Unlisted(int(r.state.PlacesTaken()))
	return r.transfer.Lacking(unlisted) + unlisted*recordBytes + r.state.Archive.Missing()*ledgerRowBytes
}

// textsInMemory visits every open document, so a replica that has many, and is awake, counts them less often: at most once a second for each thousand.
func (r *Replica) textsInMemory() int {
	if r.clock.Now.Sub(r.texts.countedAt) >= time.Duration(r.texts.count)*time.Millisecond || r.sleep.asleep || !r.serving {
		r.texts = textCount{r.state.Docs.InMemory(), r.clock.Now}
	}
	return r.texts.count
}

type textCount struct {
	count     int
	countedAt mesh.Instant
}
