package replica

import (
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/job/jobtest"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// holdNote adds an entry that does nothing to another site's log.
func (r *Replica) holdNote(site mesh.Site, seen mesh.Vector) {
	e := &entry.Entry{Kind: entry.Note, Seen: seen}
	r.logs.Append(site, slot{Data: e.Encode(), Entry: e})
}

// After a restart, no vote for the cause may be remembered.
func TestWhatACommittedEntryHadSeenIsCommitted(t *testing.T) {
	r := must(Open(configOn(kvtest.NewDisk())))
	r.holdNote(1, mesh.Vector{})
	r.holdNote(2, mesh.Vector{0, 1, 0})
	r.logs.Learn(mesh.Vector{0, 0, 1})
	r.apply()
	r.apply()
	if applied := r.state.Applied(); applied != (mesh.Vector{0, 1, 1}) {
		t.Errorf("it has applied %v (%v)", applied, r.out.Err)
	}
}

// A record of the old log that followed the snapshot to the disk would be replayed on top of it, and taken for damage.
func TestASnapshotWaitsForAWriteThatWasPutOff(t *testing.T) {
	r := must(Open(configOn(kvtest.NewDisk())))
	r.peers.Of(1).Recoverable = mesh.Vector{1}
	r.snapshots.Ask(mesh.SiteSetOf(1))
	later := view.View{Ballot: view.Ballot{Round: 1}, Members: mesh.Everyone}
	r.snapshots.Receive(1, &pb.Snapshot{View: later.Proto(), Tail: encode(func(w *wire.Writer) { shardlog.WriteRuns(w, nil) })})
	r.installSnapshot()
	(&jobtest.Queue{Jobs: r.out.Jobs}).Run(t)
	r.out.Jobs = nil

	r.holdNote(1, mesh.Vector{})
	if r.installSnapshot(); !r.installing() || len(r.out.Jobs) > 0 {
		t.Fatalf("with an entry unwritten, it is ready: %v, and has begun %d writes", r.installing(), len(r.out.Jobs))
	}
	r.logs.Write(1)
	if r.installSnapshot(); len(r.out.Jobs) != 1 {
		t.Errorf("with all written, it has begun %d writes", len(r.out.Jobs))
	}
}

// History expires by these dates, so one slow clock must not make it look old.
func TestHistoryIsDatedByTheFastestClock(t *testing.T) {
	r := must(Open(configOn(kvtest.NewDisk())))
	now := time.Unix(1e9, 0)
	r.begin(Clock{Now: 1, Wall: now.Add(-time.Hour), LatestWall: now})
	if got := r.documentTime().Wall; !got.Equal(now) {
		t.Errorf("it is dated %v, and not %v", got, now)
	}
}

// Another site may acknowledge a decision of its predecessor's, and a prober must then wait for that.
func TestASuccessorTellsOfItsPredecessorsLastDecision(t *testing.T) {
	config := configOn(kvtest.NewDisk())
	config.Learner = true
	r := must(Open(config))
	r.view.Promote(&view.Handoff{State: view.State{Installed: view.Ballot{Round: 1}}, Decided: 7})
	if r.succeed(); r.progress().Decided != 7 {
		t.Errorf("it tells of decision %d", r.progress().Decided)
	}
}

func TestAnEarlyDecisionBecomesANoOpWithItsRequest(t *testing.T) {
	r := must(Open(configOn(kvtest.NewDisk())))
	hold := func(site mesh.Site, id string, content uint64) {
		e := &entry.Entry{Kind: entry.Edit, Doc: "d"}
		e.Edit.ID, e.Edit.Key = id, content<<32|content
		r.logs.Append(site, slot{Data: e.Encode(), Entry: e})
		r.state.ReserveID(e, site, r.logs.Held()[site])
	}
	hold(1, "bot:1", 1)
	hold(2, "bot:1", 2)
	hold(2, review.VerdictID(review.Accepted, "bot:1"), 3)

	proposal := &view.Proposal{Ballot: view.Ballot{Round: 1}, Members: mesh.Everyone}
	proposal.Fingerprints[0].Incarnation = r.view.Shown().Incarnation
	r.view.Promise(proposal, false)
	r.view.Receive(1, &view.Promises{Proposal: proposal, From: mesh.SiteSetOf(1), Of: [mesh.Sites]view.Promise{1: {Held: r.logs.Held()}}})
	if got := r.resolveIDConflicts(r.logs.Held()); !slices.Equal(got, []shardlog.Dot{{Site: 2, Seq: 1}, {Site: 2, Seq: 2}}) {
		t.Errorf("the no-ops are %v", got)
	}
}

func TestNoSettingKeepsIDsOrLedgersForLessThanIsPromised(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct{ period, history, ledger time.Duration }{
		{day, 400 * day, 400 * day},
		{2 * time.Second, time.Minute, 400 * day},
		{7 * day, 400 * day, 2800 * day},
		{day, 2555 * day, 2555 * day},
		{day, 0, 0},
	} {
		r := Replica{config: Config{Tuning: Standard}, clock: Clock{Period: c.period}}
		r.config.Tuning.History.Keep = history.KeepFor(c.history)
		if keep := r.retention(); keep.IDs != day || keep.Ledger != c.ledger {
			t.Errorf("with pool days of %v and history of %v, IDs are kept for %v and ledgers for %v", c.period, c.history, keep.IDs, keep.Ledger)
		}
	}
}

func TestOnlyADonorOnTheSameTimelineIsBelievedThatADocumentIsErased(t *testing.T) {
	for timeline, believed := range []bool{true, false} {
		r := must(Open(configOn(kvtest.NewDisk())))
		clock := Clock{Now: mesh.Instant(time.Hour)}
		r.Probed(1, &Status{Progress: Progress{Incarnation: 1}}, clock.Now)
		r.Ready(clock)
		id := chunk.ID{Doc: "d", Ref: chunk.RefOf(chunk.History, []byte("a paste"))}
		r.transfer.Payloads.Require(id, 1)
		(&jobtest.Queue{Jobs: r.Ready(clock).Jobs}).Run(t)
		for _, e := range r.Ready(clock).Messages {
			if e.Data[0] == isChunkRequest {
				request := must(decodeMessage(e.Data)).(*control).body.(*pb.ChunkRequest)
				request.Chunks[0].Erased = true
				reply := &control{origin{timeline: view.Timeline(timeline)}, &pb.ChunkReply{Number: request.Number, Chunks: request.Chunks}}
				reply.deliver(r, Address{Site: 1})
			}
		}
		if r.state.Docs.Erased("d") != believed {
			t.Errorf("on the word of timeline %d, erased: %v", timeline, !believed)
		}
	}
}

// Such a site does not believe that the payload is erased, and will never be sent it. So it must not go on waiting with that entry.
func TestAnEntryIsDroppedIfADonorOnAnotherTimelineHasErasedItsPayload(t *testing.T) {
	for _, isErased := range []bool{true, false} {
		r := must(Open(configOn(kvtest.NewDisk())))
		r.logs.Receive(view.Ballot{Round: 1}, shardlog.Run{Site: 1, Entries: [][]byte{(&entry.Entry{Kind: entry.Note}).Encode()}})
		answer := chunk.ID{Doc: "d", Ref: chunk.RefOf(chunk.History, []byte("a paste"))}.Proto(nil)
		answer.Erased = isErased
		(&control{origin{timeline: 1}, &pb.ChunkReply{Chunks: []*pb.Chunk{answer}}}).deliver(r, Address{Site: 1})
		isDropped := r.logs.InboxMemory() == 0
		if isDropped != isErased || r.logs.LaterViewOverflowed() != isErased || r.state.Docs.Erased("d") {
			t.Errorf("erased there: %v. The entry is dropped: %v, and a snapshot is wanted: %v", isErased, isDropped, r.logs.LaterViewOverflowed())
		}
	}
}

// The entry that it has applied since it asked may have made a document that the snapshot leaves out, and whose record here is old.
func TestASnapshotThatLeavesOutNewDocumentsIsDroppedIfTheReplicaHasMovedOn(t *testing.T) {
	for asked, isKept := range map[mesh.Vector]bool{{}: false, {0, 1, 0}: true} {
		r := must(Open(configOn(kvtest.NewDisk())))
		r.peers.Of(1).Recoverable = mesh.Vector{1}
		r.snapshots.Ask(mesh.SiteSetOf(1))
		r.holdNote(1, mesh.Vector{})
		r.logs.Learn(mesh.Vector{0, 1, 0})
		r.apply()
		current := r.view.Current()
		r.snapshots.Receive(1, &pb.Snapshot{
			View: current.Proto(), Tail: encode(func(w *wire.Writer) { shardlog.WriteRuns(w, nil) }),
			Applied: []uint64{0, 9, 0}, LeftOut: 1, NewAfter: pb.Numbers(asked),
		})
		if r.installSnapshot(); r.snapshots.Receiving() != isKept {
			t.Errorf("having asked at %v and applied %v, it keeps the snapshot: %v", asked, r.state.Applied(), !isKept)
		}
	}
}
