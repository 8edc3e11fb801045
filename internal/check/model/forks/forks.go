// Package forks is a model of rule 14: what may happen once an override, or a replaced voter, has forked a shard's history.
//
// The protocol's model checks how a view is agreed, and has no room for overrides or timelines. Here a view change is one step,
// and a view of two retires the third site at once. Any site may be silent at any step, so cuts need no state.
package forks

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// Weakening takes one part of the rule away. The empty one leaves it whole.
type Weakening string

const (
	PairIgnoresRecord     Weakening = "form a view on the word of one site from an earlier timeline"
	TakeoverIgnoresRecord Weakening = "take a shard over on that word"
	BallotIgnoresRecord   Weakening = "let a view's ballot stay below the record"
	SoleVoterIsEnough     Weakening = "call an override free on one voter's word, beside a site that has restarted"
	NoTimelineForOneVoter Weakening = "begin no timeline when one of two voters is replaced"
)

// Weakenings lists them all.
var Weakenings = []Weakening{PairIgnoresRecord, TakeoverIgnoresRecord, BallotIgnoresRecord, SoleVoterIsEnough, NoTimelineForOneVoter}

const (
	sites    = 3
	everyone = 1<<sites - 1
	maxEdits = 2
	// era is more than a search has views. An override begins the next one.
	era = 32
)

// set holds sites or edits, by their numbers.
type set uint8

func (s set) has(i int) bool { return s&(1<<i) != 0 }
func (s set) size() int      { return bits.OnesCount8(uint8(s)) }

// latest is the timeline with the highest ballot that a site's nodes know to have begun.
type latest struct{ ballot, timeline uint8 }

func (l latest) supersedes(r *replica) bool { return r.timeline != l.timeline && r.view < l.ballot }

// replica is a site's process with its disk. A view of zero is a blank disk.
type replica struct {
	view, timeline uint8
	voters, log    set
	running        bool // it has installed its view, and not restarted since
	standsIn       bool
	fencesHung     bool // its view registers the machine that replaced the hung one
	record         latest
}

// version names a text, as a client sees it.
type version struct{ timeline, edits uint8 }

type state struct {
	at       [sites]replica
	hung     replica // the first machine of site A, which may wake
	views    uint8
	edits    uint8
	versions [maxEdits]version
	owed     set // the acknowledged edits that no operator has given up

	wipes, takeovers, overrides uint8
	// isExcused says that a disk was lost after a fork, perhaps with the only record of it that is heard. Edits may then be lost.
	isExcused, hasHung bool
}

// step is a state with how it was reached, and the promise that this broke, if any.
type step struct {
	state
	did    string
	broken error
}

// Check tries every run of so many steps, and counts the states.
func Check(steps int, weakened Weakening) (states int, err error) {
	type visit struct {
		from *visit
		step
	}
	founded := replica{view: 1, timeline: 1, voters: everyone, running: true, record: latest{1, 1}}
	level := []*visit{{step: step{state: state{at: [sites]replica{founded, founded, founded}, views: 1}}}}
	seen := map[state]bool{}
	for range steps {
		var next []*visit
		for _, v := range level {
			for _, s := range weakened.successors(v.state) {
				if s.broken != nil {
					story := []string{s.did}
					for ; v.from != nil; v = v.from {
						story = append(story, v.did)
					}
					slices.Reverse(story)
					return len(seen), fmt.Errorf("%w, after %q", s.broken, story)
				}
				if !seen[s.state] {
					seen[s.state], next = true, append(next, &visit{v, s})
				}
			}
		}
		level = next
	}
	return len(seen), nil
}

var groups = map[set]string{0b011: "A and B", 0b101: "A and C", 0b110: "B and C", everyone: "all three"}

func (w Weakening) successors(s state) (next []step) {
	for _, group := range []set{0b011, 0b101, 0b110, everyone} {
		if s.isFenced(group) {
			continue
		}
		if group != everyone && s.edits < maxEdits && s.workTogether(group) {
			next = append(next, s.edit(group))
		}
		if w.mayFormView(&s, group) {
			next = append(next, w.formView(s, group, false))
		} else if group != everyone && s.overrides < 3 && s.newest(group).view != 0 {
			next = append(next, w.formView(s, group, true))
		}
	}
	for site := range sites {
		next = append(next, w.faults(s, site)...)
	}
	return next
}

func (w Weakening) faults(s state, site int) (next []step) {
	add := func(what string, change func(*step, *replica)) {
		after := step{state: s, did: string(rune('A'+site)) + what}
		change(&after, &after.at[site])
		next = append(next, after)
	}
	add(" reboots", func(_ *step, r *replica) { r.running = false })
	if s.wipes < 2 {
		add(" starts on an empty disk", func(s *step, r *replica) {
			*r, s.wipes, s.isExcused = replica{}, s.wipes+1, s.isExcused || s.overrides > 0
		})
	}
	if site == 0 && !s.hasHung && s.at[0].running {
		add(" hangs, and is replaced", func(s *step, r *replica) { s.hung, *r, s.hasHung, s.isExcused = *r, replica{}, true, true })
	}
	if site == 0 && s.hung.running {
		add(" wakes", func(s *step, r *replica) { *r, s.hung = s.hung, replica{} })
	}
	for partner := range sites {
		pair, own := set(1<<site|1<<partner), s.at[site].record
		covers := s.at[partner].running && s.at[partner].voters == pair && (!own.supersedes(&s.at[partner]) || w == TakeoverIgnoresRecord)
		if covers && s.takeovers < 1 { // A second takeover would need the attesters, which have a model of their own.
			add(" fails over to a neighbour", func(s *step, r *replica) {
				*r, s.takeovers = replica{standsIn: true, record: own}, s.takeovers+1
				if !w.mayFormView(&s.state, pair) && !s.isExcused {
					s.broken = errors.New("stuck: a takeover can never finish")
				}
			})
		}
	}
	return next
}

