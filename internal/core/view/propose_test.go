package view

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// oneChange is enough steps to promise, sync, exchange the promises, install and open.
const oneChange = 8 * step

func TestSitesThatWantTheSameMembersNeedOneViewChange(t *testing.T) {
	k := founded(t)
	before := k.sites[a].Current().Number
	for _, s := range k.sites {
		s.NoteConflict()
	}
	k.expectView(oneChange, mesh.Everyone)
	if got := k.sites[a].Current().Number; got != before+1 {
		t.Errorf("there were %d view changes", got-before)
	}
}

func TestASiteThatIsDownIsNotWaitedFor(t *testing.T) {
	k := founded(t)
	k.sites[c].paused = true
	k.run(silence)
	k.sites[a].NoteConflict()
	k.expectView(oneChange, mesh.SiteSetOf(a, b))
}

func TestAConflictDoesNotWaitForASlowMember(t *testing.T) {
	k := founded(t)
	k.sites[c].stalled = true
	k.sites[a].NoteConflict()
	k.expectView(timeout, mesh.SiteSetOf(a, b))
}

func TestAPromiseEndsTheCountingOfAnAbsentSitesVotes(t *testing.T) {
	k := founded(t)
	m := k.sites[a]
	k.sites[c].paused, k.sites[b].deaf = true, true
	k.run(silence)
	m.NoteConflict()
	k.run(oneChange)
	if got := m.Witnesses(); got != mesh.SiteSetOf(b) {
		t.Errorf("after a promise to A and B, the witnesses are %03b", got)
	}
	k.sites[c].paused, k.sites[c].deaf = false, true
	k.run(4 * timeout)
	if got := m.Witnesses(); !m.Invited().Has(c) || got.Has(c) {
		t.Errorf("after a further promise, to %03b, they are %03b", m.Invited(), got)
	}
}

func TestASiteThatSeemsUpButNeverPromisesIsExcludedForAWhile(t *testing.T) {
	k := founded(t)
	k.sites[c].deaf = true
	k.sites[a].NoteConflict()
	k.expectView(timeout+2*oneChange, mesh.SiteSetOf(a, b))
	if k.sites[a].welcome().Has(c) {
		t.Error("it is welcome again at once")
	}
	k.run(silence)
	if !k.sites[a].welcome().Has(c) {
		t.Error("it is never readmitted")
	}
}

func TestAProposalThatLeavesOutAWorkingMemberIsRefused(t *testing.T) {
	k := founded(t)
	p, err := k.sites[a].plan(mesh.SiteSetOf(a, b))
	if err != nil || k.sites[b].ShouldPromise(a, p) {
		t.Errorf("it is accepted, or cannot be made: %v", err)
	}
	k.sites[c].paused = true
	k.run(300 * time.Millisecond)
	if !k.sites[b].ShouldPromise(a, p) {
		t.Error("it is still refused when that member is slow")
	}
}

func TestADropIsNotRefusedForASiteThatHasOnlyJustReturned(t *testing.T) {
	k := founded(t)
	k.sites[c].paused = true
	k.run(silence + step)
	p, err := k.sites[a].plan(mesh.SiteSetOf(a, b))
	k.sites[c].paused = false
	k.run(5 * step)
	if err != nil || !k.sites[b].ShouldPromise(a, p) {
		t.Fatalf("it is refused, or cannot be made: %v", err)
	}
	if k.run(timeout); k.sites[b].ShouldPromise(a, p) {
		t.Error("it is still accepted a timeout later")
	}
}

func TestADroppedSiteWaitsAWhileForTheViewOfTwoToOpen(t *testing.T) {
	k := founded(t)
	k.sites[c].paused = true
	k.expectView(11*time.Second, mesh.SiteSetOf(a, b))
	k.run(oneChange)
	k.sites[c].paused = false
	before := k.sites[c].Promised()
	proposesWithin := func(d time.Duration) bool {
		for range d / step {
			k.now = k.now.Add(step)
			k.answers[a].progress.Open = false
			k.cycle(c)
		}
		return k.sites[c].Promised() != before
	}
	if proposesWithin(timeout - 2*step) {
		t.Error("it does not wait")
	}
	if !proposesWithin(4 * step) {
		t.Error("it waits for longer than a timeout")
	}
}

