package replication

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// rig is site 0, which hears both others. Site 1 is the nearer.
type rig struct {
	now     mesh.Instant
	logs    *shardlog.Logs[struct{}]
	peers   peers.Table
	current view.View
	sender  *Sender
	fetcher *Fetcher
}

func newRig() *rig {
	r := &rig{now: mesh.Instant(time.Hour), logs: shardlog.New[struct{}](0, func(data []byte) int { return len(data) }, nil, func(struct{}) mesh.Vector { return mesh.Vector{} })}
	detector := health.New(time.Second)
	detector.SetTime(r.now)
	detector.Answered(1, health.Answer{SentAt: r.now.Add(-80 * time.Millisecond)})
	detector.Answered(2, health.Answer{SentAt: r.now.Add(-160 * time.Millisecond)})
	config := &Config{
		Logs: r.logs, Health: detector, Peers: &r.peers, Now: func() mesh.Instant { return r.now },
		Beat: 5 * time.Millisecond, FetchAfter: 150 * time.Millisecond, Retry: 700 * time.Millisecond, MaxLag: time.Second, FetchBytes: 4 << 20,
	}
	r.sender, r.fetcher = NewSender(config), NewFetcher(config)
	return r
}

func (r *rig) append(site mesh.Site, size int) {
	r.logs.Append(site, shardlog.Slot[struct{}]{Data: make([]byte, size)})
}

func (r *rig) progress() *peers.Progress { return &peers.Progress{Held: r.logs.Held()} }

// push returns how many entries go to a site now.
func (r *rig) push(to mesh.Site) int {
	u, _ := r.sender.Next(to, r.progress(), &r.current)
	r.sender.Sending(to, &u, u.Size())
	entries := 0
	for _, run := range u.Runs {
		entries += len(run.Entries)
	}
	return entries
}

func (r *rig) plan() Plan {
	return r.fetcher.Plan(&Situation{})
}

func TestOnlyTheQuickestVoterIsHurried(t *testing.T) {
	r := newRig()
	r.append(0, 1)
	r.sender.Pace(true)
	if r.push(1) != 1 || r.push(2) != 1 || r.push(1) != 0 {
		t.Fatal("an entry is not pushed once to each site")
	}
	r.logs.Count(1, shardlog.Report{Installed: true, Voted: mesh.Vector{1}})
	r.append(0, 1)
	r.sender.Pace(true)
	if r.push(1) != 1 || r.push(2) != 0 {
		t.Error("within a beat, it is not just the site that voted first that gets the entry")
	}
	until, deferred := r.sender.Deferred()
	r.now = until
	r.sender.Pace(true)
	if !deferred || r.push(2) != 1 {
		t.Error("the other site does not get it at the beat")
	}
}

func TestASyncWaitsForTheBeatUnlessAnAcknowledgementNeedsIt(t *testing.T) {
	r := newRig()
	r.sender.Pace(true)
	r.append(1, 1)
	r.sender.Pace(true)
	if r.sender.SyncIsDue() {
		t.Error("it does not wait")
	}
	r.sender.Await(1, 1)
	if !r.sender.SyncIsDue() {
		t.Error("it keeps an acknowledgement waiting")
	}
}

func TestTheThirdSitesEntriesAreRelayedOnlyToASiteThatMissesIt(t *testing.T) {
	r := newRig()
	r.append(2, 1)
	r.peers.Record(1, &peers.Progress{Serial: 1, CaughtUp: true, Up: mesh.SiteSetOf(0, 2)})
	if r.push(1) != 0 {
		t.Error("they are relayed needlessly")
	}
	r.peers.Record(1, &peers.Progress{Serial: 2, CaughtUp: true, Up: mesh.SiteSetOf(0)})
	if r.push(1) != 1 || r.push(1) != 0 {
		t.Error("they are not relayed once")
	}
}

func TestWhatIsLackingIsFetchedFromTheNearestSiteThatStillHasIt(t *testing.T) {
	r := newRig()
	for _, site := range []mesh.Site{1, 2} {
		r.peers.Record(site, &peers.Progress{Serial: 1, Held: mesh.Vector{0, 5}})
	}
	if plan := r.plan(); plan != (Plan{}) || !r.fetcher.Lacking() {
		t.Errorf("entries get no time to come unasked: %+v", plan)
	}
	r.now = r.now.Add(150 * time.Millisecond)
	if plan := r.plan(); plan.FetchFrom != mesh.SiteSetOf(1) || r.plan() != (Plan{}) {
		t.Errorf("the nearest site is not asked once: %+v", plan)
	}
	r.now = r.now.Add(700 * time.Millisecond)
	if plan := r.plan(); plan.FetchFrom != mesh.SiteSetOf(2) {
		t.Errorf("the retry does not go to the other: %+v", plan)
	}
	for _, site := range []mesh.Site{1, 2} {
		r.peers.Record(site, &peers.Progress{Serial: 2, Held: mesh.Vector{0, 5}, Trimmed: mesh.Vector{0, 1}})
	}
	if plan := r.plan(); plan.SnapshotFrom != mesh.SiteSetOf(1, 2) || r.fetcher.CaughtUp() {
		t.Errorf("trimmed entries do not call for a snapshot: %+v", plan)
	}
}

