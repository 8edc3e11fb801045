package policy

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
)

// An attempt is a request of each kind, with a way to see whether it is in force. Ann is behind a wall at first.
type attempt struct {
	Request
	isInForce func(*List) bool
}

func attempts() []attempt {
	lift := wallAround("ann")
	lift.Lifts = true
	keptOut := func(l *List, name string) bool {
		return l.Bars(&access.Caller{Name: name, Docs: []string{"*"}}, "acme")
	}
	return []attempt{
		{Request{Change: &access.Change{Rule: guestShare}}, func(l *List) bool { return l.Access().SharedAs(&auth.Grant{Name: "guest"}, "acme") != "" }},
		{Request{Change: &lift}, func(l *List) bool { return !keptOut(l, "ann") }},
		{Request{Change: new(wallAround("bob"))}, func(l *List) bool { return keptOut(l, "bob") }},
		{Request{Revocation: auth.Revocation{Name: "cy", At: time.Now()}}, func(l *List) bool { return keptOut(l, "cy") }},
	}
}

func (n *network) shutOut(at string, request Request) {
	if err := n.lists[at].CutOff(n.Context(), n.offer(at, request, nil)); err != nil {
		n.Fatal(err)
	}
}

// The sites part while Mallory's request is under way, or do not. Two of them shut her out, and then all heal and restart.
func TestAChangeIsConfirmedOrVoidOnceItsMakerIsShutOut(t *testing.T) {
	for seed := range uint64(300) {
		run(t, three, func(n *network) {
			random := rand.New(rand.NewPCG(seed, 0))
			a, sites := attempts()[random.IntN(4)], random.Perm(3)
			at, away := three[sites[0]], three[sites[1]]
			ends := []Request{{Revocation: auth.Revocation{Name: "Mallory", At: time.Now()}}, {Revocation: auth.Revocation{ID: "mallory"}}, {Change: new(wallAround("mallory"))}}
			n.offer("a1", Request{Change: new(wallAround("ann"))}, nil)

			var trying sync.WaitGroup
			var failure error
			trying.Go(func() { _, failure = n.lists["c1"].Offer(n.as("mallory"), a.Request) })
			time.Sleep(time.Duration(random.IntN(250)) * time.Millisecond)
			if seed%4 != 0 {
				n.with(func() { n.cut = map[string]bool{"a1": true, "b1": true, "c1": true} })
				time.Sleep(time.Duration(random.IntN(4000)) * time.Millisecond)
				n.with(func() { n.cut = map[string]bool{away: true} })
			}
			n.shutOut(at, ends[random.IntN(3)])
			shown := a.isInForce(n.lists[at])
			if trying.Wait(); failure == nil && !shown {
				n.Fatalf("seed %d: a confirmed change is void", seed)
			}
			wantShown := func(when string) {
				for _, name := range three {
					if a.isInForce(n.lists[name]) != shown {
						n.Fatalf("seed %d: %s, %s differs from what was shown at the confirmation", seed, when, name)
					}
				}
			}
			n.healAndDeliver()
			wantShown("after the heal")
			for _, target := range []string{"bob", "cy"} {
				if _, err := n.lists["a1"].Offer(n.as(target), Request{Change: new(wallAround("dee"))}); err != nil && !shown {
					n.Fatalf("seed %d: a void change still bars %s: %v", seed, target, err)
				}
			}
			n.stop(three...)
			n.start(three...)
			wantShown("after a restart")
		})
	}
}

func TestALiftedWallVoidsNothingThatComesAfter(t *testing.T) {
	run(t, three, func(n *network) {
		wall := wallAround("mallory")
		n.shutOut("a1", Request{Change: &wall})
		wall.Lifts = true
		n.offer("a1", Request{Change: &wall}, nil)
		share := attempts()[0]
		if _, err := n.lists["c1"].Offer(n.as("mallory"), share.Request); err != nil || !share.isInForce(n.lists["b1"]) {
			n.Fatal("her share is not in force:", err)
		}
	})
}

func TestADiskFromBeforeARestoreLetsNobodyIn(t *testing.T) {
	bringBackWhatARestoreGaveUp(t, func(n *network, r Request) { n.offer("a1", r, nil) })
}

func TestADiskFromBeforeARestoreLetsNobodyInByRecordsWithNoMaker(t *testing.T) {
	bringBackWhatARestoreGaveUp(t, func(n *network, r Request) {
		r.Change.At = time.Now()
		if _, err := n.lists["a1"].Offer(n.Context(), r); err != nil {
			n.Fatal(err)
		}
	})
}