// Each incarnation answers probes, so the site is never Down, and dies before it has proposed anything.
func TestASiteInACrashLoopIsDropped(t *testing.T) {
	k := founded(t)
	for range 3 {
		k.restart(c).deaf = true
		k.run(silence / 2)
	}
	k.expectView(0, mesh.SiteSetOf(a, b))
	k.restart(c)
	k.expectView(2*oneChange, mesh.Everyone)
}

// Each incarnation makes itself a member, so its absence begins again, and dies before it has installed the view.
func TestASiteThatDiesWheneverItHasJoinedIsDropped(t *testing.T) {
	k := founded(t)
	dropped := false
	for range 4 {
		s := k.restart(c)
		for range silence / 2 / step {
			k.run(step)
			s.stalled = s.AllPromised() || s.stalled || !s.LastInstalled().IsZero()
			dropped = dropped || k.inView(mesh.SiteSetOf(a, b))
		}
	}
	if !dropped {
		t.Error("the other two never had a view of their own")
	}
}

func TestASiteThatWorksBetweenItsRestartsIsGivenTimeToCatchUp(t *testing.T) {
	k := founded(t)
	for range 3 {
		before := k.sites[a].Current().Number
		s := k.restart(c)
		s.deaf = true
		k.run(3 * silence)
		s.deaf = false
		k.expectView(oneChange, mesh.Everyone)
		if got := k.sites[a].Current().Number - before; got != 1 {
			t.Errorf("there were %d view changes", got)
		}
		k.run(oneChange)
	}
}

func TestASlowSiteIsNotDroppedAgainForAnEarlierCrashLoop(t *testing.T) {
	k := founded(t)
	for range 3 {
		k.restart(c).deaf = true
		k.run(silence / 2)
	}
	s := k.sites[c]
	s.deaf = false
	for range timeout / step {
		k.run(step)
		s.stalled = s.AllPromised() || s.stalled || !s.LastInstalled().IsZero()
	}
	k.run(3 * silence)
	if got := k.sites[a].Current().Members; got != mesh.Everyone || s.Active() {
		t.Errorf("the members are %03b, and it is active: %v", got, s.Active())
	}
}

// limp lets a site run for a tenth of each of some seconds, and leaves it running.
func (k *cluster) limp(site mesh.Site, seconds int) {
	for range seconds {
		k.sites[site].paused = true
		k.run(900 * time.Millisecond)
		k.sites[site].paused = false
		k.run(100 * time.Millisecond)
	}
}

func TestALimpingSiteIsDroppedOnceItIsWaitedForAndStaysOutUntilItIsWell(t *testing.T) {
	k := founded(t)
	k.limp(c, 3)
	k.expectView(0, mesh.Everyone)
	k.sites[a].config.WaitsFor = func(absent mesh.Site) bool { return absent == c }
	k.sites[c].paused = true
	k.expectView(silence/5+oneChange, mesh.SiteSetOf(a, b))
	k.limp(c, 4)
	settled := k.sites[a].Promised()
	k.limp(c, 5)
	if k.sites[a].Promised() != settled || k.sites[a].welcome().Has(c) {
		t.Error("it still takes part in view changes")
	}
	k.expectView(silence+2*oneChange, mesh.Everyone)
}

// The other two have missed C for as long as it was off. It has only just begun to work when its answers pause.
func TestASiteThatIsBackFromAPowerCutIsNotDroppedForOneGap(t *testing.T) {
	k := founded(t)
	k.sites[c].paused = true
	k.run(5 * time.Second)
	k.restart(c)
	k.expectView(2*oneChange, mesh.Everyone)
	k.run(2 * step)
	view := k.sites[a].Current().Ballot
	k.sites[a].config.WaitsFor = func(absent mesh.Site) bool { return absent == c }
	k.sites[c].paused = true
	k.run(silence / 2)
	k.sites[c].paused = false
	if k.run(2 * silence); k.sites[a].Promised() != view {
		t.Error("there was another view change")
	}
}

// Whatever a sync takes, up to a few seconds, the two sites that are left need one attempt, and so two syncs of the slow disk.
func TestAViewChangeThatNeedsASlowDiskIsNotBegunAgain(t *testing.T) {
	for sync := 100 * time.Millisecond; sync < 4*time.Second; sync += 300 * time.Millisecond {
		for _, proposer := range []mesh.Site{a, b} {
			k := founded(t)
			k.sites[c].paused = true
			k.run(silence + step)
			before := k.sites[a].Promised()
			k.sites[proposer].NoteConflict()
			k.sites[b].stalled = true
			k.run(2 * step)
			first := k.sites[a].Promised()
			for range 2 {
				k.sites[b].stalled = true
				k.run(sync)
				k.sites[b].stalled = false
				k.run(step)
				if first == before {
					first = k.sites[b].Promised()
				}
			}
			k.expectView(oneChange, mesh.SiteSetOf(a, b))
			if k.sites[a].Promised() != first {
				t.Errorf("at %v a sync, it was begun again", sync)
			}
		}
	}
}

