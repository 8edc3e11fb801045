package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// slowPartner is a node whose syncs take a second, just as another site is lost.
type slowPartner struct {
	*groups
	slow          *machine
	partner, lost mesh.Site
}

// begin has the node find that it limps some time after the site was lost. It says nothing of its disk before, since that would start the handoffs.
func (s *slowPartner) begin(limpsAfter time.Duration) {
	s.loseSite(false)
	n := s.slow.node
	s.after(limpsAfter, func() {
		n.directory.SetSlowDisk(true)
		n.replicas.SetLimping(true)
	})
}

func (s *slowPartner) loseSite(knowsOfItsDisk bool) {
	s.slow = s.anyMachine()
	s.lost = (s.slow.site + 1 + mesh.Site(s.rand.IntN(2))) % mesh.Sites
	s.partner = mesh.Third(s.slow.site, s.lost)
	s.tracef("%v has a slow disk, and %s is lost", s.slow, siteName(s.lost))
	n := s.slow.node
	n.site.syncTime = 2 * time.Second
	n.directory.SetSlowDisk(knowsOfItsDisk)
	s.editFor(time.Second)
	s.block(s.at(s.lost), s.machines, true, 1)
}

func (s *slowPartner) end() {
	if n := s.slow.node; n != nil {
		n.site.syncTime = time.Millisecond
		n.directory.SetSlowDisk(false)
		n.replicas.SetLimping(false)
	}
	s.block(s.at(s.lost), s.machines, true, -1)
	s.startTheStopped()
}

func (s *slowPartner) crashAmidHandoffs() { s.crashAfter(3*time.Second + s.upTo(3*time.Second)) }

func (s *slowPartner) crashAfter(d time.Duration) {
	s.editFor(d)
	victim := pick(s.World, slices.Concat(s.at(s.slow.site), s.at(s.partner), []*machine{s.slow})...)
	s.tracef("%v crashes", victim)
	s.stop(victim)
	if s.chance(0.5) {
		s.loseDisks(s.at(s.lost)...)
	}
	s.editFor(s.upTo(3 * time.Second))
}

func eachSlowPartner(t *testing.T, play func(*slowPartner)) {
	t.Parallel()
	eachSeed(t, (*groupSeeds+3)/4, func(seed uint64, trace io.Writer) error {
		s := &slowPartner{groups: newGroups(seed, trace)}
		return s.play(seed, s.settle, func() { play(s) }, s.end, s.settle, s.auditGroups)
	})
}

// The time is virtual.
func TestASlowNodeHandsItsShardsOverBesideALostSite(t *testing.T) {
	eachSlowPartner(t, func(s *slowPartner) {
		s.begin(2 * time.Second)
		if s.editFor(9 * time.Second); !s.worksWithout(s.slow) {
			s.failf("kept: the neighbours of %v do not serve all shards", s.slow)
		}
		s.expectEditsAt(s.partner, "after the handoff")
	})
}

// The time is virtual. The node never says that it limps: the copies are made while the lost site is still being missed.
func TestASlowNodeThatEveryEditNeedsIsRelievedInThreeSeconds(t *testing.T) {
	eachSlowPartner(t, func(s *slowPartner) {
		s.loseSite(true)
		if s.editFor(3 * time.Second); !s.worksWithout(s.slow) {
			s.failf("kept: the neighbours of %v do not serve all shards", s.slow)
		}
		s.expectEditsAt(s.partner, "after the handoff")
	})
}

// Whichever comes first, the two sites must go on: a shard that has moved has been inherited, and one that has pledged stays.
func TestAHandoffBesideALostSiteMayRaceItsRetirement(t *testing.T) {
	eachSlowPartner(t, func(s *slowPartner) {
		s.begin(s.setup.Tuning.RetireAfter - s.upTo(4*time.Second))
		s.editFor(s.setup.Tuning.RetireAfter + 5*time.Second)
		s.slow.node.site.syncTime = time.Millisecond
		s.expectEditsAt(s.partner, "after the race")
	})
}

// No edit may be lost and no operator needed, whatever ends amid the handoffs, even if the lost site comes back empty.
func TestAHandoffBesideALostSiteOutlastsACrash(t *testing.T) {
	eachSlowPartner(t, func(s *slowPartner) {
		s.begin(2 * time.Second)
		s.crashAmidHandoffs()
	})
}

// The handoffs that begin sooner must be as safe, also while the disk's grade comes and goes.
func TestAnEarlyHandoffBesideALostSiteOutlastsACrash(t *testing.T) {
	eachSlowPartner(t, func(s *slowPartner) {
		s.loseSite(true)
		directory := s.slow.node.directory
		for range s.rand.IntN(3) {
			s.after(s.upTo(2*time.Second), func() {
				directory.SetSlowDisk(false)
				s.after(s.upTo(300*time.Millisecond), func() { directory.SetSlowDisk(true) })
			})
		}
		s.crashAfter(s.upTo(3 * time.Second))
		s.editFor(2 * time.Second)
	})
}

// A node whose disk hangs goes out of service amid its handoffs, and the partner then misses it.
// A learner that stopped for that would be given its shard as a new incarnation, which must wait for the lost site.
func TestAHandoffBesideALostSiteGoesOnWhenItsHostIsMissed(t *testing.T) {
	eachSlowPartner(t, func(s *slowPartner) {
		s.begin(2 * time.Second)
		directory := s.slow.node.directory
		s.after(s.upTo(4*time.Second), func() { directory.SetOutOfService(true) })
		if s.editFor(9 * time.Second); !s.worksWithout(s.slow) {
			s.failf("kept: the neighbours of %v do not serve all shards", s.slow)
		}
		s.expectEditsAt(s.partner, "after the handoff")
		directory.SetOutOfService(false)
	})
}

func TestAHandoffFromAMissedHostOutlastsACrash(t *testing.T) {
	eachSlowPartner(t, func(s *slowPartner) {
		s.begin(2 * time.Second)
		directory := s.slow.node.directory
		s.after(s.upTo(3*time.Second), func() { directory.SetOutOfService(true) })
		s.crashAmidHandoffs()
		directory.SetOutOfService(false)
	})
}

// The node's own pledge falls due while its disk hangs, and before its neighbours have their copies.
func TestANodeWhoseDiskHangsJustBeforeARetirementHandsItsShardsOver(t *testing.T) {
	eachFailingPartner(t, func(s *slowPartner) {
		s.editFor(s.setup.Tuning.RetireAfter - 100*time.Millisecond - s.upTo(500*time.Millisecond))
		n := s.slow.node
		n.stalled = true
		s.after(400*time.Millisecond, func() { n.directory.SetSlowDisk(true) })
		s.after(5*time.Second, s.slow.hang)
	})
}

// A node with a full disk is out of service, and is never called slow.
func TestANodeThatFailsBeforeARetirementHandsItsShardsOver(t *testing.T) {
	eachFailingPartner(t, func(s *slowPartner) {
		s.editFor(3*time.Second + s.upTo(8*time.Second))
		s.slow.hang()
	})
}

// eachFailingPartner loses a site, and has a disk at another fail. Its node crashes in the end.
func eachFailingPartner(t *testing.T, fail func(*slowPartner)) {
	eachSlowPartner(t, func(s *slowPartner) {
		s.slow, s.partner, s.lost = pick(s.World, s.at(0)...), 1, 2
		s.block(s.at(s.lost), s.machines, true, 1)
		fail(s)
		s.editFor(8 * time.Second)
		s.expectEditsAt(s.partner, "beside the failed disk")
		s.stop(s.slow)
	})
}