func bringBackWhatARestoreGaveUp(t *testing.T, letIn func(*network, Request)) {
	for restores := 1; restores <= 2; restores++ {
		run(t, three, func(n *network) {
			share, lift, wall := attempts()[0], attempts()[1], attempts()[2]
			n.offer("a1", Request{Change: new(wallAround("ann"))}, nil)
			backup, givenUp := n.disks["a1"].backup(), (*disk)(nil)
			for range restores {
				letIn(n, share.Request)
				letIn(n, lift.Request)
				n.shutOut("a1", Request{Revocation: auth.Revocation{ID: "root"}})
				n.stop(three...)
				givenUp = n.disks["c1"]
				for _, name := range three {
					n.putBack(name, backup)
				}
				n.start(three...)
				n.wantComplete(true, three...)
			}
			n.offer("a1", wall.Request, nil)
			n.stop("c1")
			n.with(func() { n.disks["c1"] = givenUp })
			n.start("c1")
			time.Sleep(2 * time.Second)
			for name, l := range n.lists {
				if share.isInForce(l) || lift.isInForce(l) || !wall.isInForce(l) {
					n.Errorf("at %s, the old share: %v; the old lift: %v; the new wall: %v", name, share.isInForce(l), lift.isInForce(l), wall.isInForce(l))
				}
			}
		})
	}
}

// The wrong backup is restored first, and then the right one. Mallory is revoked again after each.
func TestADiskFromAGivenUpRestoreVoidsNothingThatTheLastRestoreHadInForce(t *testing.T) {
	for range 8 { // A list reads its disk in the order of the records' digests.
		run(t, three, func(n *network) {
			n.offer("a1", Request{Change: new(wallAround("ann"))}, nil)
			monday, hers := n.disks["a1"].backup(), attempts()
			for _, a := range hers {
				if _, err := n.lists["a1"].Offer(n.as("mallory"), a.Request); err != nil {
					n.Fatal(err)
				}
			}
			time.Sleep(time.Second)
			var givenUp *disk
			for _, backup := range []map[string][]byte{monday, n.disks["a1"].backup()} {
				n.stop(three...)
				givenUp = n.disks["c1"]
				for _, name := range three {
					n.putBack(name, backup)
				}
				n.start(three...)
				n.wantComplete(true, three...)
				n.shutOut("a1", Request{Revocation: auth.Revocation{Name: "Mallory", At: time.Now()}})
				time.Sleep(time.Second)
			}
			n.stop("c1")
			n.with(func() { n.disks["c1"] = givenUp })
			n.start("c1")
			for range 2 {
				time.Sleep(2 * time.Second)
				for name, l := range n.lists {
					for i, a := range hers {
						if !a.isInForce(l) {
							n.Fatalf("at %s, her change %d is void", name, i)
						}
					}
				}
				n.stop(three...)
				n.start(three...)
			}
		})
	}
}

func TestWhatWasVoidInABackupStaysVoidAfterItsRestore(t *testing.T) {
	run(t, three, func(n *network) {
		n.shutOut("a1", Request{Revocation: auth.Revocation{ID: "mallory"}})
		share := attempts()[0]
		late, _ := encodeRecord(content{Change: share.Change, Maker: &maker{ID: "mallory"}})
		time.Sleep(time.Second)
		backup := n.disks["a1"].backup()
		backup[string(late.key())] = late.encoded
		n.stop(three...)
		for _, name := range three {
			n.putBack(name, backup)
		}
		n.start(three...)
		if n.wantComplete(true, three...); share.isInForce(n.lists["a1"]) {
			n.Error("her share is in force")
		}
	})
}

// afterADrill has Mallory make changes and leave. An earlier backup is restored on other disks, and one of those then joins the first disks.
func afterADrill(t *testing.T, hers []attempt) {
	run(t, three, func(n *network) {
		monday, revoke := n.disks["a1"].backup(), Request{Revocation: auth.Revocation{ID: "mallory"}}
		for _, a := range hers {
			if _, err := n.lists["a1"].Offer(n.as("mallory"), a.Request); err != nil {
				n.Fatal(err)
			}
		}
		n.shutOut("a1", revoke)
		n.stop(three...)
		a, b := n.disks["a1"], n.disks["b1"]
		for _, name := range three {
			n.putBack(name, monday)
		}
		n.start(three...)
		n.wantComplete(true, three...)
		n.shutOut("c1", revoke)
		n.stop(three...)
		n.with(func() { n.disks["a1"], n.disks["b1"] = a, b })
		n.start(three...)
		time.Sleep(2 * time.Second)
		for i, a := range hers {
			if !a.isInForce(n.lists["a1"]) {
				n.Errorf("her change %d is void", i)
			}
		}
	})
}

func TestNoDiskFromARestoreTakesDownAnEarlierWallOrRevocation(t *testing.T) {
	afterADrill(t, attempts()[2:])
}
