package policy

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/identity/access"
)

func TestBugALateRevocationThatNamesNoVersionEndsANewCredential(t *testing.T) {
	known.Bug(t, "late-revocation-1", "new credential is revoked")
	run(t, three, func(n *network) {
		n.mustRevoke("a1", "ann")
		issued := time.Now()
		n.mustRevoke("b1", "ann") // This is the first attempt, which the network had held back.
		if n.lists["a1"].Bars(&access.Caller{Name: "ann", Issued: issued}, "") {
			n.Error("her new credential is revoked")
		}
	})
}

func TestUnfixableACutOffSiteTakesAWallFromARevokedAdministrator(t *testing.T) {
	known.Limit(t, "cut-off-wall-1", "enforces her wall")
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"] = true })
		n.mustRevoke("a1", "mallory")
		if _, err := n.lists["c1"].Offer(n.as("mallory"), Request{Change: new(wallAround("ann")), Here: true}); err == nil {
			n.Error("the site enforces her wall until it heals")
		}
	})
}

func TestUnfixableARevocationIsNotConfirmedWhileOneShardCannotBeWritten(t *testing.T) {
	known.Limit(t, "unconfirmed-1", "not yet on disk at two sites")
	run(t, six, func(n *network) {
		n.stop("a1", "b1")
		n.mustRevoke("c1", "mallory")
	})
}