// each lists the replicas of a group.
func (s *state) each(group set) (members []*replica) {
	for site := range sites {
		if group.has(site) {
			members = append(members, &s.at[site])
		}
	}
	return members
}

func (s *state) count(group set, passes func(*replica) bool) (n int) {
	for _, r := range s.each(group) {
		if passes(r) {
			n++
		}
	}
	return n
}

func isRunning(r *replica) bool { return r.running }
func isWhole(r *replica) bool   { return r.view != 0 }

func (s *state) newest(group set) replica {
	return *slices.MaxFunc(s.each(group), func(a, b *replica) int { return int(a.view) - int(b.view) })
}

func (s *state) record(group set) latest {
	return slices.MaxFunc(s.each(group), func(a, b *replica) int { return int(a.record.ballot) - int(b.record.ballot) }).record
}

// isFenced is rule 4, for the machine that has woken. It must restart before it joins that group.
func (s *state) isFenced(group set) bool {
	woken := s.at[0]
	isFirst := group.has(0) && s.hasHung && woken.running && !woken.fencesHung
	return isFirst && s.count(group, func(r *replica) bool { return r.fencesHung && r.view > woken.view }) > 0
}

func (s *state) workTogether(pair set) bool {
	newest := s.newest(pair)
	return newest.voters&pair == pair && s.count(pair, func(r *replica) bool { return r.running && r.view == newest.view }) == 2
}

func (s state) edit(pair set) step {
	after, edit := step{state: s, did: groups[pair] + " acknowledge an edit"}, set(1)<<s.edits
	var text set
	for _, r := range after.each(pair) {
		text |= r.log | edit
	}
	for _, r := range after.each(pair) {
		r.log = text
	}
	name := version{after.newest(pair).timeline, uint8(text.size())}
	if slices.Contains(s.versions[:], name) {
		after.broken = errors.New("reused: one version means two texts")
	}
	after.versions[s.edits], after.edits, after.owed = name, s.edits+1, s.owed|edit
	return after
}

// mayFormView is rules 5, 10 and 14.
func (w Weakening) mayFormView(s *state, group set) bool {
	newest := s.newest(group)
	if group == everyone {
		return s.count(group, isWhole) >= 2
	}
	if s.workTogether(group) {
		return true
	}
	isSuperseded := s.record(group).supersedes(&newest) && w != PairIgnoresRecord
	return newest.voters == group && s.count(group, func(r *replica) bool { return r.running && r.view == newest.view }) == 1 && !isSuperseded
}

// isCalledFree is what an operator is told before an override.
func (w Weakening) isCalledFree(s *state, pair set) bool {
	newest := s.newest(pair)
	return newest.running && newest.voters != everyone && w == SoleVoterIsEnough || s.count(pair, isRunning) == 2
}

func (w Weakening) formView(s state, group set, isOverride bool) step {
	after := step{state: s, did: groups[group] + " form a view"}
	view, record := s.newest(group), s.record(group)
	for _, r := range s.each(group) {
		if r.view == view.view {
			view.log |= r.log
		}
	}
	above := view.view
	if w != BallotIgnoresRecord {
		above = max(above, record.ballot)
	}
	after.views++
	view.view = above - above%era + after.views
	replacesVoter := view.voters != everyone && s.count(group&view.voters, func(r *replica) bool { return !isWhole(r) && !r.standsIn }) > 0
	if isOverride {
		after.did, after.overrides, view.view = groups[group]+" are told to override", s.overrides+1, view.view+era
	}
	if isOverride || group.size()-s.count(group, isRunning) >= 2 || replacesVoter && w != NoTimelineForOneVoter {
		view.timeline = view.view
	}
	view.voters, view.running, view.standsIn, view.record = group, true, false, record
	if group.has(0) {
		view.fencesHung = s.hung.running
	}
	if view.timeline != record.timeline && view.view > record.ballot {
		view.record = latest{view.view, view.timeline}
	}
	for _, r := range after.each(group) {
		*r = view
	}

	switch loses := s.owed&^view.log != 0; {
	case loses && isOverride && w.isCalledFree(&s, group) && !s.isExcusedBeside(group):
		after.broken = errors.New("dear: an override that is called free loses an edit")
	case loses && !isOverride && !s.isExcused:
		after.broken = errors.New("lost: a view lacks an acknowledged edit")
	case view.record.supersedes(&view):
		after.broken = errors.New("stuck: the view that goes on counts as superseded")
	}
	after.owed &= view.log
	return after
}

// isExcusedBeside lets no lost disk excuse a wrong cost while it is blank, since that can be seen.
// Once it has been refilled from the site that was left out, nothing that is heard shows the fork.
func (s *state) isExcusedBeside(pair set) bool {
	return s.hasHung || s.isExcused && s.count(pair, isWhole) == 2
}
