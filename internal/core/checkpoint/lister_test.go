package checkpoint

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/state"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

type nobody struct{ document.Listener }

func (nobody) Available() {}

// newLister is for a disk whose checkpoint has applied so many entries of the first site.
func newLister(t *testing.T, saved uint64, listing bool) *Lister {
	disk := kvtest.NewDisk()
	tables := document.Tables{Disk: disk, Records: kv.Table("d"), Gaps: kv.Table("g"), Listing: kv.Table("n"), Changes: kv.Table("C"), Tombstones: kv.Table("x"), Erasing: kv.Table("y")}
	if listing {
		var batch kv.Batch
		tables.BeginListing(&batch, &pb.Snapshot{Applied: pb.Numbers(mesh.Vector{saved})})
		disk.Commit(batch)
	}
	machine, err := state.Open(state.Config{
		Account: pool.NewAccount(0, 0, 1000),
		Docs:    document.Config{Tables: tables, Node: document.NewResources(1<<30, func() time.Duration { return 0 }), Listener: nobody{}},
		Archive: dedup.Config{Tables: dedup.Tables{Disk: disk, Archived: kv.Table("a")}},
	})
	if err != nil {
		t.Fatal(err)
	}
	config := &Config{
		Tables: Tables{Docs: tables}, Start: func(_ job.Class, run func() job.Result) { run().Then() },
		Logs: shardlog.New(0, func(data []byte) int { return len(data) }, nil, func(*entry.Entry) mesh.Vector { return mesh.Vector{} }),
	}
	return NewLister(config, &Writer{state: machine, saved: mesh.Vector{saved}})
}

func TestOnlyAFullAndRecentCheckpointSaysThatADocumentDoesNotExist(t *testing.T) {
	for _, donor := range []struct {
		saved            uint64
		listing, answers bool
	}{{5, false, true}, {4, false, false}, {5, true, false}} {
		answered := false
		newLister(t, donor.saved, donor.listing).Serve(&pb.RecordRequest{Since: []uint64{5}, Names: []string{"lease"}}, func(proto.Message) { answered = true })
		if answered != donor.answers {
			t.Errorf("%+v: answered is %v", donor, answered)
		}
	}
}

func TestARecordIsTakenOnlyOnceItsEntriesAreCommittedHere(t *testing.T) {
	l := newLister(t, 0, true)
	record := &pb.Document{Version: []uint64{1}, Touched: []uint64{1}}
	l.Receive(&pb.RecordReply{Request: &pb.RecordRequest{Names: []string{"lease"}}, Documents: []*pb.NamedDocument{{Name: "lease", Document: record}}})
	l.config.Logs.Append(0, shardlog.Slot[*entry.Entry]{Entry: new(entry.Entry)})
	for _, committed := range []uint64{0, 1} {
		l.config.Logs.Learn(mesh.Vector{committed})
		if l.TakeAnswers(); l.writer.state.Docs.Knows("lease") != (committed == 1) {
			t.Errorf("with %d committed, it is taken: %v", committed, committed != 1)
		}
	}
}

func TestRemindersPileUpNoPagesAtASlowDonorAndHoldUpNoName(t *testing.T) {
	l := newLister(t, 0, false)
	var jobs []func() job.Result
	l.config.Start = func(_ job.Class, run func() job.Result) { jobs = append(jobs, run) }
	for range 2 {
		for range 10 {
			l.Serve(&pb.RecordRequest{}, func(proto.Message) {})
		}
		if l.Serve(&pb.RecordRequest{Names: []string{"lease"}}, func(proto.Message) {}); len(jobs) != 3 {
			t.Fatalf("ten requests for a page and one for a name start %d jobs", len(jobs))
		}
		for _, run := range jobs {
			run().Then()
		}
		jobs = nil
	}
}
