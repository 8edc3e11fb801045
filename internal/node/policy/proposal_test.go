package policy

import (
	"context"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// Revoke is Offer for a revocation without a fence.
func (l *List) Revoke(ctx context.Context, revocation auth.Revocation) (seen bool, err error) {
	outcome, err := l.Offer(ctx, Request{Revocation: revocation})
	return outcome.Seen, err
}

// Change is Offer for one without a fence.
func (l *List) Change(ctx context.Context, change access.Change) error {
	_, err := l.Offer(ctx, Request{Change: &change})
	return err
}

func (n *network) as(name string) context.Context {
	return access.WithCaller(n.Context(), &access.Caller{ID: name, Name: name, Docs: []string{"*"}})
}

func wallAround(name string) access.Change {
	return access.Change{Rule: access.Rule{ID: name, Docs: []string{"acme"}, Names: []string{name}}}
}

func (n *network) wantKeptOut(want bool, name string, nodes ...string) {
	n.Helper()
	for _, node := range nodes {
		if got := n.lists[node].Access().WalledOff(&auth.Grant{Name: name}).Cover("acme"); got != want {
			n.Fatalf("%s is behind a wall at %s: %v, want %v", name, node, got, want)
		}
	}
}

func (n *network) partFromTheRest(names ...string) {
	n.with(func() {
		n.apart = map[string]bool{}
		for _, name := range names {
			n.apart[name] = true
		}
	})
	time.Sleep(2 * time.Second)
}

func TestProposalHoldsAtItsSiteAndStandsOnlyIfItsProposerDoes(t *testing.T) {
	run(t, six, func(n *network) {
		n.partFromTheRest("c1", "c2")
		n.mustRevoke("a1", "mallory")
		for by, name := range map[string]string{"mallory": "ann", "root": "trudy"} {
			if err := n.lists["c1"].Change(n.as(by), wallAround(name)); err != errOnlyProposed {
				n.Fatal(err)
			}
		}
		n.stop("c1", "c2")
		n.start("c1", "c2")
		n.wantKeptOut(true, "ann", "c1", "c2")
		n.wantKeptOut(true, "trudy", "c1", "c2")

		n.partFromTheRest()
		n.mustRevoke("a1", "root")
		n.wantKeptOut(false, "ann", six...)
		n.wantKeptOut(true, "trudy", six...)
	})
}

func TestWithdrawnProposalDoesNotComeBackWithItsProposersRight(t *testing.T) {
	run(t, three, func(n *network) {
		change := func(at, by string, c access.Change, want error) {
			if err := n.lists[at].Change(n.as(by), c); err != want {
				n.Fatalf("%s at %s: %v, want %v", by, at, err, want)
			}
		}
		n.partFromTheRest("c1")
		wall := wallAround("mallory")
		change("a1", "root", wall, nil)
		change("a1", "mallory", wallAround("ann"), errBarred)
		change("c1", "mallory", wallAround("ann"), errOnlyProposed)
		n.partFromTheRest()
		wall.Lifts = true
		change("a1", "root", wall, nil)
		n.stop(three...)
		n.start(three...)
		n.wantComplete(true, three...)
		n.wantKeptOut(false, "ann", three...)
	})
}

func TestListIsInDoubtUntilTheLastStartOfANodeThatItHears(t *testing.T) {
	run(t, three, func(n *network) {
		n.partFromTheRest("c1")
		if _, err := n.lists["c1"].DoubtfulUntil(); err == nil {
			n.Fatal("a node that hears nobody has no doubt")
		}
		n.stop("a1")
		lost := time.Now()
		n.restartEmpty("b1")
		n.partFromTheRest()
		if until, err := n.lists["c1"].DoubtfulUntil(); err != nil || until.Before(lost) || until.After(lost.Add(100*time.Millisecond)) {
			n.Fatalf("in doubt until %v after the disk was lost: %v", until.Sub(lost), err)
		}
	})
}

var guestShare = access.Rule{ID: "s", Doc: "acme", Role: auth.Reader, Names: []string{"guest"}}

// endShare is dated now, as each request to end a share is.
func (n *network) endShare(at, by string, want error) {
	n.Helper()
	if err := n.lists[at].Change(n.as(by), access.Change{Rule: guestShare, Lifts: true, By: by, At: time.Now()}); err != want {
		n.Fatalf("%s at %s: %v, want %v", by, at, err, want)
	}
}

func (n *network) mustShare(at string) {
	n.Helper()
	if err := n.lists[at].Change(n.Context(), access.Change{Rule: guestShare}); err != nil {
		n.Fatal(err)
	}
}

func (n *network) wantShared(want bool, nodes ...string) {
	n.Helper()
	for _, node := range nodes {
		if got := n.lists[node].Access().SharedAs(&auth.Grant{Name: "guest"}, "acme") != ""; got != want {
			n.Fatalf("the share holds at %s: %v, want %v", node, got, want)
		}
	}
}

// shareAtASiteThatFails has mallory share a document at a site that is cut off, or is about to be. She is then revoked.
func (n *network) shareAtASiteThatFails() {
	if n.lists["c1"].Change(n.as("mallory"), access.Change{Rule: guestShare}) == nil {
		n.Fatal("a site that is cut off confirmed a share")
	}
	n.mustRevoke("a1", "mallory")
	n.wantShared(false, "a1", "b1")
	n.with(func() { clear(n.cut) })
	time.Sleep(2 * time.Second)
	n.wantShared(false, three...)
}

func TestASiteThatHasJustBeenCutOffMakesNoShare(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"] = true })
		n.shareAtASiteThatFails()
	})
}

