package dedup

import (
	"fmt"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/job/jobtest"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

func TestCountedIDs(t *testing.T) {
	for id, want := range map[string]bool{
		"a:0": true, "a:b:17": true, ":5": true, "a:18446744073709551615": true,
		"a:007": false, "a:": false, "17": false, "a:+1": false, "a:1_0": false, "a:18446744073709551616": false,
	} {
		if row, _ := rowOf(Key{ID: id}); row.counted != want {
			t.Errorf("%q: counted is %v", id, row.counted)
		}
	}
}

// site is one Archive, whose messages go straight to its peer.
type site struct {
	*Archive
	t       *testing.T
	recent  Recent
	jobs    *jobtest.Queue
	peer    *site
	applied mesh.Vector
	asked   int // rows of IDs, of its peer
}

func (s *site) Reachable() mesh.SiteSet             { return mesh.SiteSetOf(1) }
func (s *site) Nearest(_, _ mesh.SiteSet) mesh.Site { return 1 }
func (s *site) stable() mesh.Vector                 { return s.applied }

type peersOf struct{ *site }

func (p peersOf) Archived(mesh.Site) mesh.Vector { return p.peer.archived }

func (s *site) Send(_ mesh.Site, message proto.Message) {
	switch m := message.(type) {
	case *pb.IDRequest:
		s.asked += len(m.Rows)
		s.peer.ServeIDs(m, s.peer.stable, func(answer proto.Message) { s.ReceiveIDs(answer.(*pb.IDReply)) })
	case *pb.ArchiveRequest:
		s.peer.ServeBackfill(m, func(answer proto.Message) { s.ReceiveBackfill(answer.(*pb.ArchiveReply), s.applied) })
	}
}

func newSite(t *testing.T, jobs *jobtest.Queue) *site {
	s := &site{t: t, jobs: jobs}
	s.Archive, _ = OpenArchive(Config{
		Tables: Tables{kvtest.NewDisk(), kv.Table("a"), kv.Table("r"), kv.Table("g"), kv.Table("i"), kv.Table("u"), nil},
		Peers:  peersOf{s}, Start: jobs.Start, Now: func() mesh.Instant { return 0 }, Changed: func() {},
		BlockRecords: 1, ReplyBytes: 3, Retry: time.Second, BulkRetry: time.Second,
	}, &s.recent)
	return s
}

// apply charges each ID a token, with content 7, and moves its record to the archive.
func (s *site) apply(ids ...string) {
	for _, id := range ids {
		s.applied[0]++
		r := &Record{Key: Key{"lease", id}, Seq: s.applied[0], Content: 7, Op: chargeOf(1)}
		s.recent.Add(r)
		s.recent.Apply(r)
		for range 2 {
			s.Advance(s.applied, s.applied)
			s.jobs.Run(s.t)
		}
	}
}

func (s *site) lookup(id string, content uint32) string {
	s.Lookup(Key{"lease", id}, content, s.applied)
	s.StartLookups()
	s.jobs.Run(s.t)
	switch known, same, sure := s.Lookup(Key{"lease", id}, content, s.applied); {
	case !sure:
		return "unsure"
	case same:
		return "retry"
	case known:
		return "reused"
	}
	return "new"
}

// afterSnapshot is a blank site that has been given this one's checkpoint.
func (s *site) afterSnapshot() *site {
	blank := newSite(s.t, s.jobs)
	var w wire.Writer
	s.recent.Write(&w)
	blank.recent.Read(wire.NewReader(w))
	blank.peer, blank.applied = s, s.applied
	return blank
}

func TestTheDearestCopyPaysInEitherOrder(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 0, 2}} {
		var recent Recent
		copies := []*Record{{Site: 0, Op: chargeOf(1)}, {Site: 1, Op: chargeOf(5)}, {Site: 2, Op: chargeOf(5)}}
		refunds := 0
		for _, i := range order {
			recent.Add(copies[i])
			if _, loser := recent.Apply(copies[i]); loser != nil {
				refunds++
			}
		}
		if payer := recent.Payer(Key{}); payer != copies[1] || refunds != 2 {
			t.Errorf("in order %v site %d pays, after %d refunds", order, payer.Site, refunds)
		}
	}
}

