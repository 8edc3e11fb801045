package view

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestAViewKeepsAClocksLeapThroughManyViewChanges(t *testing.T) {
	const hour = 3_600_000
	v := View{Leaps: []Leap{{Ballot{Round: 1}, Ballot{Round: hour}}}}
	for round := uint64(hour); round < hour+2*maxLeaps; round++ {
		v.Leaps = withLeaps(v.Leaps, Leap{Ballot{Round: round}, Ballot{Round: round + 1}})
	}
	if len(v.Leaps) != maxLeaps || !v.leapsOver(Ballot{Round: 2}) {
		t.Errorf("it has %d, and the first is %+v", len(v.Leaps), v.Leaps[0])
	}
	for _, own := range []uint64{1, hour, hour + 2*maxLeaps - 1} {
		if v.leapsOver(Ballot{Round: own}) {
			t.Errorf("it leaps over %d, which is a view of its own history", own)
		}
	}
}

// A and B were the voters under release 0.3. A's disk returns to a later view whose logs are longer, and which has no leaps from that time.
func TestAVotersDiskFromBeforeLeapsEntersNoViewThatKnowsAnotherDisk(t *testing.T) {
	pair := mesh.SiteSetOf(a, b)
	own := View{Ballot: Ballot{Round: 5}, Members: pair, Start: mesh.Vector{1, 1, 1}, Disks: Disks{7, 8, 9}}
	for name, kind := range map[string]struct {
		change func(*HardState, *View)
		enters bool
	}{
		"it may have been forgotten":         {func(*HardState, *View) {}, false},
		"the later view knows this disk":     {func(_ *HardState, later *View) { later.Disks[a] = 7 }, true},
		"the later view follows its own":     {func(_ *HardState, later *View) { later.Base = own.Ballot }, true},
		"a build with leaps made its view":   {func(disk *HardState, _ *View) { disk.Sightings[b].View = own.Ballot }, true},
		"the third site was not yet retired": {func(disk *HardState, _ *View) { disk.Pledge = 0 }, true},
	} {
		disk := HardState{Disk: 7, Whole: true, DiskInstalled: own.Ballot, Promised: own.Ballot, Pledge: pair}
		later := View{Ballot: Ballot{Round: 9}, Base: Ballot{Round: 8}, Members: mesh.Everyone, Start: mesh.Vector{4, 4, 4}, Disks: Disks{6, 8, 9}}
		kind.change(&disk, &later)
		if enters := !founded(t).start(a, disk, own, false).Abandons(&later); enters != kind.enters {
			t.Errorf("%s, and it enters: %v", name, enters)
		}
	}
}
