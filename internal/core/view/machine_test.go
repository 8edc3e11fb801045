package view

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	a, b, c mesh.Site = 0, 1, 2

	timeout = 900 * time.Millisecond
	silence = 1200 * time.Millisecond
	step    = 20 * time.Millisecond
)

// cluster is three Machines and nothing else: logs are vectors, and every probe and message takes one step.
type cluster struct {
	*testing.T
	now       mesh.Instant
	random    *rand.Rand
	sites     [mesh.Sites]*testSite
	locations [mesh.Sites]Location // of the processes that start next
	inFlight  []func()
	answers   [mesh.Sites]answer // as they were at the end of the last step
}

// answer is what a probe brings back.
type answer struct {
	progress peers.Progress
	shown    State
	view     View
}

type testSite struct {
	*Machine
	answer
	held, voted mesh.Vector
	open        bool
	health      *health.Detector
	peers       peers.Table
	serial      uint64
	disk        HardState

	paused  bool // it does nothing, and what is sent to it is lost
	deaf    bool // it answers probes, but makes no proposal and gets none
	stalled bool // its disk syncs nothing
	err     error
}

func (s *testSite) Held() mesh.Vector                              { return s.held }
func (s *testSite) CausallyClosed(entries mesh.Vector) mesh.Vector { return entries }
func (s *testSite) Voted() mesh.Vector                             { return s.voted }
func (s *testSite) VoteOf(mesh.Site) mesh.Vector                   { return mesh.Vector{} }
func (s *testSite) Committed() mesh.Vector                         { return s.Current().Start }
func (s *testSite) KnownCommitted() mesh.Vector                    { return s.Committed() }
func (s *testSite) VotedByTwo() mesh.Vector                        { return s.Committed() }
func (s *testSite) Backed() mesh.Vector                            { return s.Committed() }
func (s *testSite) Open() bool                                     { return s.open }

// founded returns a cluster whose three sites are working in one view.
func founded(t *testing.T) *cluster {
	k := &cluster{T: t, now: mesh.Instant(time.Second), random: rand.New(rand.NewPCG(1, 1))}
	for site := range mesh.Everyone.All() {
		k.locations[site] = Location{1, 10 * uint32(site), 1, 1}
		k.start(site, HardState{}, View{}, false).SetMayFound(true)
	}
	k.expectView(time.Second, mesh.Everyone)
	k.run(time.Second)
	return k
}

func (k *cluster) start(site mesh.Site, disk HardState, view View, learner bool) *testSite {
	s := &testSite{health: health.New(silence), disk: disk, held: view.Start}
	send := func(to mesh.SiteSet, deliver func(*testSite)) {
		for other := range to.Without(site).All() {
			k.inFlight = append(k.inFlight, func() {
				if !k.sites[other].paused && !k.sites[other].deaf {
					deliver(k.sites[other])
				}
			})
		}
	}
	s.Machine = NewMachine(Config{
		Site: site, Learner: learner, Logs: s, Health: s.health, Peers: &s.peers, Format: new(wire.Switch), Location: k.locations[site],
		Now: func() mesh.Instant { return k.now }, Random: func() uint64 { return k.random.Uint64() | 1 }, WaitsFor: func(mesh.Site) bool { return false },
		WatchersWaitFor: func(mesh.Site) bool { return false },
		SendPromises: func(to mesh.SiteSet, promises *Promises) {
			sent := *promises
			send(to, func(other *testSite) {
				if other.ShouldPromise(site, sent.Proposal) {
					other.promise(sent.Proposal)
				}
				other.Receive(site, &sent)
			})
		},
		SendRefusal: func(to mesh.SiteSet, ballot Ballot) { send(to, func(other *testSite) { other.Refused(ballot) }) },
		Timeout:     timeout, Retry: 700 * time.Millisecond, Silence: silence, DropAfter: 10 * time.Second, RetireAfter: time.Hour,
	}, disk)
	s.Enter(view)
	s.Start(time.UnixMilli(0))
	k.sites[site] = s
	return s
}

func (k *cluster) restart(site mesh.Site) *testSite {
	return k.start(site, k.sites[site].disk, *k.sites[site].Current(), false)
}

func (s *testSite) promise(p *Proposal) {
	s.Promise(p, s.MayWrite() && !s.Conflict())
}

