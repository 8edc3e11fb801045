package policy

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file tries every way to put the disks and backups of one cluster's past at its three sites, on real lists.

// -every-order takes a few minutes of a core. Turn it on after a change to lineage.go, adopt.go or restores.go.
var everyOrder = flag.Bool("every-order", false, "start the sites in every order, with one node each and with two")

// A kept is something that an operator can start a site on.
type kept struct {
	name     string
	values   map[string][]byte // nil for a blank disk
	isBackup bool              // and so goes through `disk restore`
	history  string            // "own", one that was given up, or "" if it has only what all have
}

func (k kept) isInUse() bool { return k.values != nil && !k.isBackup }

func (k kept) isLiving() bool { return k.history == "own" || k.name == "stale" }

// A past is what a cluster has left behind.
type past struct {
	kept   []kept
	common []lettingIn
	letIn  map[string][]lettingIn // by history
}

func (p past) named(name string) kept {
	return p.kept[slices.IndexFunc(p.kept, func(k kept) bool { return k.name == name })]
}

// livePast takes a backup, perhaps restores it for good, goes on, and holds two drills. Only the first is reopened.
func livePast(t *testing.T, wasRestored bool) (p past) {
	run(t, three, func(n *network) {
		random := rand.New(rand.NewPCG(1, 0))
		p.letIn = map[string][]lettingIn{}
		keep := func(name, history string, isBackup bool) map[string][]byte {
			p.kept = append(p.kept, kept{name, n.disks["a1"].backup(), isBackup, history})
			return p.kept[len(p.kept)-1].values
		}
		goOn := func(history string) {
			p.letIn[history] = n.letIn(random, "guest-"+history, "walled-"+history)
			n.offer("a1", Request{Change: new(wallAround("barred-" + history))}, nil)
			keep(history, history, false)
		}
		for _, history := range []string{"all", "own", "undone", "drill", "unopened"} {
			n.offer("a1", Request{Change: new(wallAround("walled-" + history))}, nil)
		}
		p.common = n.letIn(random, "guest-all", "walled-all")
		early := keep("early-backup", "", true)
		if wasRestored {
			goOn("undone")
			n.restoreAll(three, early, true)
		}
		stale := keep("stale", "", false)
		goOn("own")
		keep("own-backup", "own", true)
		n.restoreAll(three, stale, true)
		goOn("drill")
		keep("drill-backup", "drill", true)
		n.restoreAll(three, early, false)
		goOn("unopened")
		p.kept = append(p.kept, kept{name: "blank"})
	})
	return p
}

func (n *network) startOn(k kept, names ...string) {
	for _, name := range names {
		if k.isBackup || k.values == nil {
			n.putBack(name, k.values)
		} else {
			n.with(func() { n.disks[name] = &disk{values: maps.Clone(k.values)} })
		}
		n.start(name)
	}
}

// histories is those whose share or lift a list has in force.
func (p past) histories(l *List) (all []string) {
	for _, history := range slices.Sorted(maps.Keys(p.letIn)) {
		if slices.ContainsFunc(p.letIn[history], func(i lettingIn) bool { return i.isInForce(l) }) {
			all = append(all, history)
		}
	}
	return all
}

func isOpen(l *List) bool { return l.Complete() && len(l.UnconfirmedRestores()) == 0 }

// during checks each running list that is complete, again and again.
func (n *network) during(d time.Duration, check func(name string, l *List)) {
	const step = 20 * time.Millisecond
	for range d / step {
		for name, l := range n.lists {
			if l.Complete() {
				check(name, l)
			}
		}
		time.Sleep(step)
	}
}

func (n *network) wantEqual(names []string) {
	for _, name := range names {
		if l := n.lists[name]; !l.Current() || l.Stamp() != n.lists["a1"].Stamp() {
			n.Fatalf("%s is current: %v, and has a1's list: %v", name, l.Current(), l.Stamp() == n.lists["a1"].Stamp())
		}
	}
}

// later stops the nodes, and moves on to a time after the whole past, with links of unequal delays.
func (n *network) later(names []string) {
	n.stop(names...)
	time.Sleep(time.Hour)
	n.far = map[string]time.Duration{}
	for i, name := range names {
		n.far[name] = time.Duration(i*i*11%50) * time.Millisecond
	}
}

func nodesAt(names []string, site int) []string { return names[site*len(names)/3:][:len(names)/3] }

func count(sites [3]kept, is func(kept) bool) int {
	return len(slices.DeleteFunc(sites[:], func(k kept) bool { return !is(k) }))
}

// check holds a complete list to the laws.
func (p past) check(n *network, sites [3]kept, name string, l *List) {
	got, living := p.histories(l), count(sites, kept.isLiving)
	livingInUse := count(sites, func(k kept) bool { return k.isLiving() && k.isInUse() })
	hasOwn := count(sites, func(k kept) bool { return k.history == "own" }) > 0
	for _, k := range sites {
		if k.history != "" && (lettingIn{name: "barred-" + k.history}).isInForce(l) {
			n.Fatalf("at %s, the wall of %s is down", name, k.name)
		}
		isSame := func(other kept) bool { return other.name == k.name }
		isOutvoted := living >= 2 || living == 1 && isOpen(l) && count(sites, isSame) < 2
		if !k.isLiving() && slices.Contains(got, k.history) && isOutvoted {
			n.Fatalf("%s lets in those of %s", name, k.name)
		}
	}
	switch {
	case len(got) > 1 || !p.common[0].isInForce(l) || !p.common[1].isInForce(l):
		n.Fatalf("%s lets in those of %q, or lacks what all had", name, got)
	case living >= 2 && hasOwn && !slices.Contains(got, "own"):
		n.Fatalf("%s has given up the cluster's share and lift", name)
	case livingInUse >= 2 && !isOpen(l):
		n.Fatalf("%s is closed", name)
	}
}

