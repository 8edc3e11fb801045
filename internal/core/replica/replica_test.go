package replica

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/job/jobtest"
	"quillmesh.dev/quillmesh/internal/core/pb"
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
