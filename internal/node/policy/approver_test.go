package policy

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// healAndDeliver brings every message that the cut held back, as a connection that only stalled would.
func (n *network) healAndDeliver() {
	var lost []lostMessage
	n.with(func() {
		clear(n.cut)
		lost, n.lost, n.apart = n.lost, nil, nil
	})
	for _, m := range lost {
		if l := n.reach(m.from, m.to); l != nil {
			l.Hear(m.from, m.message)
		}
	}
	time.Sleep(3 * time.Second)
}

func (n *network) offer(at string, request Request, want error) Outcome {
	n.Helper()
	outcome, err := n.lists[at].Offer(n.as("root"), request)
	if err != want {
		n.Fatalf("%+v at %s: %v, want %v", request, at, err, want)
	}
	return outcome
}

// Whichever node is cut off, and whenever: what the others show once its maker is revoked is all that there will ever be.
func TestNoChangeOfARevokedMakerAppearsOnHealing(t *testing.T) {
	liftedWall := wallAround("ann")
	liftedWall.Lifts = true
	effects := func(l *List) [3]bool {
		keptOut := func(name string) bool { return l.Access().WalledOff(&auth.Grant{Name: name}).Cover("acme") }
		return [3]bool{l.Access().SharedAs(&auth.Grant{Name: "guest"}, "acme") != "", keptOut("ann"), keptOut("bob")}
	}
	for _, change := range []access.Change{{Rule: guestShare}, liftedWall, wallAround("bob")} {
		for cut, other := range map[string]string{"c1": "a1", "a1": "b1"} {
			for after := time.Millisecond; after < 200*time.Millisecond; after += 13 * time.Millisecond {
				run(t, three, func(n *network) {
					n.offer("a1", Request{Change: new(wallAround("ann"))}, nil)
					time.AfterFunc(after, func() { n.with(func() { n.cut[cut] = true }) })
					n.lists["c1"].Change(n.as("mallory"), change)
					time.Sleep(200 * time.Millisecond)
					n.mustRevoke(other, "mallory")
					shown := effects(n.lists[other])
					n.healAndDeliver()
					for _, name := range three {
						if got := effects(n.lists[name]); got != shown {
							n.Fatalf("%s was cut off %v after %+v: %s showed %v, and %s now shows %v", cut, after, change, other, shown, name, got)
						}
					}
				})
			}
		}
	}
}

func TestALateLiftDoesNotEndAWallThatWasRaisedAgain(t *testing.T) {
	run(t, three, func(n *network) {
		wall, lift := wallAround("ann"), wallAround("ann")
		lift.Lifts = true
		lifting := func() Request {
			return Request{Change: &lift, Fence: Fence{IfMatch: []string{n.lists["c1"].Version(RuleSubject("", wall.ID))}}}
		}
		n.offer("a1", Request{Change: &wall, Fence: Fence{Key: "first"}}, nil)
		late := lifting()
		n.with(func() { n.cut["c1"] = true })
		n.offer("c1", late, errAlone)
		n.offer("a1", Request{Change: &wall, Fence: Fence{Key: "second"}}, nil)
		n.healAndDeliver()
		n.offer("b1", late, errOvertaken)
		n.wantKeptOut(true, "ann", three...)
		n.offer("c1", lifting(), nil)
		n.wantKeptOut(false, "ann", three...)
	})
}

func TestALateShareDoesNotFollowTheEndOfItsID(t *testing.T) {
	run(t, three, func(n *network) {
		time.AfterFunc(time.Millisecond, func() { n.with(func() { n.cut["c1"] = true }) })
		n.offer("c1", Request{Change: &access.Change{Rule: guestShare}}, errAlone)
		n.offer("a1", Request{Change: &access.Change{Rule: access.Closing(guestShare.Doc, guestShare.ID), Lifts: true}}, nil)
		n.healAndDeliver()
		n.wantShared(false, three...)
	})
}

func TestALateRevocationOfANameEndsNothingThatFollowedALaterOne(t *testing.T) {
	run(t, three, func(n *network) {
		unrevoked := []string{n.lists["a1"].Version(NameSubject("Alice"))}
		revoking := func(key string) Request {
			return Request{Revocation: auth.Revocation{Name: "alice", At: time.Now().UTC()}, Fence: Fence{key, unrevoked}}
		}
		n.partFromTheRest("c1")
		first := n.offer("a1", revoking("second"), nil)
		if again := n.offer("b1", revoking("second"), nil); !again.Repeated || !again.Revocation.At.Equal(first.Revocation.At) {
			n.Errorf("the answers are %+v and %+v", first, again)
		}
		n.offer("b1", revoking("given up"), errOvertaken)
		n.offer("c1", revoking("given up"), errOnlyProposed)
		n.healAndDeliver()
		n.wantListed(1, three...)
	})
}

// An approver that is falling out of touch can add an attempt that got no answer, while another adds its retry.
func TestARetryOfARevocationGetsTheDateInForceAtEverySite(t *testing.T) {
	run(t, three, func(n *network) {
		began, fence := time.Now().UTC(), Fence{Key: "once"}
		attempt := func(after time.Duration) auth.Revocation { return auth.Revocation{Name: "alice", At: began.Add(after)} }
		for name, after := range map[string]time.Duration{"a1": 0, "b1": time.Second} {
			r, err := encodeRecord(content{Revocation: attempt(after), Fence: fence})
			if err != nil {
				n.Fatal(err)
			}
			n.lists[name].hearOffer("c1", r)
		}
		n.healAndDeliver()
		for _, name := range three {
			if got := n.offer(name, Request{Revocation: attempt(time.Minute), Fence: fence}, nil).Revocation; !got.At.Equal(began.Add(time.Second)) {
				n.Errorf("at %s it is dated %v after the first attempt", name, got.At.Sub(began))
			}
		}
	})
}

func TestTheOutcomeNamesTheSitesThatLackAWall(t *testing.T) {
	run(t, six, func(n *network) {
		if got := n.offer("a1", Request{Change: new(wallAround("ann"))}, nil); got.Waiting != 0 {
			n.Errorf("with all links up: %+v", got)
		}
		n.partFromTheRest("c1", "c2")
		if got := n.offer("a1", Request{Change: new(wallAround("bob"))}, nil); got.Waiting != mesh.SiteSetOf(2) || !got.Confirmed {
			n.Errorf("beside a site that is cut off: %+v", got)
		}
		if got := n.offer("c1", Request{Change: new(wallAround("bob")), Here: true}, nil); got.Waiting != mesh.SiteSetOf(0, 1) || got.Confirmed {
			n.Errorf("at that site: %+v", got)
		}
		n.wantKeptOut(true, "bob", six...)
	})
}
