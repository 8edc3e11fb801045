package policy

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestRetiredSiteIsNotTheSecondDisk(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.pair, n.cut["b1"] = mesh.Everyone.Without(siteOf("c1")), true })
		for _, at := range []string{"a1", "c1"} {
			if n.revoke(at, "mallory") == nil {
				n.Fatalf("%s confirmed without the partner, whose list alone is enough for a start", at)
			}
		}
		n.with(func() { clear(n.cut) })
		n.mustRevoke("c1", "mallory")
	})
}

func TestNoConfirmationWhileSomeShardCanCommitWithoutIt(t *testing.T) {
	run(t, six, func(n *network) {
		n.with(func() { n.apart = map[string]bool{"a2": true, "c1": true, "c2": true} })
		time.Sleep(2 * currentFor)
		if !n.lists["a2"].Current() || !n.lists["a1"].Current() {
			n.Fatal("each side has shards that it can write, and must go on")
		}
		if n.revoke("a1", "mallory") == nil {
			n.Fatal("confirmed, though a2 and site c go on taking that credential's edits")
		}
		n.with(func() { n.drained = map[string]bool{"a2": true} })
		n.mustRevoke("a1", "mallory")
	})
}

func TestListIsCurrentAgainOnlyWithWhatItMissed(t *testing.T) {
	run(t, three, func(n *network) {
		away := n.lists["c1"]
		n.with(func() { n.cut["c1"] = true })
		n.mustRevoke("a1", "mallory")
		time.Sleep(currentFor)
		if away.Current() || away.AwaitCurrent(n.Context()) == nil || !n.lists["a1"].Current() {
			n.Fatal("only the two sites that hear each other are current")
		}
		n.with(func() { clear(n.cut) })
		if err := away.AwaitCurrent(n.Context()); err != nil {
			n.Fatal(err)
		}
		n.wantListed(1, "c1")
	})
}

func TestNoNodeAllowsChangesByAnOldListOnceARecordIsConfirmed(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"] = true })
		began := time.Now()
		n.mustRevoke("a1", "mallory")
		if n.lists["c1"].Current() || time.Since(began) > 2*time.Second {
			n.Fatalf("confirmed after %v, and c1 is current: %v", time.Since(began), n.lists["c1"].Current())
		}
		began = time.Now()
		n.mustRevoke("a1", "eve")
		if took := time.Since(began); took > 100*time.Millisecond {
			n.Fatalf("with a site long away, a confirmation takes %v", took)
		}
	})
}

func TestEmptyDiskDoesNotMakeAnOldListCurrent(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"] = true })
		n.mustRevoke("a1", "mallory")
		revoked := time.Now()
		n.stop("a1")
		n.restartEmpty("b1")
		n.with(func() { clear(n.cut) })
		time.Sleep(2 * currentFor)
		if l := n.lists["c1"]; l.Current() || l.AsOf().After(revoked) {
			n.Fatal("c1 takes its list for whole, and it lacks a confirmed revocation")
		}
	})
}