func (s *testSite) enter(next View) {
	s.held, s.open = next.Start, false
	s.Enter(next)
	s.Install()
}

func (k *cluster) probe(s *testSite, site mesh.Site) {
	other := &k.answers[site]
	progress := other.progress
	s.peers.Record(site, &progress)
	s.health.Answered(site, s.HealthOf(site, &progress, &other.shown, k.now.Add(-step)))
	s.err = errors.Join(s.err, s.Probed(site, &progress, &other.shown, k.now.Add(-step)))

	if s.Current().Ballot.Less(progress.View) && !s.Bypasses(progress.View) {
		s.enter(other.view)
	}
	s.open = s.open || s.Installed() && progress.Installed && progress.View == s.Current().Ballot
}

func (k *cluster) cycle(site mesh.Site) {
	s := k.sites[site]
	s.health.SetTime(k.now)
	if !s.stalled {
		s.disk = s.Save(uint64(k.now))
		s.Synced(uint64(k.now))
	}
	for other := range mesh.Everyone.Without(site).All() {
		if !k.sites[other].paused {
			k.probe(s, other)
		}
	}
	s.Observe()
	s.Succeed()
	if !s.Learner() {
		s.Advance()
		if s.AllPromised() {
			_, start := s.change.promises.start()
			s.held = s.held.Join(start) // as if fetched
		}
		if next, decided := s.Decided(); decided {
			s.enter(next)
		}
		s.AdvanceRetirement()
		if p := s.Propose(!s.deaf); p != nil {
			s.promise(p)
		}
	}
	s.serial++
	s.progress = peers.Progress{Serial: s.serial, Hears: s.health.Heard(), Up: s.health.Up(), Open: s.open, CaughtUp: true}
	s.Describe(&s.progress)
	s.shown, s.view = s.Shown(), *s.Current()
}

func (k *cluster) run(d time.Duration) {
	for end := k.now.Add(d); k.now < end; {
		k.now = k.now.Add(step)
		for site, s := range k.sites {
			k.answers[site] = s.answer
		}
		arriving := k.inFlight
		k.inFlight = nil
		for _, deliver := range arriving {
			deliver()
		}
		for site := range mesh.Everyone.All() {
			if !k.sites[site].paused {
				k.cycle(site)
			}
		}
	}
}

func (k *cluster) inView(members mesh.SiteSet) bool {
	for site := range members.All() {
		s := k.sites[site]
		if !s.MayWrite() || s.Conflict() || s.Current().Members != members {
			return false
		}
	}
	return true
}

// expectView runs until the sites work together in a view of their own, and returns how long that took.
func (k *cluster) expectView(within time.Duration, members mesh.SiteSet) time.Duration {
	k.Helper()
	began := k.now
	for !k.inView(members) {
		if k.now.Sub(began) >= within {
			k.Fatalf("after %v there is no view of %03b", within, members)
		}
		k.run(step)
	}
	return k.now.Sub(began)
}

func TestAViewStartsWithTheLongestOfEachLog(t *testing.T) {
	k := founded(t)
	k.sites[a].held, k.sites[b].held = mesh.Vector{5, 1, 0}, mesh.Vector{2, 7, 3}
	k.restart(c)
	k.expectView(time.Second, mesh.Everyone)
	if got := k.sites[c].Current().Start; got != (mesh.Vector{5, 7, 3}) {
		t.Errorf("it starts with %v", got)
	}
}

func TestARestartedReplicaNeedsBothOtherSites(t *testing.T) {
	k := founded(t)
	k.sites[c].paused = true
	restarted := k.restart(a)
	k.run(5 * time.Second)
	if restarted.MayVote() != 0 || !errors.Is(restarted.Obstacle(), ErrNoQuorum) {
		t.Errorf("it may vote in %03b, and waits for: %v", restarted.MayVote(), restarted.Obstacle())
	}
	k.sites[c].paused = false
	k.expectView(2*time.Second, mesh.Everyone)
}

func TestAfterARetirementEitherSurvivorMayRestart(t *testing.T) {
	k := founded(t)
	k.sites[c].paused = true
	k.run(2 * time.Second)
	k.sites[a].Retire()
	k.run(time.Second)
	if k.sites[a].Retiring() {
		t.Error("the retirement does not end")
	}
	k.restart(b)
	k.expectView(time.Second, mesh.SiteSetOf(a, b))
}

