package view

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A start says how a site's next process differs from its last.
type start func(k *cluster, site mesh.Site)

func rebooted(*cluster, mesh.Site)             {}
func atNewAddress(k *cluster, s mesh.Site)     { k.locations[s].Address++ }
func onNewMachine(k *cluster, s mesh.Site)     { k.locations[s].Machine++ }
func renamed(k *cluster, s mesh.Site)          { k.locations[s].Path++ }
func copied(k *cluster, s mesh.Site)           { k.locations[s].Inode++ }
func asTheLastRelease(k *cluster, s mesh.Site) { k.locations[s] = Location{} }
func fromTheLastRelease(k *cluster, s mesh.Site) {
	k.sites[s].disk.Sightings = [mesh.Sites]Sighting{}
}

func all(starts ...start) start {
	return func(k *cluster, site mesh.Site) {
		for _, start := range starts {
			start(k, site)
		}
	}
}

func TestTwoSitesThatHaveMovedFurtherThanTheThirdWaitForAnOverride(t *testing.T) {
	elsewhere := all(copied, renamed, atNewAddress)
	for name, test := range map[string]struct {
		starts [mesh.Sites]start
		waits  bool
	}{
		"two reboot":                               {[...]start{rebooted, rebooted, nil}, false},
		"two copies are put back":                  {[...]start{copied, copied, nil}, false},
		"two directories are renamed":              {[...]start{renamed, renamed, nil}, false},
		"one moves as all reboot":                  {[...]start{elsewhere, rebooted, rebooted}, false},
		"all get new addresses":                    {[...]start{atNewAddress, atNewAddress, atNewAddress}, false},
		"all volumes get new machines":             {[...]start{onNewMachine, onNewMachine, onNewMachine}, false},
		"all are copied":                           {[...]start{elsewhere, elsewhere, elsewhere}, false},
		"all are upgraded":                         {[...]start{fromTheLastRelease, fromTheLastRelease, fromTheLastRelease}, false},
		"two were downgraded for a while":          {[...]start{fromTheLastRelease, fromTheLastRelease, nil}, false},
		"two copies":                               {[...]start{elsewhere, elsewhere, nil}, true},
		"the third has a new address too":          {[...]start{elsewhere, elsewhere, atNewAddress}, true},
		"the third has a new machine too":          {[...]start{elsewhere, elsewhere, onNewMachine}, true},
		"two images at their old addresses":        {[...]start{onNewMachine, onNewMachine, rebooted}, true},
		"two other directories at those addresses": {[...]start{all(copied, renamed), all(copied, renamed), nil}, true},
		"two copies from the last release":         {[...]start{all(elsewhere, fromTheLastRelease), all(elsewhere, fromTheLastRelease), rebooted}, true},
	} {
		t.Run(name, func(t *testing.T) {
			k := founded(t)
			for site, start := range test.starts {
				if start != nil {
					start(k, mesh.Site(site))
					k.restart(mesh.Site(site))
				}
			}
			if test.waits {
				if k.run(5 * time.Second); k.sites[a].MayWrite() || k.sites[b].MayWrite() {
					t.Fatal("a second cluster has formed")
				}
				k.sites[a].Override(b)
				k.sites[a].HeedOverride()
			}
			k.expectView(5*time.Second, mesh.Everyone)
		})
	}
}

func TestTwoSitesThatWereStartedElsewhereGoOnOnceTheyAreBack(t *testing.T) {
	k := founded(t)
	first := k.locations
	for _, site := range []mesh.Site{a, b} {
		atNewAddress(k, site)
		k.restart(site)
	}
	k.run(time.Second)
	k.locations = first
	k.restart(a)
	k.restart(b)
	k.expectView(5*time.Second, mesh.Everyone)
}

func TestAMovedClusterGoesOnThoughOnlyOneSiteInstalledItsFirstView(t *testing.T) {
	k := founded(t)
	for site := range mesh.Everyone.All() {
		atNewAddress(k, site)
		k.restart(site)
	}
	before := [...]HardState{k.sites[a].disk, k.sites[b].disk}
	k.expectView(5*time.Second, mesh.Everyone)
	for site, disk := range before {
		k.sites[site].disk.Sightings = disk.Sightings
		k.restart(mesh.Site(site))
	}
	k.expectView(5*time.Second, mesh.Everyone)
}

func TestAProposalOfTheLastReleaseMakesNoSecondCluster(t *testing.T) {
	k := founded(t)
	for site, start := range [...]start{atNewAddress, atNewAddress, asTheLastRelease} {
		start(k, mesh.Site(site))
		k.restart(mesh.Site(site))
	}
	k.run(time.Second)
	r := k.sites[c].request(mesh.Everyone)
	r.states[a].Location, r.states[b].Location = Location{}, Location{} // It skips those fields.
	p, err := plan(r)
	if err != nil || k.sites[a].ShouldPromise(c, p) {
		t.Fatalf("it is accepted, or not made: %v", err)
	}
	if p.Override = true; !k.sites[a].ShouldPromise(c, p) {
		t.Error("its override is refused")
	}
}

// The old A and B still work together, out of C's hearing. The new ones are the same in all that a process can read.
func TestUnfixableExactClonesOfTwoMachinesFormASecondCluster(t *testing.T) {
	known.Limit(t, "disks-10", "a second cluster")
	k := founded(t)
	oldA, oldB := k.sites[a], k.sites[b]
	k.restart(a)
	k.restart(b)
	if k.run(5 * time.Second); k.sites[a].MayWrite() && oldA.MayWrite() && oldB.MayWrite() {
		t.Error("a second cluster has formed")
	}
}

// B has kept running and has voted for everything, so no history can have been wound back.
func TestBugATakeoverAsARetiredSiteRebootsBeginsATimeline(t *testing.T) {
	known.Bug(t, "ledger-6", "a timeline has begun")
	k := founded(t)
	k.sites[c].paused = true
	k.run(2 * time.Second)
	k.sites[a].Retire()
	k.run(5 * time.Second)
	before := k.sites[b].Current().Timeline
	k.restart(a)
	k.restart(c)
	r := k.sites[b].request(mesh.Everyone)
	r.states[a], r.states[c] = k.sites[a].Shown(), k.sites[c].Shown()
	p, err := plan(r)
	if err != nil || r.states[b].Voters.Sites.Has(c) {
		t.Fatalf("the case is not staged: %v", err)
	}
	if next := (&Promises{Proposal: p}).next(k.sites[b].Current(), mesh.Vector{}); next.Timeline != before {
		t.Error("a timeline has begun")
	}
}
