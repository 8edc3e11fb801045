package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestADiskFromAGivenUpRestoreEndsNoShare(t *testing.T) { afterADrill(t, attempts()[:1]) }

func TestADiskFromARestoreThatWasNeverConfirmedClosesNothing(t *testing.T) {
	run(t, three, func(n *network) {
		backup, givenUp := n.disks["a1"].backup(), (*disk)(nil)
		for range 2 {
			n.stop(three...)
			givenUp = n.disks["c1"]
			for _, name := range three {
				n.putBack(name, backup)
			}
			n.start(three...)
			n.wantClosed(true, three)
		}
		n.offer("a1", Request{ConfirmsRestores: n.lists["a1"].UnconfirmedRestores()}, nil)
		n.stop("c1")
		n.with(func() { n.disks["c1"] = givenUp })
		n.start("c1")
		n.wantClosed(false, three)
	})
}

// A lettingIn is a share, or the lifting of a wall, for one name.
type lettingIn struct {
	name    string
	isShare bool
}

func (i lettingIn) isInForce(l *List) bool {
	if i.isShare {
		return l.Access().SharedAs(&auth.Grant{Name: i.name}, "acme") != ""
	}
	return !l.Bars(&access.Caller{Name: i.name, Docs: []string{"*"}}, "acme")
}

// letIn makes a share and a lift. Every other time their records name no maker, like those of release 0.3.
func (n *network) letIn(random *rand.Rand, guest, walled string) []lettingIn {
	share, lift := access.Change{Rule: guestShare}, wallAround(walled)
	share.ID, share.Names, lift.Lifts = guest, []string{guest}, true
	ctx := n.as("root")
	if random.IntN(2) == 0 {
		ctx = n.Context()
	}
	for _, change := range []access.Change{share, lift} {
		change.At = time.Now()
		if _, err := n.lists["a1"].Offer(ctx, Request{Change: &change}); err != nil {
			n.Fatal(err)
		}
	}
	time.Sleep(time.Second)
	return []lettingIn{{guest, true}, {walled, false}}
}

// restoreAll leaves the nodes running on new disks.
func (n *network) restoreAll(names []string, backup map[string][]byte, confirms bool) {
	n.stop(names...)
	for _, name := range names {
		n.putBack(name, backup)
	}
	n.start(names...)
	n.wantClosed(true, names)
	if confirms {
		n.offer("a1", Request{ConfirmsRestores: n.lists["a1"].UnconfirmedRestores()}, nil)
	}
}

// drill leaves a cluster stopped on its own disks, and gives those of a drill that had restored an earlier backup.
// All have the common lettings in. Only the cluster has its own, and only the drill has those that were given up.
type drill struct {
	disks                map[string]*disk
	backup               map[string][]byte // of the cluster's own disks
	common, own, givenUp []lettingIn
}

func (n *network) holdDrill(random *rand.Rand, names []string) (d drill) {
	for _, walled := range []string{"ann", "bob", "cy"} {
		n.offer("a1", Request{Change: new(wallAround(walled))}, nil)
	}
	d.common = n.letIn(random, "guest-1", "ann")
	early := n.disks["a1"].backup()
	if random.IntN(2) == 0 {
		n.restoreAll(names, early, true)
	}
	if random.IntN(2) == 0 {
		early = n.disks["a1"].backup()
	}
	d.own = n.letIn(random, "guest-2", "bob")
	d.backup, d.disks = n.disks["a1"].backup(), map[string]*disk{}
	for _, name := range names {
		d.disks[name] = n.disks[name]
	}
	n.restoreAll(names, early, random.IntN(2) == 0)
	d.givenUp = n.letIn(random, "guest-3", "cy")
	n.stop(names...)
	for _, name := range names {
		n.with(func() { n.disks[name], d.disks[name] = d.disks[name], n.disks[name] })
	}
	return d
}

// watch looks at each list for two seconds, from the moment at which it is complete,
// since that is when a node lets people in.
func (n *network) watch(names []string, inForce, void []lettingIn) {
	n.Helper()
	for range 400 {
		for _, name := range names {
			l := n.lists[name]
			for _, i := range slices.Concat(inForce, void) {
				if want := slices.Contains(inForce, i); l.Complete() && i.isInForce(l) != want {
					n.Fatalf("at %s, %s gets in: %v", name, i.name, !want)
				}
			}
		}
		time.Sleep(5 * time.Millisecond)
	}
	n.wantComplete(true, names...)
}