func TestASiteThatHasJustBeenCutOffOnlyProposesAWall(t *testing.T) {
	run(t, three, func(n *network) {
		n.with(func() { n.cut["c1"] = true })
		if err := n.lists["c1"].Change(n.as("mallory"), wallAround("ann")); err != errOnlyProposed {
			n.Fatal(err)
		}
		n.mustRevoke("a1", "mallory")
		n.with(func() { clear(n.cut) })
		time.Sleep(2 * time.Second)
		n.wantKeptOut(false, "ann", three...)
	})
}

func TestSlowLinksStillCarrySharesAndWalls(t *testing.T) {
	run(t, three, func(n *network) {
		n.slower.Store(int64(560 * time.Millisecond))
		time.Sleep(5 * time.Second)
		for _, change := range []access.Change{{Rule: guestShare}, wallAround("ann")} {
			if err := n.lists["c1"].Change(n.as("root"), change); err != nil {
				n.Error(err)
			}
		}
	})
}

func TestRepeatedProposalDoesNotGrowTheList(t *testing.T) {
	run(t, three, func(n *network) {
		n.mustShare("a1")
		n.partFromTheRest("c1")
		n.endShare("c1", "ann", errOnlyProposed)
		once := n.lists["c1"].Stamp()
		n.endShare("c1", "ann", errOnlyProposed)
		if n.lists["c1"].Stamp() != once {
			n.Fatal("an editor can add a record, which every node keeps for ever, with each request")
		}
		n.partFromTheRest()
		n.wantShared(false, three...)
	})
}

func TestSigningOutWithdrawsOnlyWhatIsProposedAfterIt(t *testing.T) {
	signOut := func(n *network, at string) {
		n.lists[at].Revoke(n.Context(), auth.Revocation{ID: "ann", At: time.Now(), Until: time.Now().Add(time.Hour)})
	}
	run(t, three, func(n *network) {
		n.mustShare("a1")
		n.partFromTheRest("c1")
		n.endShare("c1", "ann", errOnlyProposed)
		signOut(n, "c1")
		n.wantShared(false, "c1")
		n.partFromTheRest()
		n.wantShared(false, three...)
	})
	run(t, three, func(n *network) {
		n.mustShare("a1")
		n.partFromTheRest("c1")
		signOut(n, "a1")
		time.Sleep(time.Second)
		n.endShare("c1", "ann", errOnlyProposed)
		n.partFromTheRest()
		n.wantShared(true, three...)
	})
}

// Its date is that of its arrival, so it would end the credentials that followed the caller's next attempt.
func TestARevocationOfANameIsNotProposedOnceItsCallerHasGone(t *testing.T) {
	run(t, three, func(n *network) {
		n.partFromTheRest("c1")
		gone, hangUp := context.WithCancel(n.as("root"))
		hangUp()
		if _, err := n.lists["c1"].Revoke(gone, auth.Revocation{Name: "alice", At: time.Now()}); err == nil {
			n.Error("it was confirmed")
		}
		n.partFromTheRest()
		if got := n.lists["a1"].Revocations(); len(got) > 0 {
			n.Errorf("it was carried out: %v", got)
		}
	})
}
