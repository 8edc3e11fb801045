package view

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// after is the view that follows v, from logs of the given length.
func after(v View, round, start uint64) View {
	v.Base, v.Ballot, v.Start = v.Ballot, Ballot{Round: round}, mesh.Vector{start, start, start}
	return v
}

// restored is after, on a new timeline.
func restored(v View, round, start uint64) View {
	next := after(v, round, start)
	next.forkFrom(&v, Timeline(round), false)
	return next
}

func TestADiskSharesOnlyWhatCameBeforeTheFork(t *testing.T) {
	monday := restored(View{}, 1, 0)
	tuesday := after(monday, 2, 8)
	now := after(restored(restored(monday, 10, 10), 11, 50), 12, 90)
	for name, c := range map[string]struct {
		disk   View
		shared uint64
	}{
		"the same timeline":          {restored(restored(monday, 10, 10), 11, 50), 90},
		"the timeline before":        {restored(monday, 10, 10), 50},
		"the view that was restored": {monday, 10},
		"a view that was given up":   {tuesday, 8},
		"two views that were":        {after(tuesday, 3, 9), 0},
		"another restore, of less":   {restored(monday, 5, 7), 7},
		"another restore, of more":   {restored(monday, 5, 20), 10},
		"older than the oldest fork": {View{Ballot: Ballot{Round: 1}, Timeline: 77}, 10},
	} {
		if got := c.disk.sharedWith(&now); got != (mesh.Vector{c.shared, c.shared, c.shared}) {
			t.Errorf("%s: it shares %v, and not %d of each log", name, got, c.shared)
		}
	}
}

func TestAViewRemembersOnlyItsLatestForks(t *testing.T) {
	var v View
	for round := range uint64(2 * maxForks) {
		v = restored(v, round+1, round)
	}
	if len(v.Forks) != maxForks || v.Forks[maxForks-1].From != v.Timeline-1 {
		t.Errorf("it has %d, and the last is %+v", len(v.Forks), v.Forks[len(v.Forks)-1])
	}
}

func TestARestartedDiskKeepsTheEndOfItsLogsFromARestoreThatItTookNoPartIn(t *testing.T) {
	s := founded(t).restart(c)
	s.held = mesh.Vector{5, 5, 6}
	own := *s.Current()
	round := own.Ballot.Round
	if next := restored(own, round+1, 5); !s.Abandons(&next) {
		t.Error("it would cut an entry that may have been acknowledged")
	}
	if next := restored(after(own, round+1, 5), round+2, 5); s.Abandons(&next) {
		t.Error("it clings to an entry that its own timeline had cut")
	}
}

func TestOnlyBothSitesThatPromisedAViewCanShowThatItNeverOpened(t *testing.T) {
	for name, spoil := range map[string]func(ofB *State, next *View){
		"":                          func(*State, *View) {},
		"was registered anew":       func(s *State, next *View) { s.Registrations[b].Since = next.Ballot },
		"only follows the other":    func(s *State, _ *View) { s.DiskInstalled = Ballot{} },
		"is on a third timeline":    func(s *State, _ *View) { s.Timeline++ },
		"has entered no later view": func(s *State, _ *View) { s.View, s.DiskInstalled = Ballot{}, Ballot{} },
		"began with fewer entries":  func(_ *State, next *View) { next.Forks[0].Kept[c]-- },
	} {
		s := founded(t).restart(c)
		base := *s.Current()
		own, next := restored(base, base.Ballot.Round+1, 5), restored(base, base.Ballot.Round+2, 5)
		s.Enter(own)
		s.state.DiskInstalled, s.held = own.Ballot, mesh.Vector{6, 6, 6}
		for _, site := range []mesh.Site{a, b} {
			theirs := &s.others[site].state
			*theirs = State{View: next.Ballot, Timeline: next.Timeline, HardState: HardState{DiskInstalled: next.Ballot}}
			theirs.Registrations[site] = Registration{Incarnation: 1, Since: own.Ballot}
		}
		if spoil(&s.others[b].state, &next); s.Abandons(&next) != (name != "") {
			t.Errorf("if B %q, C keeps out of the later view: %v", name, s.Abandons(&next))
		}
	}
}

func TestADiskThatErasedOnHearsayEntersNoTimelineThatBeganWithoutIt(t *testing.T) {
	k := founded(t)
	later, forked := *k.sites[c].Current(), *k.sites[c].Current()
	forked.forkFrom(&later, later.Timeline+1, false)
	later.Ballot.Round++
	forked.Ballot.Round++
	if k.sites[c].Abandons(&forked) {
		t.Fatal("it has given up nothing, and is refused")
	}
	k.sites[c].NoteHeardErased()
	k.run(time.Second)
	if k.restart(c); !k.sites[c].Abandons(&forked) || k.sites[c].Abandons(&later) {
		t.Error("it would bring its erasure to another timeline, or refuses its own")
	}
	k.restart(a)
	k.expectView(5*time.Second, mesh.Everyone)
}

func TestADiskThatErasedOnHearsayIsKeptOnlyIfItHasWhatTheOtherTimelineLacks(t *testing.T) {
	for held, isKept := range map[uint64]bool{5: false, 6: true} {
		s := founded(t).restart(c)
		s.held = mesh.Vector{5, 5, held}
		s.NoteHeardErased()
		next := restored(*s.Current(), s.Current().Ballot.Round+1, 5)
		if s.HeardOf(&next); !s.Diverged() || s.OnlyErasedAhead() == isKept {
			t.Errorf("with %d entries of its own, it stays out: %v, and is kept: %v", held, s.Diverged(), !s.OnlyErasedAhead())
		}
	}
}

func TestABlankDiskThatHasCopiedAViewGivesUpNoHistory(t *testing.T) {
	for _, isWhole := range []bool{false, true} {
		s := founded(t).restart(c)
		s.held = mesh.Vector{5, 5, 6}
		next := restored(*s.Current(), s.Current().Ballot.Round+1, 5)
		s.HeardOf(&next)
		s.others[a].state = State{View: next.Ballot, HardState: HardState{Whole: true}}
		s.others[b].state = State{View: next.Ballot, HardState: HardState{Whole: isWhole}}
		if s.Abandoned() != isWhole {
			t.Errorf("B's disk is whole: %v, and C stops: %v", isWhole, s.Abandoned())
		}
	}
}