func TestARowThatWasReadLearnsOfLaterIDs(t *testing.T) {
	s := newSite(t, new(jobtest.Queue))
	s.apply("w:1", "a-uuid")
	before := s.lookup("w:2", 7)
	s.apply("w:2")
	got := fmt.Sprint(before, " ", s.lookup("w:2", 7), " ", s.lookup("w:1", 8), " ", s.lookup("w:257", 7), " ", s.lookup("a-uuid", 7))
	if want := "new retry reused new retry"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestASiteWithoutTheArchiveAsksOnlyForTheRowsThatItNeeds(t *testing.T) {
	full := newSite(t, new(jobtest.Queue))
	for i := range 100 {
		full.apply(fmt.Sprint("uuid-", i), fmt.Sprint("w:", i))
	}
	blank := full.afterSnapshot()
	got := fmt.Sprint(blank.lookup("w:7", 7), " ", blank.lookup("w:100", 7), " ", blank.lookup("uuid-3", 8))
	if want := "retry new reused"; got != want || blank.asked != 2 || blank.Ledger(0, pool.Totals{}) != nil {
		t.Errorf("got %s from %d rows, want %s from 2, and no ledger", got, blank.asked, want)
	}

	for range 1000 {
		blank.Backfill()
		blank.jobs.Run(t)
	}
	charges := 0
	blank.Ledger(0, pool.Totals{}).Each(func(Charge) error {
		charges++
		return nil
	})
	if charges != 200 || blank.lookup("uuid-4", 7) != "retry" || blank.asked != 2 {
		t.Errorf("after the backfill the ledger has %d charges, and %d rows were asked for", charges, blank.asked)
	}
}

// Its answer would name a version that lacks the edit.
// Each reply costs a round trip, and most edits may have been made at one site.
func TestAReplyOfABackfillIsFullThoughOnlyOneSiteHasRecords(t *testing.T) {
	donor := newSite(t, new(jobtest.Queue))
	for i := range 100 {
		donor.apply(fmt.Sprint("w:", i))
	}
	donor.config.ReplyBytes = 600
	bytes := 0
	donor.ServeBackfill(&pb.ArchiveRequest{Until: pb.Numbers(donor.applied)}, func(m proto.Message) {
		for _, block := range m.(*pb.ArchiveReply).Blocks {
			bytes += len(block.Data)
		}
	})
	donor.jobs.Run(t)
	if bytes < 600 || bytes > 700 {
		t.Errorf("a reply with room for 600 bytes has %d", bytes)
	}
}

func TestAPeersWordOnAnEditThatIsNotAppliedHereMustWait(t *testing.T) {
	full := newSite(t, new(jobtest.Queue))
	full.apply("w:1")
	blank := full.afterSnapshot()
	full.apply("w:2")
	if got := blank.lookup("w:2", 7); got != "unsure" {
		t.Errorf("got %s", got)
	}
}

// chargeOf decodes a charge, since only an account can make one.
func chargeOf(tokens int64) pool.Op {
	const charge, day, noHold = 1, 0, ""
	w := wire.Writer{charge, day}
	w.Int(tokens)
	w.Text(noHold)
	return pool.DecodeOp(wire.NewReader(w))
}

func TestASlowShardFilesSmallerBlocks(t *testing.T) {
	s := newSite(t, new(jobtest.Queue))
	var now mesh.Instant
	s.config.BlockRecords, s.config.Now = 64, func() mesh.Instant { return now }
	s.apply("w:1", "w:2", "w:3", "w:4")
	if s.Archived().Sum() != 0 {
		t.Fatal("a block was written before it was full")
	}
	now = now.Add(time.Minute)
	s.apply("w:5")
	if s.Archived().Sum() != 5 || len(s.recent.byKey) != 0 {
		t.Errorf("after a minute %d records are archived, and %d still in memory", s.Archived().Sum(), len(s.recent.byKey))
	}
}

// The numbers lie at the edges of rows and of their words. The second site reads them from the first one's disk.
func TestNoUsedNumberIsNewAfterASnapshot(t *testing.T) {
	for _, highest := range []uint64{71, 127, 128, 255, 256, 1 << 40, math.MaxUint64} {
		s := newSite(t, new(jobtest.Queue))
		ids := []string{"w:0", fmt.Sprint("w:", highest), fmt.Sprint("w:", highest-1), "w:69"}
		s.apply(ids...)
		for _, at := range []*site{s, s.afterSnapshot()} {
			for _, id := range ids {
				if got := at.lookup(id, 7); got != "retry" {
					t.Errorf("%s is %s, with %d the highest", id, got, highest)
				}
			}
			if got := at.lookup("w:68", 7); got != "new" {
				t.Errorf("an unused number is %s, with %d the highest", got, highest)
			}
		}
	}
}

func (peersOf) Link(mesh.Site) health.Link { return health.Link{} }
