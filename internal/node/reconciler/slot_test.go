package reconciler

import (
	"iter"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// switchboard has one node's probes answered at once by the others.
type switchboard struct {
	directory.Environment // what else is called panics
	now                   mesh.Instant
	asker                 *directory.Directory
	others                map[string]*directory.Directory
	asked                 *directory.Peer
}

func (s *switchboard) Now() mesh.Instant                                                      { return s.now }
func (s *switchboard) Wall() time.Time                                                        { return time.Unix(1e9, 0) }
func (s *switchboard) Introduce(*directory.Peer)                                              {}
func (s *switchboard) Lost(*directory.Peer)                                                   {}
func (s *switchboard) HeardClock(_, _ mesh.Instant, _ mesh.Site, _ time.Time)                 {}
func (s *switchboard) Probed(mesh.Site, mesh.Instant, iter.Seq2[mesh.Shard, *replica.Status]) {}
func (s *switchboard) SendPong(_ *directory.Peer, message []byte)                             { s.asker.HearPong(s.asked, message) }

func (s *switchboard) SendPing(p *directory.Peer, message []byte) {
	s.asked = p
	s.others[p.ID].HearPing(s.others[p.ID].Admit("a/old"), message)
}

// eraser is a reconciler's environment that records which shards are erased.
type eraser struct {
	warmer
	erased, purged, setAside placement.Set
}

func (e *eraser) SetAside(shard mesh.Shard) <-chan error {
	e.setAside = e.setAside.With(shard)
	return make(chan error)
}

func (e *eraser) Purge(shard mesh.Shard) <-chan error {
	e.purged = e.purged.With(shard)
	return make(chan error)
}

func (e *eraser) Erase(shard mesh.Shard) <-chan error {
	e.erased = e.erased.With(shard)
	return make(chan error)
}

// retire has a node keep an old copy of a shard for a while. The sites in ahead have installed a later view, on the given timeline. The other two sites are sound anyway.
func retire(ahead []string, timeline view.Timeline, after time.Duration, restored bool) *eraser {
	nodes := []cluster.Node{{Site: "a", Name: "old"}, {Site: "a", Name: "1"}, {Site: "b", Name: "1"}, {Site: "c", Name: "1"}}
	var table placement.Table
	for site := range mesh.Everyone.All() {
		table.Give(site, 0, "1")
	}
	var states [mesh.Shards]view.State
	states[0].DiskInstalled.Round, states[0].Restored = 1, restored
	board := &switchboard{now: mesh.Instant(time.Hour), others: map[string]*directory.Directory{}}
	open := func(self cluster.Node) *directory.Directory {
		return directory.New(directory.Config{Cluster: cluster.Cluster{Nodes: nodes}, Self: self, Run: 1, Table: &table}, board)
	}
	board.asker = open(nodes[0])
	board.asker.Announce(directory.Announcement{Watching: placement.All})
	for _, n := range nodes[1:] {
		board.others[n.Site+"/1"] = open(n)
		status := replica.Status{Progress: replica.Progress{Sound: n.Site != "a"}, State: states[0]}
		if slices.Contains(ahead, n.Site) {
			status.Sound, status.State.DiskInstalled.Round, status.State.Timeline = true, 2, timeline
		}
		board.others[n.Site+"/1"].Post(0, &status)
	}
	env := new(eraser)
	r := New[Replica](Config{Directory: board.asker, Copies: placement.All, States: states}, env)
	for _, pause := range []time.Duration{0, after} {
		board.now = board.now.Add(pause)
		board.asker.ProbeAll()
		r.reconcile(0, board.asker.Layout(), board.now)
	}
	return env
}

// The shard has moved, and its new host takes a long time to fill. The old copy may have text that has been erased since.
func TestAnOldCopyGoesInTimeUnlessItMayBeTheLast(t *testing.T) {
	for _, c := range []struct {
		ahead  []string
		after  time.Duration
		erased bool
	}{
		{[]string{"a", "b"}, 0, true}, {[]string{"a"}, 0, false},
		{[]string{"b", "c"}, time.Minute, false}, {[]string{"b", "c"}, 4 * time.Minute, true}, {[]string{"b"}, time.Hour, false},
	} {
		env := retire(c.ahead, 0, c.after, false)
		if env.erased.Has(0) != c.erased {
			t.Errorf("after %v, with later views at %v, erased: %v", c.after, c.ahead, !c.erased)
		}
		if kept := !c.erased && c.after > keepOldCopyFor; env.purged.Has(0) != kept {
			t.Errorf("after %v, with later views at %v, purged: %v", c.after, c.ahead, !kept)
		}
	}
}

func TestAnOldCopyFromAnotherTimelineIsSetAside(t *testing.T) {
	if env := retire([]string{"a", "b", "c"}, 7, 0, false); env.erased.Has(0) || !env.setAside.Has(0) {
		t.Errorf("erased: %v, set aside: %v", env.erased.Has(0), env.setAside.Has(0))
	}
}

// The host has been in no view since it started, so its disk may be the one that was given up.
func TestAnOldCopyTakesNoErasuresFromAnotherHistory(t *testing.T) {
	if retire([]string{"a"}, 7, time.Hour, false).purged.Has(0) {
		t.Error("it takes those of another timeline")
	}
	if retire([]string{"a"}, 0, time.Hour, true).purged.Has(0) {
		t.Error("a backup takes those that came after it")
	}
}

func TestAnUnusedCopyFromABackupIsSimplyErased(t *testing.T) {
	if env := retire([]string{"a", "b", "c"}, 7, 0, true); !env.erased.Has(0) {
		t.Error("it is kept, though the backup has all that it has")
	}
}

// refiller is an eraser that is done at once, and whose replicas find their data damaged.
type refiller struct {
	warmer
	erasures, opened int
}

type damagedReplica struct{ Replica }

func (damagedReplica) Err() error                { return replica.ErrDamaged }
func (damagedReplica) Stop()                     {}
func (damagedReplica) Do(func(*replica.Replica)) {}

func (damagedReplica) Done() <-chan struct{} {
	done := make(chan struct{})
	close(done)
	return done
}

func (e *refiller) Open(mesh.Shard, *Role) Replica {
	e.opened++
	return damagedReplica{}
}

func (e *refiller) Erase(mesh.Shard) <-chan error {
	e.erasures++
	erased := make(chan error, 1)
	erased <- nil
	return erased
}

// All three sites have started together, and the other two take a while to read their disks.
func TestADamagedShardIsRefilledAsSoonAsTheOthersHoldIt(t *testing.T) {
	const step = 10 * time.Millisecond
	nodes := []cluster.Node{{Site: "a", Name: "old"}, {Site: "b", Name: "1"}, {Site: "c", Name: "1"}}
	var table placement.Table
	for i, n := range nodes {
		table.Give(mesh.Site(i), 0, n.Name)
	}
	for _, othersTake := range []time.Duration{time.Second, 4 * time.Second, 9 * time.Second, time.Minute} {
		board := &switchboard{now: mesh.Instant(time.Hour), others: map[string]*directory.Directory{}}
		open := func(self cluster.Node) *directory.Directory {
			return directory.New(directory.Config{Cluster: cluster.Cluster{Nodes: nodes}, Self: self, Run: 1, Table: &table}, board)
		}
		board.asker, board.others["b/1"], board.others["c/1"] = open(nodes[0]), open(nodes[1]), open(nodes[2])
		board.asker.Announce(directory.Announcement{Watching: placement.All})
		env := new(refiller)
		r := New[Replica](Config{Directory: board.asker, Copies: placement.All}, env)
		runFor := func(d time.Duration) {
			for range d / step {
				board.now = board.now.Add(step)
				board.asker.ProbeAll()
				r.reconcile(0, board.asker.Layout(), board.now)
			}
		}
		runFor(othersTake)
		if env.erasures != 0 {
			t.Fatal("what may be the last copy was erased")
		}
		var holding replica.Status
		holding.State.Whole, holding.Members = true, mesh.Everyone
		for _, other := range board.others {
			other.Post(0, &holding)
		}
		opened := env.opened
		runFor(reopenAfter + 5*step)
		if env.erasures == 0 || env.opened == opened {
			t.Errorf("the others took %v. A moment later it was erased %d times, and opened %d", othersTake, env.erasures, env.opened-opened)
		}
		if runFor(time.Minute); env.erasures > 12 {
			t.Errorf("a disk that spoils every copy was refilled %d times in a minute", env.erasures)
		}
	}
}

// isSetAside reports what becomes of a copy whose history was given up, beside two other sites' whole replicas.
func isSetAside(own, b, c view.State) bool {
	nodes := []cluster.Node{{Site: "a", Name: "old"}, {Site: "b", Name: "1"}, {Site: "c", Name: "1"}}
	var table placement.Table
	for i, n := range nodes {
		table.Give(mesh.Site(i), 0, n.Name)
	}
	board := &switchboard{now: mesh.Instant(time.Hour), others: map[string]*directory.Directory{}}
	open := func(self cluster.Node) *directory.Directory {
		return directory.New(directory.Config{Cluster: cluster.Cluster{Nodes: nodes}, Self: self, Run: 1, Table: &table}, board)
	}
	board.asker, board.others["b/1"], board.others["c/1"] = open(nodes[0]), open(nodes[1]), open(nodes[2])
	for name, state := range map[string]view.State{"b/1": b, "c/1": c} {
		var status replica.Status
		status.State, status.Members = state, mesh.Everyone
		status.State.Whole = true
		board.others[name].Post(0, &status)
	}
	env := new(eraser)
	r := New[Replica](Config{Directory: board.asker, Copies: placement.All}, env)
	r.slots[0].givenUp, r.slots[0].failures, r.slots[0].failedAt, r.slots[0].stored = true, 1, board.now, own
	board.asker.ProbeAll()
	r.reconcile(0, board.asker.Layout(), board.now)
	return env.setAside.Has(0)
}

// A site that has rebooted needs this one's promise, which only a blank replica can give.
func TestAShardThatWasGivenUpIsSetAsideIfEitherOtherSiteHasKeptRunning(t *testing.T) {
	for installed, want := range []bool{false, true} {
		var rebooted, other view.State
		if other.Installed.Round = uint64(installed); isSetAside(rebooted, rebooted, other) != want {
			t.Errorf("a site has kept running: %v, and it is set aside: %v", want, !want)
		}
	}
}

func TestACopyFromBeforeAnEarlierRestoreIsSetAsideOnlyInAFullRestore(t *testing.T) {
	for restored := range mesh.Everyone + 1 {
		var states [mesh.Sites]view.State
		for site := range restored.All() {
			states[site].Restored = true
		}
		if got := isSetAside(states[0], states[1], states[2]); got != (restored == mesh.Everyone) {
			t.Errorf("with the sites %03b restored, it is set aside: %v", restored, got)
		}
	}
}

func TestAGoodDiskIsNotTakenForOldBesideAStaleCopy(t *testing.T) {
	var stale, good view.State
	stale.Whole, good.Whole, good.DiskInstalled.Round = true, true, 2
	if !standsInFor(&stale, &good, 0) {
		t.Error("the host is thought to have lost a disk, though it has its own")
	}
}

func TestADeadNodeDoesNotKeepAProcessDisplaced(t *testing.T) {
	nodes := []cluster.Node{{Site: "a", Name: "old"}, {Site: "b", Name: "1"}, {Site: "c", Name: "1"}}
	board := &switchboard{now: mesh.Instant(time.Hour), others: map[string]*directory.Directory{}}
	open := func(self cluster.Node) *directory.Directory {
		return directory.New(directory.Config{Cluster: cluster.Cluster{Nodes: nodes}, Self: self, Run: 1, Table: new(placement.Table)}, board)
	}
	board.asker, board.others["b/1"], board.others["c/1"] = open(nodes[0]), open(nodes[1]), open(nodes[2])
	board.asker.ProbeAll()
	board.asker.Admit("b/2").HearDisplaced(nil, board.now.Add(-time.Minute), nil)
	if at := board.asker.DisplacedAt(); at != "" {
		t.Errorf("while both other sites answer, it is displaced at %s", at)
	}
	if board.now = board.now.Add(time.Minute); board.asker.DisplacedAt() != "b/2" {
		t.Error("a cut makes it forget that it is displaced")
	}
}