func TestAnAbsentMemberIsDroppedAndTakenBack(t *testing.T) {
	k := founded(t)
	k.sites[c].paused = true
	if took := k.expectView(11*time.Second, mesh.SiteSetOf(a, b)); took < 9*time.Second {
		t.Errorf("it is dropped after only %v", took)
	}
	k.sites[c].paused = false
	k.expectView(time.Second, mesh.Everyone)
}

func TestAReplacedIncarnationIsFenced(t *testing.T) {
	k := founded(t)
	zombie := k.sites[a]
	k.restart(a)
	k.expectView(time.Second, mesh.Everyone)
	k.probe(zombie, b)
	if !errors.Is(zombie.err, ErrFenced) || k.sites[a].err != nil {
		t.Errorf("the old one gets %v, and the new one %v", zombie.err, k.sites[a].err)
	}
}

func TestTwoBlankDisksWaitForAnOverride(t *testing.T) {
	k := founded(t)
	k.start(a, HardState{}, View{}, false)
	k.start(b, HardState{}, View{}, false)
	k.run(3 * time.Second)
	if err := k.sites[a].Obstacle(); !errors.Is(err, ErrLostDisks) {
		t.Fatalf("they wait for: %v", err)
	}
	before := k.sites[c].Current().Timeline
	k.sites[a].HeedOverride()
	k.expectView(time.Second, mesh.Everyone)
	if k.sites[c].Current().Timeline == before {
		t.Error("the override begins no new timeline")
	}
}

func TestAPromiseIsNeitherSentNorShownUntilItIsSynced(t *testing.T) {
	k := founded(t)
	s, before := k.sites[a], k.sites[a].Promised()
	s.stalled = true
	s.NoteConflict()
	k.run(100 * time.Millisecond)
	if s.Promised() == before || s.MayWrite() {
		t.Fatal("it has not promised")
	}
	if s.Shown().Promised != before || k.sites[b].Promised() != before {
		t.Error("the promise has left")
	}
	s.stalled = false
	k.run(100 * time.Millisecond)
	k.expectView(time.Second, mesh.Everyone)
}

func TestAPromiseAllowsForTheVotesThatFollowIt(t *testing.T) {
	s, pair := founded(t).sites[a], mesh.SiteSetOf(a, b)
	p, err := s.plan(pair)
	if err != nil {
		t.Fatal(err)
	}
	s.promise(p)
	s.Save(1 << 40)
	s.Synced(1 << 40)
	next := shardlog.Dot{Site: b, Seq: s.Current().Start[b] + 1}
	if s.MayVote() != pair || !s.change.promises.voteMayCount(a, s.Current(), next) {
		t.Errorf("it may vote in the logs %03b, and has promised %+v", s.MayVote(), s.change.promises.Of[a])
	}
}

func TestASuccessorIsAQuorumWithOneOtherSite(t *testing.T) {
	k := founded(t)
	handoff := k.sites[a].Leave(false)
	successor := k.start(a, HardState{}, View{}, true)
	k.run(100 * time.Millisecond)
	k.sites[c].paused = true
	successor.Promote(&handoff)
	k.run(step)
	if successor.MayWrite() || successor.MayVote() != 0 {
		t.Error("it works before its view change")
	}
	k.expectView(2*time.Second, mesh.SiteSetOf(a, b))
}

// B has restarted, and may have counted a vote of C's. What C's predecessor handed over is of another view.
func TestAConflictKeepsEveryCopyThatNobodyCanAccountFor(t *testing.T) {
	m := founded(t).sites[a].Machine
	view, ofB := m.current.Ballot, Copy{Dot: shardlog.Dot{Site: b, Seq: 1}, Content: 2}
	promises := &Promises{Proposal: &Proposal{Members: mesh.Everyone}}
	for s := range mesh.Everyone.Without(a).All() {
		promises.Proposal.Registrations[s].Since = Ballot{Round: view.Round + 2}
	}
	promises.add(a, Promise{View: view, Held: mesh.Vector{1, 1}, Votes: Votes{View: view, Voted: mesh.Vector{1, 0}}})
	promises.add(b, Promise{View: view, Held: mesh.Vector{1, 1}})
	promises.add(c, Promise{View: view, Votes: Votes{View: Ballot{Round: view.Round + 1}}})
	if !promises.mayBeCommitted(&m.current, ofB.Dot, []Copy{{Dot: shardlog.Dot{Site: a, Seq: 1}, Content: 1}}) {
		t.Error("B's copy is free to become a no-op")
	}
}