func (n *network) startInAnyOrder(random *rand.Rand, names []string) {
	for _, i := range random.Perm(len(names)) {
		n.start(names[i])
		time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
	}
}

func eachDrill(t *testing.T, seeds uint64, scenario func(n *network, random *rand.Rand, names []string, d drill)) {
	for seed := range seeds {
		names := [][]string{three, six}[seed%2]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, names, func(n *network) {
				random := rand.New(rand.NewPCG(seed, 0))
				n.far = map[string]time.Duration{}
				for _, name := range names {
					n.far[name] = time.Duration(random.IntN(80_000)) * time.Microsecond
				}
				scenario(n, random, names, n.holdDrill(random, names))
			})
		})
	}
}

// The law: whenever one site's disks come from a restore that was given up,
// every node lets in just those whom the cluster did.
func TestOneSitesDisksFromADrillChangeNobodysAccess(t *testing.T) {
	eachDrill(t, 48, func(n *network, random *rand.Rand, names []string, d drill) {
		strays := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name[0] != 'c' })
		strays = strays[random.IntN(len(strays)):]
		others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(strays, name) })
		toStart, isRestored := names, false
		switch random.IntN(3) {
		case 0: // The cluster is at work.
			n.start(names...)
			n.wantComplete(true, names...)
			n.stop(strays...)
			toStart = strays
		case 1: // They start together with another restore.
			for _, name := range others {
				n.putBack(name, d.backup)
			}
			isRestored = true
		}
		for _, name := range strays {
			n.with(func() { n.disks[name] = d.disks[name] })
		}
		for range 2 {
			n.startInAnyOrder(random, toStart)
			n.watch(names, slices.Concat(d.common, d.own), d.givenUp)
			n.wantClosed(isRestored, names)
			n.stop(names...)
			toStart = names
		}
	})
}

func TestASiteThatStillRunsOnADrillsDisksGivesWayToTheOtherTwo(t *testing.T) {
	eachDrill(t, 16, func(n *network, random *rand.Rand, names []string, d drill) {
		swap := func(names []string) {
			for _, name := range names {
				n.with(func() { n.disks[name], d.disks[name] = d.disks[name], n.disks[name] })
			}
		}
		swap(names)
		n.start(names...)
		n.wantComplete(true, names...)
		returning := names[:len(names)/3*2]
		n.stop(returning...)
		swap(returning)
		n.startInAnyOrder(random, returning)
		n.watch(returning, slices.Concat(d.common, d.own), d.givenUp)
		n.watch(names, slices.Concat(d.common, d.own), d.givenUp)
		n.wantClosed(false, names)
	})
}

func TestABlankNodeBesideARetiredSiteGetsTheListOfARestoredCluster(t *testing.T) {
	eachDrill(t, 8, func(n *network, random *rand.Rand, names []string, d drill) {
		n.start(names...)
		n.restoreAll(names, d.backup, true)
		pair := names[:len(names)/3*2]
		n.stop(names[len(pair)-1:]...)
		n.with(func() { n.pair = mesh.SiteSetOf(0, 1) })
		n.putBack(pair[len(pair)-1], nil)
		n.start(pair[len(pair)-1])
		n.watch(pair, slices.Concat(d.common, d.own), d.givenUp)
		n.wantClosed(false, pair)
	})
}

// One site is on the cluster's disks, one on the drill's, and one is blank.
func TestIfNothingShowsWhichRestoreGoesOnTheClusterClosesAndKeepsWhatBothHad(t *testing.T) {
	eachDrill(t, 24, func(n *network, random *rand.Rand, names []string, d drill) {
		for _, name := range names {
			if name[0] == 'b' {
				n.putBack(name, nil)
			} else if name[0] == 'c' {
				n.with(func() { n.disks[name] = d.disks[name] })
			}
		}
		n.startInAnyOrder(random, names)
		n.watch(names, d.common, slices.Concat(d.own, d.givenUp))
		n.wantClosed(true, names)
		n.offer("a1", Request{ConfirmsRestores: n.lists["a1"].UnconfirmedRestores()}, nil)
		n.wantClosed(false, names)
		n.watch(names, slices.Concat(d.common, n.letIn(random, "guest-4", "dee")), slices.Concat(d.own, d.givenUp))
	})
}
