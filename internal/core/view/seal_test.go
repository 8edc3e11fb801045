package view

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// restartWithSeal restarts A beside B alone, and has it hear B once.
func (k *cluster) restartWithSeal(change func(*Seal, *testSite)) *testSite {
	var seal Seal
	k.sites[a].UpdateSeal(&seal)
	k.sites[c].paused = true
	s := k.restart(a)
	change(&seal, s)
	s.Offer(seal)
	k.run(step)
	if s.Resuming() {
		s.Resume(false)
	}
	return s
}

func TestASealResumesOnlyAnIncarnationThatHasForgottenNothing(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*cluster, *Seal, *testSite)
		want   bool
	}{
		"a plain restart":             {func(*cluster, *Seal, *testSite) {}, true},
		"it lacks what it had shown":  {func(_ *cluster, seal *Seal, _ *testSite) { seal.Committed[b]++ }, false},
		"it showed a later view":      {func(_ *cluster, seal *Seal, _ *testSite) { seal.CommittedIn.Round++ }, false},
		"the shard has been erased":   {func(_ *cluster, _ *Seal, s *testSite) { s.state.HardState = HardState{} }, false},
		"it has entered a timeline":   {func(_ *cluster, _ *Seal, s *testSite) { s.current.Timeline++ }, false},
		"its partner is on a new one": {func(k *cluster, _ *Seal, _ *testSite) { k.sites[b].shown.Timeline++ }, false},
	} {
		k := founded(t)
		k.sites[b].held = mesh.Vector{1, 1, 1}
		k.restart(a)
		k.expectView(time.Second, mesh.Everyone)
		k.restartWithSeal(func(seal *Seal, s *testSite) { c.change(k, seal, s) })
		k.run(3 * time.Second)
		if got := k.inView(mesh.SiteSetOf(a, b)); got != c.want {
			t.Errorf("%s: a view of two: %v", name, got)
		}
	}
}

func TestASealNamesOnlyAnInstallThatIsOnDisk(t *testing.T) {
	s := founded(t).sites[a]
	var seal Seal
	s.UpdateSeal(&seal)
	before := seal
	s.state.Installed.Round++
	s.voted = mesh.Vector{9, 9, 9}
	if s.UpdateSeal(&seal); seal != before {
		t.Errorf("it is now %+v", seal)
	}
	s.synced.Installed = s.state.Installed
	s.state.Installed.Round++
	if s.UpdateSeal(&seal); !seal.Installed.IsZero() {
		t.Errorf("it missed the votes of a view, and is still %+v", seal)
	}
}

func TestAViewBeginsATimelineIfAResumedReplicasPartnerHasStartedAfresh(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*Promises)
		want   bool
	}{
		"as it is":                  {func(*Promises) {}, true},
		"A has kept running":        {func(p *Promises) { p.Of[a].Resumed = false }, false},
		"A is not pledged":          {func(p *Promises) { p.Proposal.Fingerprints[a].Pledge = 0 }, false},
		"A is pledged to C":         {func(p *Promises) { p.Proposal.Fingerprints[a].Pledge = mesh.SiteSetOf(a, c) }, false},
		"C runs an earlier release": {func(p *Promises) { p.Of[c].TellsResumed = false }, false},
	} {
		base := View{Ballot: Ballot{Round: 1}, Timeline: 7}
		p := &Promises{Proposal: &Proposal{Ballot: Ballot{Round: 2}, Members: mesh.Everyone}}
		p.Proposal.Fingerprints[a] = Fingerprint{Installed: base.Ballot, Pledge: mesh.SiteSetOf(a, b)}
		p.Proposal.Fingerprints[c] = Fingerprint{Installed: base.Ballot}
		for s := range mesh.Everyone.All() {
			p.add(s, Promise{View: base.Ballot, TellsResumed: true, Resumed: s == a})
		}
		test.change(p)
		if got := p.next(&base, mesh.Vector{}).Timeline != base.Timeline; got != test.want {
			t.Errorf("%s: it begins a timeline: %v", name, got)
		}
	}
}

// The last process may have sent entries for that view, and then lost its promise with its unsynced writes.
func TestAProposalNamesTheProcessThatResumed(t *testing.T) {
	seal := &Seal{Incarnation: 1, Installed: Ballot{Round: 1}}
	first, second := State{Incarnation: 2}, State{Incarnation: 3}
	first.resume(seal)
	second.resume(seal)
	p := &Proposal{Ballot: Ballot{Round: 2}, Members: mesh.Everyone}
	p.Fingerprints[a] = first.fingerprint()
	if !first.mayPromise(a, p) || second.mayPromise(a, p) {
		t.Errorf("the first may promise: %v; the second: %v", first.mayPromise(a, p), second.mayPromise(a, p))
	}
}