func (p past) try(t *testing.T, names []string, sites [3]kept, isLastLate bool) {
	run(t, names, func(n *network) {
		n.later(names)
		check := func(name string, l *List) { p.check(n, sites, name, l) }
		for site, k := range sites {
			if site == 2 && isLastLate {
				n.during(600*time.Millisecond, check)
			}
			n.startOn(k, nodesAt(names, site)...)
		}
		n.during(3*time.Second, check)
		n.wantEqual(names)
		if ids := n.lists["a1"].UnconfirmedRestores(); len(ids) > 0 {
			before := p.histories(n.lists["a1"])
			n.offer("a1", Request{ConfirmsRestores: ids}, nil)
			time.Sleep(time.Second)
			n.wantEqual(names)
			if l := n.lists["c1"]; !isOpen(l) || !slices.Equal(p.histories(l), before) {
				n.Fatalf("once reopened, it is open: %v, and lets in %q, not %q", isOpen(l), p.histories(l), before)
			}
		}
	})
}

func TestEveryMixOfDisksAndBackupsKeepsTheLaws(t *testing.T) {
	orders := [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}
	const ways = 24 // each order, with the last site late or not, on three nodes or on six
	mixes := 0
	for _, wasRestored := range []bool{false, true} {
		p := livePast(t, wasRestored)
		for i, a := range p.kept[:len(p.kept)-1] { // Three blank disks are a new cluster.
			for j, b := range p.kept[i:] {
				for _, c := range p.kept[i+j:] {
					mixes++
					for way := range ways {
						if !*everyOrder && way != mixes%(ways/2) {
							continue
						}
						mix, order := [3]kept{a, b, c}, orders[way%6]
						sites := [3]kept{mix[order[0]], mix[order[1]], mix[order[2]]}
						t.Run(fmt.Sprint(wasRestored, " ", a.name, " ", b.name, " ", c.name, " ", way), func(t *testing.T) {
							t.Parallel()
							p.try(t, [][]string{three, six}[way/12], sites, way/6%2 == 1)
						})
					}
				}
			}
		}
	}
}

// The shards wait until one of the two has its own disk again, and then go on with the cluster's text.
func TestTwoSitesOnDisksThatWereGivenUpChangeNobodysAccess(t *testing.T) {
	for _, wasRestored := range []bool{false, true} {
		p := livePast(t, wasRestored)
		for _, wrong := range p.kept {
			for way := range 4 {
				if wrong.isLiving() || !wrong.isInUse() {
					continue
				}
				t.Run(fmt.Sprint(wasRestored, " ", wrong.name, " ", way), func(t *testing.T) {
					t.Parallel()
					names := [][]string{three, six}[way/2]
					run(t, names, func(n *network) { p.putBackInTurn(n, names, p.named("own"), wrong, way%2 == 1) })
				})
			}
		}
	}
}

func (p past) putBackInTurn(n *network, names []string, own, wrong kept, restartsAll bool) {
	a, b, c := nodesAt(names, 0), nodesAt(names, 1), nodesAt(names, 2)
	wantOwnAt := func(serving ...string) {
		n.during(3*time.Second, func(name string, l *List) {
			if got := p.histories(l); slices.Contains(serving, name) && (!isOpen(l) || !slices.Equal(got, []string{"own"})) {
				n.Fatalf("%s is open: %v, and lets in those of %q", name, isOpen(l), got)
			}
		})
	}
	n.later(names)
	n.startOn(own, names...)
	n.wantComplete(true, names...)
	n.stop(slices.Concat(a, b)...)
	n.with(func() { n.waiting = mesh.SiteSetOf(0, 1) })
	if restartsAll {
		n.stop(c...)
		n.with(func() { n.waiting = mesh.Everyone })
		n.start(c...)
	}
	n.startOn(wrong, slices.Concat(a, b)...)
	wantOwnAt(c...)
	if n.lists["a1"].Rivals() != mesh.SiteSetOf(2) || n.lists["c1"].Rivals() != mesh.SiteSetOf(0, 1) {
		n.Fatal("nothing would stop an override")
	}
	n.stop(b...)
	n.startOn(own, b...)
	wantOwnAt(slices.Concat(b, c)...)
	n.with(func() { n.waiting = 0 })
	wantOwnAt(names...)
	n.wantEqual(names)
}

// If each node made a restore of its own for a merge, those would be in dispute in turn, at times for ever.
func TestThreeSitesFromThreeHistoriesMergeInFewSteps(t *testing.T) {
	p := livePast(t, true)
	run(t, six, func(n *network) {
		n.later(six)
		for site, name := range []string{"own", "drill", "unopened"} {
			n.startOn(p.named(name), nodesAt(six, site)...)
		}
		time.Sleep(3 * time.Second)
		n.wantEqual(six)
		if ids := n.lists["a1"].UnconfirmedRestores(); len(ids) == 0 || len(ids) > 3 {
			n.Errorf("the restores that wait are %q: want the drill's, and one for each of at most two merges", ids)
		}
	})
}
