// Package timelines is a model of rule 13: which old disks may enter a view, once history has been wound back.
//
// The protocol's model gives every entry an identity. The replicas have only places in logs, which a new timeline uses again.
// This one has a single log, leaves out how views are agreed, and keeps a copy of the disk after every step. Any copy may be restored, or come back.
package timelines

import (
	"fmt"
	"slices"
)

// Weakening takes one part of the rule away. The empty one leaves it whole.
type Weakening string

const (
	OnlyCounts   Weakening = "compare only the numbers of entries"
	OnlyLastFork Weakening = "remember only the last fork"
	AnyView      Weakening = "trust a view that the fork does not descend from"
	AnyBase      Weakening = "trust the start of a view whose base the fork does not descend from"
	NoOwnForks   Weakening = "ignore the forks of the disk's own history"
)

// Weakenings lists them all.
var Weakenings = []Weakening{OnlyCounts, OnlyLastFork, AnyView, AnyBase, NoOwnForks}

// fork is where a history left a timeline. Ballots and timelines are named by the step that made them.
type fork struct{ from, base, kept int }

type disk struct {
	ballot, base, start, timeline int
	forks                         []fork
	log                           []int // each entry is named by the step that made it
	committed                     int

	ancestors []int // for the checks: the views that this one descends from, and itself
	before    *disk // the base, while this view has not opened and may still be bypassed
}

// Check tries every history of so many steps, and counts them.
func Check(steps int, weakened Weakening) (histories int, err error) {
	s := search{weakened: weakened}
	err = s.explore([]disk{{ancestors: []int{0}}}, steps)
	return s.histories, err
}

type search struct {
	weakened  Weakening
	histories int
}

func (s *search) explore(copies []disk, steps int) error {
	s.histories++
	live := &copies[len(copies)-1]
	for i := range copies {
		if err := s.check(&copies[i], live); err != nil {
			return err
		}
	}
	if steps == 0 {
		return nil
	}
	for _, next := range successors(copies) {
		if err := s.explore(append(slices.Clip(copies), next), steps-1); err != nil {
			return err
		}
	}
	return nil
}

// successors lets the live disk log an entry, commit its log or change view, or has any copy restored.
func successors(copies []disk) (next []disk) {
	step, live := len(copies), copies[len(copies)-1]
	if live.before == nil {
		written := live
		written.log = append(slices.Clip(live.log), step)
		next = append(next, written)
	}
	if live.committed < len(live.log) {
		committed := live
		committed.committed, committed.before = len(live.log), nil
		next = append(next, committed)
	}
	for base := &live; base != nil; base = base.before {
		for start := max(base.committed, base.start); start <= len(base.log); start++ {
			next = append(next, base.changeView(step, start))
		}
	}
	for _, old := range copies {
		restored := old.changeView(step, len(old.log))
		restored.timeline, restored.before = step, &disk{ballot: -1, committed: 1} // It cannot be bypassed.
		restored.forks = append(slices.Clip(old.forks), fork{old.timeline, old.ballot, restored.start})
		next = append(next, restored)
	}
	return next
}

// changeView cuts the log, and continues it with a begin entry.
func (d disk) changeView(ballot, start int) disk {
	next := d
	next.ballot, next.base, next.start, next.before = ballot, d.ballot, start, &d
	next.log = append(slices.Clip(d.log[:start]), ballot)
	next.ancestors = append(slices.Clip(d.ancestors), ballot)
	return next
}

func (s *search) check(old, live *disk) error {
	if old.ballot == live.ballot {
		return nil
	}
	agrees := old.committed <= live.start && slices.Equal(old.log[:old.committed], live.log[:old.committed])
	switch enters := old.committed <= s.shared(old, live); {
	case enters && !agrees:
		return fmt.Errorf("a disk that has committed %v enters a view that starts with %v", old.log[:old.committed], live.log[:live.start])
	case !enters && agrees && slices.Contains(live.ancestors, old.ballot):
		return fmt.Errorf("a disk of view %d is kept out of view %d, which descends from it and has lost nothing", old.ballot, live.ballot)
	}
	return nil
}

// shared is the rule: how many committed entries an old disk may keep as it enters a later view.
func (s *search) shared(old, later *disk) int {
	if s.weakened == OnlyCounts || old.timeline == later.timeline {
		return later.start
	}
	forks := later.forks
	if s.weakened == OnlyLastFork {
		forks = forks[max(0, len(forks)-1):]
	}
	for _, theirs := range forks {
		if theirs.from == old.timeline && (old.ballot <= theirs.base || s.weakened == AnyView) {
			return theirs.kept
		}
	}
	own := append(slices.Clip(old.forks), fork{old.timeline, old.base, old.start})
	if s.weakened == NoOwnForks {
		own = own[len(own)-1:]
	}
	for _, ours := range slices.Backward(own) {
		i := slices.IndexFunc(forks, func(theirs fork) bool { return theirs.from == ours.from })
		switch {
		case i >= 0 && forks[i].base < ours.base && s.weakened != AnyBase:
			return 0
		case i >= 0:
			return min(ours.kept, forks[i].kept)
		}
	}
	return later.start
}