// Each answer led to another fetch, so repeats multiplied them without end (found by seed 23770 at dee5f88).
func TestOnlyOneAnswerLeadsToTheNextFetch(t *testing.T) {
	var f Fetcher
	ask := func() { f.donor, f.fetches = mesh.SiteSetOf(1), f.fetches+1 }
	answer := func(number uint64) (ended bool) {
		f.Received(1, &Update{Fetched: number})
		return f.donor == 0
	}
	ask()
	ask()
	if !answer(1) {
		t.Error("a late answer is not taken")
	}
	ask()
	if answer(1) || answer(2) {
		t.Error("a repeat, or the answer to a retry, ends a later fetch")
	}
	if !answer(3) {
		t.Error("the last fetch's answer is not taken")
	}
}

func TestALargeMessageFromTheDonorEndsTheFetchThatCrossedIt(t *testing.T) {
	f := Fetcher{donor: mesh.SiteSetOf(1), fetches: 2, answered: 1}
	ends := func(from mesh.Site, size int) bool {
		f.Received(from, &Update{Fetched: 1, Runs: []shardlog.Run{{Entries: [][]byte{make([]byte, size)}}}})
		return f.donor == 0
	}
	if ends(1, BulkBytes/2) || ends(2, BulkBytes) || !ends(1, BulkBytes) {
		t.Error("it is not just the donor's large messages that end the wait")
	}
}

// The donor used to ignore this fetch, as one that had crossed its large answer.
func TestAFetchAfterAViewChangeNeedClaimOnlyWhatWasCommitted(t *testing.T) {
	r := newRig()
	r.append(0, BulkBytes)
	r.append(0, 1)
	r.logs.Learn(mesh.Vector{1})
	answers := func(have mesh.Vector) bool {
		u, ok := r.sender.Answer(1, &Fetch{Number: 1, Have: have}, r.progress(), &r.current)
		if ok {
			r.sender.Sending(1, &u, u.Size())
		}
		return ok
	}
	if !answers(mesh.Vector{}) || answers(mesh.Vector{}) {
		t.Error("a large answer is not sent just once")
	}
	if !answers(r.logs.Committed()) {
		t.Error("the next fetch is ignored")
	}
}

func TestALaterViewThatOverflowsTheInboxCallsForASnapshot(t *testing.T) {
	r, later := newRig(), shardlog.Ballot{Round: 1}
	r.peers.Record(1, &peers.Progress{Serial: 1, View: later, Held: mesh.Vector{0, 200}})
	if plan := r.plan(); plan.FetchFrom == 0 {
		t.Errorf("its entries are not fetched first: %+v", plan)
	}
	megabyte := make([]byte, 1<<20)
	for seq := range uint64(100) {
		r.logs.Receive(later, shardlog.Run{Site: 1, After: seq, Entries: [][]byte{megabyte}})
	}
	if plan := r.plan(); plan.SnapshotFrom != mesh.SiteSetOf(1) {
		t.Errorf("they are fetched again: %+v", plan)
	}
}

func TestAFetchIsRepeatedOnANewLinkAndWaitsLongerOnAFullOne(t *testing.T) {
	r := newRig()
	for _, site := range []mesh.Site{1, 2} {
		r.peers.Record(site, &peers.Progress{Serial: 1, Held: mesh.Vector{0, 5}})
	}
	r.plan()
	r.now = r.now.Add(150 * time.Millisecond)
	r.plan()
	r.now = r.now.Add(time.Second)
	r.fetcher.config.Health.SetLinks([mesh.Sites]health.Link{1: {ArrivingAt: r.now}})
	if plan := r.plan(); plan != (Plan{}) {
		t.Errorf("its answer may be on its way, and yet it plans %+v", plan)
	}
	r.fetcher.config.Health.SetLinks([mesh.Sites]health.Link{1: {ArrivingAt: r.now, ReplacedAt: r.now}})
	if r.plan().FetchFrom == 0 {
		t.Error("it still waits, though its link has been replaced")
	}
}