func TestTheBackoffAfterARefusalIsRandomAndGrows(t *testing.T) {
	m := founded(t).sites[a].Machine
	var longest time.Duration
	for attempts := 1; attempts <= 3; attempts++ {
		m.change.attempts, m.change.refused = attempts, true
		least, most := time.Hour, time.Duration(0)
		for range 100 {
			backoff := m.drawBackoff()
			least, most = min(least, backoff), max(most, backoff)
		}
		if least > most/4 || most <= longest {
			t.Errorf("after %d attempts it is from %v to %v", attempts, least, most)
		}
		longest = most
	}
}

// Only B heard of a view change that registered an earlier incarnation of C, under a ballot from a clock two days ahead.
func TestANewIncarnationOutbidsARegistrationThatOnlyTheOutsiderHas(t *testing.T) {
	k := founded(t)
	k.sites[b].paused = true
	k.run(2 * time.Second)
	k.sites[a].Retire()
	k.run(time.Second)

	restarted := k.restart(c)
	restarted.deaf, k.sites[a].deaf = true, true
	k.run(100 * time.Millisecond)
	m := k.sites[a].Machine
	unfinished := Ballot{Round: m.Promised().Round + uint64((48 * time.Hour).Milliseconds())}
	m.others[b].state.Registrations[c].Since = unfinished
	p, err := m.plan(mesh.SiteSetOf(a, c))
	if err != nil {
		t.Fatal(err)
	}
	if since := p.Registrations[c].Since; !unfinished.Less(since) {
		t.Errorf("C is registered under %v, and will take itself for replaced when it hears of %v", since, unfinished)
	}
}

func TestALearnerDoesNotSucceedToAViewThatItHasNotEntered(t *testing.T) {
	k := founded(t)
	handoff := k.sites[a].Leave(false)
	learner := k.start(a, HardState{}, View{}, true)
	k.run(100 * time.Millisecond)
	handoff.View.Ballot.Round++
	learner.Promote(&handoff)
	if learner.Succeed() != nil {
		t.Error("it inherits votes for entries that it may not hold")
	}
}

// That would fence the incarnation which it is about to become.
func TestNobodyProposesAViewWithALearner(t *testing.T) {
	k := founded(t)
	k.start(a, HardState{}, View{}, true)
	k.run(time.Second)
	if k.sites[b].statesAreCurrent(mesh.Everyone) {
		t.Error("a proposal could register the learner")
	}
}

// One site would refuse such a proposal after the other had promised, and so had stopped acknowledging.
func TestASiteThatWakesDoesNotProposeOnAnAnswerFromBeforeItWasDropped(t *testing.T) {
	k := founded(t)
	s, old := k.sites[c], k.answers[a]
	s.paused = true
	k.expectView(11*time.Second, mesh.SiteSetOf(a, b))
	k.run(time.Second)
	s.health.SetTime(k.now)
	k.answers[a] = old
	k.probe(s, a)
	k.probe(s, b)
	if s.statesAreCurrent(mesh.Everyone) {
		t.Error("it would use the old answer")
	}
	k.run(2 * step)
	if k.probe(s, a); !s.statesAreCurrent(mesh.Everyone) {
		t.Error("it would not use a new one")
	}
}

// Its return can take most of the time between two cuts, so it may never work for a whole silence.
func TestASiteThatReturnsBetweenItsOutagesIsNotRetired(t *testing.T) {
	k := founded(t)
	for _, s := range k.sites {
		s.config.RetireAfter = 15 * time.Second
	}
	k.sites[a].config.WaitsFor = func(absent mesh.Site) bool { return absent == c }
	for outage := range 10 {
		k.sites[c].paused = true
		k.run(3 * time.Second)
		if k.expectView(0, mesh.SiteSetOf(a, b)); k.sites[a].retired() {
			t.Fatalf("it is retired in outage %d, so the loss of either other site would stop writes", outage+1)
		}
		k.sites[c].paused = false
		k.expectView(silence+2*oneChange, mesh.Everyone)
		k.run(silence / 2)
	}
}
