package view

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestSupplantedDisksGoOnOnlyIfEverySiteIsRestored(t *testing.T) {
	early, late := Ballot{Round: 1}, Ballot{Round: 2}
	// The newest copy knows the other two sites by disks 4 and 5, and their own copies are of disks 1 and 2.
	copyOf := func(disk uint64, view Ballot, disks Disks) State {
		s := State{HardState: HardState{Disk: disk, Whole: true, Restored: true, DiskInstalled: view, Promised: view}, Incarnation: 10 + disk, View: view, Disks: disks}
		for site, disk := range disks {
			s.Registrations[site] = Registration{Incarnation: disk, Disk: disk, Since: view}
		}
		return s
	}
	for name, c := range map[string]struct {
		change func(states *[mesh.Sites]State)
		want   error
	}{
		"all restored":         {func(*[mesh.Sites]State) {}, nil},
		"one copy is lost":     {func(s *[mesh.Sites]State) { s[0] = State{Incarnation: 7} }, nil},
		"two copies are lost":  {func(s *[mesh.Sites]State) { s[0], s[1] = State{Incarnation: 7}, State{Incarnation: 8} }, ErrLostDisks},
		"the newest is in use": {func(s *[mesh.Sites]State) { s[2].Restored = false }, ErrLostDisks},
		"one is an old disk":   {func(s *[mesh.Sites]State) { s[0].Restored = false }, ErrLostDisks},
	} {
		r := &request{members: mesh.Everyone, states: [mesh.Sites]State{copyOf(1, early, Disks{1, 2, 3}), copyOf(2, early, Disks{1, 2, 3}), copyOf(3, late, Disks{4, 5, 3})}}
		c.change(&r.states)
		if _, err := plan(r); err != c.want {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestTwoOldDisksWaitUnlessAViewHasMadeUpForOne(t *testing.T) {
	copied, rejoined := Ballot{Round: 1}, Ballot{Round: 2}
	inView := func(s *State, view Ballot) { s.View, s.DiskInstalled, s.Promised = view, view, view }
	promise := func(s *State) { s.promise(&Proposal{Ballot: rejoined, Registrations: s.Registrations}) }
	for name, c := range map[string]struct {
		change func(states *[mesh.Sites]State)
		want   error
	}{
		"the third has restarted": {func(*[mesh.Sites]State) {}, ErrLostDisks},
		"it is restored too":      {func(s *[mesh.Sites]State) { s[2].Restored, s[2].Old = true, true }, nil},
		"a view change failed":    {func(s *[mesh.Sites]State) { promise(&s[0]) }, ErrLostDisks},
		"only the third installed their view": {func(s *[mesh.Sites]State) {
			promise(&s[0])
			promise(&s[1])
			inView(&s[2], rejoined)
		}, nil},
	} {
		r := &request{members: mesh.Everyone}
		for site := range mesh.Everyone.All() {
			s := &r.states[site]
			s.Whole, s.Restored, s.Old = true, site != 2, site != 2
			inView(s, copied)
		}
		c.change(&r.states)
		if _, err := plan(r); err != c.want {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestThreeRestartedDisksWaitForWhatOneSealShowedToBeCommitted(t *testing.T) {
	last := Ballot{Round: 1}
	for held, want := range map[uint64]error{4: ErrLostDisks, 5: nil} {
		r := &request{members: mesh.Everyone}
		for site := range r.states {
			r.states[site] = State{HardState: HardState{Whole: true, DiskInstalled: last, Promised: last}, View: last, Found: mesh.Vector{3}}
		}
		Seal{CommittedIn: last, Committed: mesh.Vector{5}}.MarkOldCopy(&r.states[0].HardState)
		r.states[1].Found[0] = held
		if _, err := plan(r); err != want {
			t.Errorf("with %d of 5 entries at another site: %v", held, err)
		}
	}
}

// B's stand-in promised a view, and lacked a payload of its start. A and C went on, and A then lost its disk.
func TestAStandInThatWasInAViewIsNoLostDisk(t *testing.T) {
	joined := Ballot{Round: 2}
	for name, test := range map[string]struct {
		change func(standIn, third *State)
		want   error
	}{
		"the third has kept running":       {func(_, _ *State) {}, nil},
		"the view change came to nothing":  {func(_, third *State) { third.Disks[b] = 2 }, ErrLostDisks},
		"the third only entered the view":  {func(_, third *State) { third.Installed.Round--; third.Registrations[c].Since.Round-- }, ErrLostDisks},
		"the third has restarted":          {func(_, third *State) { third.Installed = Ballot{} }, ErrLostDisks},
		"the third had been retired":       {func(standIn, _ *State) { standIn.Voters = Voters{mesh.SiteSetOf(a, b), Ballot{Round: 3}} }, ErrLostDisks},
		"another disk has been registered": {func(_, third *State) { third.Registrations[b].Disk = 2 }, ErrLostDisks},
	} {
		r := &request{proposer: c, members: mesh.Everyone}
		standIn, third := &r.states[b], &r.states[c]
		r.states[a].Disk, standIn.Disk, standIn.StandsIn = 4, 5, true
		*third = State{HardState: HardState{Disk: 3, Whole: true, DiskInstalled: joined, Voters: Voters{mesh.Everyone, joined}}, View: joined, Installed: joined, Disks: Disks{1, 5, 3}}
		for site, disk := range third.Disks {
			third.Registrations[site] = Registration{Disk: disk, Since: joined}
		}
		test.change(standIn, third)
		if _, err := plan(r); err != test.want {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}