func TestAFetchKeepsToASiteThatIsStillSending(t *testing.T) {
	r := newRig()
	for _, site := range []mesh.Site{1, 2} {
		r.peers.Record(site, &peers.Progress{Serial: 1, Held: mesh.Vector{0, 5}})
	}
	r.plan()
	r.now = r.now.Add(150 * time.Millisecond)
	first := r.plan().FetchFrom
	r.now = r.now.Add(time.Second)
	var links [mesh.Sites]health.Link
	links[first.First()] = health.Link{ArrivingAt: r.now, ReplacedAt: r.now}
	r.fetcher.config.Health.SetLinks(links)
	if second := r.plan().FetchFrom; second != first {
		t.Errorf("it asks %v, though the answer of %v may be arriving", second, first)
	}
}

func TestANodeKeepsOnlySoMuchLogForASiteThatIsAway(t *testing.T) {
	const tail, entries = 160_000, 70
	shared, kept := capacity.NewShare(2*tail), 0
	for range mesh.Shards {
		r := newRig()
		config := r.sender.config
		config.TailBytes, config.AbsentTails = tail, shared
		config.Health.ReportEnded(2)
		for range entries {
			r.append(0, 1000)
		}
		r.logs.Write(1)
		r.logs.Learn(r.logs.Held())
		r.peers.Record(1, &peers.Progress{Serial: 1, Committed: mesh.Vector{2 * entries * 1000}})
		r.sender.Trim(r.logs.Held(), false)
		if r.logs.Trimmed() == (mesh.Vector{}) {
			kept++
		}
	}
	if kept == 0 || kept > 6 {
		t.Errorf("%d shards keep all that it lacks", kept)
	}
}

// An answer of 4 MB that has a fifth of a 6 MB/s link takes over 3 s, and outlasts resets.
func TestAnAnswerIsSentAgainOnlyOnceTheLinkIsDoneWithIt(t *testing.T) {
	r := newRig()
	r.append(0, 4<<20)
	r.logs.Learn(r.logs.Held())
	answers := func(link health.Link, have mesh.Vector) bool {
		r.sender.config.Health.SetLinks([mesh.Sites]health.Link{1: link})
		_, ok := r.sender.Answer(1, &Fetch{Number: 2, Have: have}, r.progress(), &r.current)
		return ok
	}
	u, _ := r.sender.Answer(1, &Fetch{Number: 1}, r.progress(), &r.current)
	r.sender.Sending(1, &u, u.Size())
	sentAt := r.now.Add(time.Millisecond)
	for range 60 {
		r.now = r.now.Add(time.Second)
		if answers(health.Link{SendingSince: sentAt, ReplacedAt: r.now}, mesh.Vector{}) {
			t.Fatalf("after %v a second copy is queued behind the first", r.now.Sub(sentAt))
		}
	}
	if !answers(health.Link{SendingSince: sentAt}, r.logs.Held()) {
		t.Error("a site that has the answer must wait for other messages")
	}
	if !answers(health.Link{}, mesh.Vector{}) || !answers(health.Link{SendingSince: sentAt.Add(time.Second)}, mesh.Vector{}) {
		t.Error("an answer that was lost is not sent again")
	}
}

func TestARefilledSiteDoesNotPushItsOldEntriesBack(t *testing.T) {
	r := newRig()
	r.peers.Record(1, &peers.Progress{Serial: 1, Held: mesh.Vector{1}, Committed: mesh.Vector{1}})
	r.append(0, BulkBytes) // This site wrote it before it was wiped, and has just fetched it.
	r.sender.Pace(true)
	if r.push(1) != 0 {
		t.Error("an entry is pushed to a site that has committed it")
	}
}

// The links drop an answer while another with its subject is on its way.
func TestRepeatedFetchesOfUncommittedEntriesHaveOneSubject(t *testing.T) {
	r := newRig()
	subject := func(number uint64, have mesh.Vector) uint64 {
		r.append(0, 1000)
		u, _ := r.sender.Answer(1, &Fetch{Number: number, Have: have}, r.progress(), &r.current)
		return u.Subject()
	}
	if first, again, next := subject(1, mesh.Vector{}), subject(2, mesh.Vector{0, 5}), subject(3, mesh.Vector{1}); first == 0 || again != first || next == first {
		t.Errorf("the subjects are %d, %d for its repeat, and %d for the next", first, again, next)
	}
}
