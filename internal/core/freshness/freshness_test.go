package freshness

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const sentAt mesh.Instant = 100

// Site 0 probes site 1. Each case gives the least that must be applied before the probe is made good.
func TestWhatAProbeWaitsFor(t *testing.T) {
	later := shardlog.Ballot{Round: 2}
	for name, c := range map[string]struct {
		own, theirs Tally
		sure, fresh mesh.Vector
	}{
		"either site's votes, but for staleness only in the third site's log": {
			own: Tally{Voted: mesh.Vector{3, 0, 1}}, theirs: Tally{Voted: mesh.Vector{0, 4, 2}, Committed: mesh.Vector{0, 1, 0}},
			sure: mesh.Vector{3, 4, 2}, fresh: mesh.Vector{0, 1, 2},
		},
		"all the votes of a site that is recovering": {
			theirs: Tally{Voted: mesh.Vector{0, 4, 0}, Recovering: true},
			sure:   mesh.Vector{0, 4, 0}, fresh: mesh.Vector{0, 4, 0},
		},
		"no vote from an earlier view, whose entry may have been cut": {
			own: Tally{Voted: mesh.Vector{0, 0, 9}, Committed: mesh.Vector{0, 0, 1}}, theirs: Tally{Installed: later, Voted: mesh.Vector{0, 0, 2}},
			sure: mesh.Vector{0, 0, 2}, fresh: mesh.Vector{0, 0, 2},
		},
	} {
		t.Run(name, func(t *testing.T) {
			try := func(applied mesh.Vector) {
				tracker := New(0)
				tracker.Probed(1, sentAt, c.own, c.theirs)
				tracker.Applied(applied)
				if sure := tracker.SureAfter(sentAt - 1); sure != applied.Includes(c.sure) {
					t.Errorf("with %v applied, sure is %v", applied, sure)
				}
				if fresh := tracker.FreshAt() == sentAt; fresh != applied.Includes(c.fresh) {
					t.Errorf("with %v applied, fresh is %v", applied, fresh)
				}
				if tracker.SureAfter(sentAt) {
					t.Error("a probe vouches for the instant at which it left")
				}
			}
			for n := range uint64(125) {
				try(mesh.Vector{n % 5, n / 5 % 5, n / 25})
			}
		})
	}
}

func TestVotesCastAfterAProbeLeftAreNotWaitedFor(t *testing.T) {
	tracker := New(0)
	tracker.Sample(sentAt-1, Tally{Voted: mesh.Vector{1}})
	tracker.Sample(sentAt+1, Tally{Voted: mesh.Vector{2}})
	tracker.Probed(1, sentAt, Tally{Voted: mesh.Vector{3}}, Tally{})
	if tracker.Applied(mesh.Vector{1}) || !tracker.Applied(mesh.Vector{2}) {
		t.Error("the probe does not wait for exactly the first sample after it left")
	}
}

func TestAnotherSitesEntryIsAcknowledgedOnlyOnceASecondSiteKnowsOfItsCommit(t *testing.T) {
	tracker, theirs := New(0), shardlog.Dot{Site: 1, Seq: 2}
	if !tracker.MayAcknowledge(shardlog.Dot{Site: 0, Seq: 2}) || tracker.MayAcknowledge(theirs) {
		t.Error("it is not just this site's entries that may be acknowledged at once")
	}
	tracker.Confirm(mesh.Vector{0, 2})
	if !tracker.MayAcknowledge(theirs) {
		t.Error("a confirmed entry may not be acknowledged")
	}
	tracker.Enter(mesh.Vector{0, 1})
	if tracker.MayAcknowledge(theirs) {
		t.Error("the confirmation outlasts an override that gave the entry up")
	}
}

// The third site may have applied the decision, and acknowledged it, before either of these two heard that it was committed.
func TestAProbeWaitsForThisSitesOwnDecision(t *testing.T) {
	tracker := New(0)
	tracker.Decided(2)
	tracker.Probed(1, sentAt, Tally{Voted: mesh.Vector{3}}, Tally{})
	if tracker.Applied(mesh.Vector{1}); tracker.FreshAt() == sentAt {
		t.Error("it is fresh without the decision")
	}
	if tracker.Applied(mesh.Vector{2}); tracker.FreshAt() != sentAt {
		t.Error("it waits for more than the decision")
	}
}

func TestAProbeWaitsForTheProbedSitesDecision(t *testing.T) {
	tracker := New(0)
	tracker.Probed(1, sentAt, Tally{}, Tally{Voted: mesh.Vector{0, 3}, Decided: 2})
	if tracker.Applied(mesh.Vector{0, 1}); tracker.FreshAt() == sentAt {
		t.Error("it is fresh without the decision")
	}
	if tracker.Applied(mesh.Vector{0, 2}); tracker.FreshAt() != sentAt {
		t.Error("it waits for more than the decision")
	}
}
