package policy

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

func TestUnfixableALateRevocationThatNamesNoVersionEndsANewCredential(t *testing.T) {
	known.Limit(t, "late-revocation-1", "new credential is revoked")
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

// Promise 11. This weighs a tenth of what one name may make.
func TestBugOneAdministratorsRevocationsAndTheContractPassTheLeastBudget(t *testing.T) {
	known.Bug(t, "K36", "of a heap of")
	const contract = 69_000_000 // as Peak leaves it
	l, err := Open(Config{Disk: &disk{values: map[string][]byte{}}})
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	for i := range maxRevocations / 10 {
		revocation := auth.Revocation{Name: fmt.Sprint("agent-", i), At: time.Now()}
		r, _ := encodeRecord(content{Revocation: revocation, By: "root", Maker: &maker{ID: "root", Name: "root", Issued: time.Now()}})
		l.take(r)
		c, _ := encodeRecord(content{Cutoff: l.cutoffs.following(r), By: "root"})
		l.take(c)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(l)
	if sum := contract + 10*int(after.HeapAlloc-before.HeapAlloc); sum > memory.Least.Heap()/10*9 {
		t.Errorf("they take %d bytes of a heap of %d, of which the collector needs a tenth", sum, memory.Least.Heap())
	}
}

// A change has raced, and its site is cut off with its second record, so its client gets 503.
func TestBugAChangeThatRacedAndWasGivenUpBindsBesideALaterOne(t *testing.T) {
	known.Bug(t, "stranded-race", "conflict")
	run(t, three, func(n *network) {
		finish := n.giveWay(access.Matter{Restricted: true}, access.Matter{})
		n.with(func() { n.cut["c1"] = true })
		finish()
		n.mustSetAcme("b1", access.Matter{Title: "New"}, Fence{})
		n.with(func() { n.cut["c1"] = false })
		time.Sleep(2 * time.Second)
		if read, _ := n.lists["b1"].Matter("acme"); read.Conflict {
			n.Error("the matter is restricted again, and has a conflict")
		}
	})
}

// The same, of a refiling. A share holds only under the very refilings that its maker's node showed.
func TestBugARefilingThatRacedAndWasGivenUpEndsALaterShare(t *testing.T) {
	known.Bug(t, "stranded-race", "share has ended")
	run(t, three, func(n *network) {
		into := func(matter string) access.Setting {
			return access.Setting{Key: access.Key{Kind: access.OfFiling, Name: "acme.lease"}, FiledIn: matter}
		}
		offer := func(request Request) {
			if _, err := n.lists["b1"].Offer(access.WithCaller(n.Context(), administrator), request); err != nil {
				n.Fatal(err)
			}
		}
		offer(Request{Setting: new(into("rival"))})
		finish := n.addFirstRecord(into("stranded"))
		n.with(func() { n.cut["c1"] = true })
		finish()
		offer(Request{Setting: new(into("later"))})
		share := access.Rule{ID: "s", Doc: "acme.lease", Role: auth.Reader, Names: []string{"eve"}, Filing: n.lists["b1"].Access().FilingOf("acme.lease")}
		if offer(Request{Change: &access.Change{Rule: share, By: administrator.Name, At: time.Now()}}); !n.hasLease("b1", "eve") {
			n.Fatal("the share never held")
		}
		n.with(func() { n.cut["c1"] = false })
		time.Sleep(2 * time.Second)
		if !n.hasLease("b1", "eve") {
			n.Error("a confirmed share has ended")
		}
	})
}