// C's process has installed a view, but another spoke for C after that, and B has counted that one's vote.
func TestAProcessThatIsRegisteredAgainCannotAccountForItsSitesVotes(t *testing.T) {
	m := founded(t).sites[a].Machine
	view, earlier, ofB := m.current.Ballot, Ballot{Round: 1}, Copy{Dot: shardlog.Dot{Site: b, Seq: 1}, Content: 2}
	promises := &Promises{Proposal: &Proposal{Members: mesh.Everyone}}
	promises.Proposal.Fingerprints[c].Installed, promises.Proposal.Registrations[c].Since = earlier, Ballot{Round: view.Round + 1}
	promises.add(a, Promise{View: view, Held: mesh.Vector{1, 1}, Votes: Votes{View: view, Voted: mesh.Vector{1, 0}}})
	promises.add(b, Promise{View: view, Held: mesh.Vector{1, 1}, Votes: Votes{View: view, Voted: mesh.Vector{0, 1}, Counted: 1}})
	promises.add(c, Promise{View: earlier, Votes: Votes{View: earlier}})
	if !promises.mayBeCommitted(&m.current, ofB.Dot, []Copy{{Dot: shardlog.Dot{Site: a, Seq: 1}, Content: 1}}) {
		t.Error("B's copy is free to become a no-op")
	}
}

func TestAConflictKeepsTheCopyThatMayHaveBeenShown(t *testing.T) {
	ofA, ofB := Copy{Dot: shardlog.Dot{Site: a, Seq: 1}, Content: 1}, Copy{Dot: shardlog.Dot{Site: b, Seq: 1}, Content: 2}
	both := []Copy{ofA, ofB}
	for name, test := range map[string]struct {
		voteOfC   mesh.Vector
		absent    bool
		counted   uint64 // by B
		late      uint64 // A's vote on B's log
		stampsOfA precedence.Stamps
		noOps     []shardlog.Dot
	}{
		"C voted for neither":                           {noOps: []shardlog.Dot{ofB.Dot}},
		"C voted for B's":                               {voteOfC: mesh.Vector{0, 1}, noOps: []shardlog.Dot{ofA.Dot}},
		"C is absent, and nobody has heard of its vote": {absent: true, noOps: []shardlog.Dot{ofB.Dot}},
		"C is absent, and B's comes first there":        {absent: true, stampsOfA: precedence.Stamps{0, 1, 6}, noOps: []shardlog.Dot{ofA.Dot}},
		"C is absent, and A's comes first there":        {absent: true, stampsOfA: precedence.Stamps{0, 6, 4}, noOps: []shardlog.Dot{ofB.Dot}},
		"C is absent, and B has counted its vote":       {absent: true, counted: 1, noOps: []shardlog.Dot{ofA.Dot}},
		"C is absent, and A has repeated its vote":      {absent: true, late: 1, noOps: []shardlog.Dot{ofA.Dot}},
	} {
		t.Run(name, func(t *testing.T) {
			m := founded(t).sites[a].Machine
			view := m.current.Ballot
			promises := &Promises{Proposal: &Proposal{Members: mesh.Everyone}}
			promises.add(a, Promise{View: view, Held: mesh.Vector{1, 1}, Votes: Votes{View: view, Voted: mesh.Vector{1, test.late}}})
			promises.add(b, Promise{View: view, Held: mesh.Vector{1, 1}, Votes: Votes{View: view, Voted: mesh.Vector{0, 1}, Counted: test.counted}})
			if !test.absent {
				promises.add(c, Promise{View: view, Held: test.voteOfC, Votes: Votes{View: view, Voted: test.voteOfC}})
			}
			m.change.promises = promises
			if got := m.NoOps([]Candidate{{ofA, both, test.stampsOfA}, {ofB, both, precedence.Stamps{5, 0, 5}}}); !slices.Equal(got, test.noOps) {
				t.Errorf("the no-ops are %v, not %v", got, test.noOps)
			}
		})
	}
}
