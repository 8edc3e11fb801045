// Package conflicts is a model of one ID conflict: sites A and B have logged two contents under one ID, in a view of three.
//
// Any two sites, or all three, may then promise a view change, in any order. Whichever completes must keep just one copy,
// and that must be any that a site has shown, or ever will. Restarts, planned moves and continued votes are left to the simulator.
package conflicts

import (
	"fmt"
	"math/bits"
)

// Weakening takes one part of the rule away. The empty one leaves it whole.
type Weakening string

const (
	VoterCommits    Weakening = "let a voter count its vote with that of the entry's own site"
	CountAnyVote    Weakening = "count an absent site's vote after a promise"
	ForgetPromises  Weakening = "count the votes of all that take part in the last view change"
	IgnoreCounts    Weakening = "leave out of a promise what its maker has counted"
	IgnoreLateVotes Weakening = "take no notice of a late vote by the rival's site"
	KeepIfUnsure    Weakening = "keep each copy that an absent site may have voted for"
)

// Weakenings lists them all.
var Weakenings = []Weakening{VoterCommits, CountAnyVote, ForgetPromises, IgnoreCounts, IgnoreLateVotes, KeepIfUnsure}

// set is a set of sites, or of copies. Copy i is in the log of site i.
type set uint8

const (
	sites      = 3
	copies     = 2
	allSites   = set(1<<sites - 1)
	bothCopies = set(1<<copies - 1)
)

func only(i int) set         { return 1 << i }
func (s set) has(i int) bool { return s&only(i) != 0 }

// proposals lists the participants of each view change.
var proposals = [...]set{0b011, 0b101, 0b110, allSites}

type replica struct {
	held, voted set
	counted     bool // its own copy, as committed
	promised    bool
	witnesses   set
}

// promise is what a replica said of itself.
type promise struct {
	made, counted bool
	held, voted   set
}

type state struct {
	replicas [sites]replica
	promises [len(proposals)][sites]promise
	shown    set
}

// Check searches every state, and counts them.
func Check(weakened Weakening) (states int, err error) {
	var start state
	for site := range sites {
		start.replicas[site] = replica{held: only(site) & bothCopies, witnesses: allSites &^ only(site)}
	}
	seen := map[state]bool{start: true}
	for stack := []state{start}; len(stack) > 0; {
		s := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if err := s.check(weakened); err != nil {
			return len(seen), err
		}
		for site := range sites {
			for _, next := range s.steps(site, weakened) {
				if !seen[next] {
					seen[next], stack = true, append(stack, next)
				}
			}
		}
	}
	return len(seen), nil
}

// steps lists what one site can do next. It may hear of any vote that has been cast.
func (s state) steps(site int, weakened Weakening) (steps []state) {
	r := s.replicas[site]
	step := func(change func(*state, *replica)) {
		next := s
		change(&next, &next.replicas[site])
		steps = append(steps, next)
	}
	for i := range copies {
		voters := s.votersFor(i)
		others := voters &^ only(i)
		witnessed := others&r.witnesses != 0 || others != 0 && weakened == CountAnyVote
		switch {
		case !r.held.has(i):
			step(func(_ *state, r *replica) { r.held |= only(i) })
		case !r.voted.has(i) && (!r.promised && r.held != bothCopies || site != i && others&r.witnesses != 0):
			step(func(_ *state, r *replica) { r.voted |= only(i) })
		case site == i && voters.has(i) && witnessed:
			step(func(s *state, r *replica) { r.counted, s.shown = true, s.shown|only(i) })
		}
		if others == allSites&^only(i) || weakened == VoterCommits && bits.OnesCount8(uint8(voters)) >= 2 {
			step(func(s *state, _ *replica) { s.shown |= only(i) })
		}
	}
	for p, participants := range proposals {
		if participants.has(site) && !s.promises[p][site].made && s.promisesMade() < maxPromises {
			step(func(s *state, r *replica) {
				s.promises[p][site] = promise{true, r.counted && weakened != IgnoreCounts, r.held, r.voted}
				if weakened == ForgetPromises {
					r.witnesses = allSites &^ only(site)
				}
				r.promised, r.witnesses = true, r.witnesses&participants
			})
		}
	}
	return steps
}

// maxPromises is enough for one view change of any size to complete, and for another to follow a pair's.
const maxPromises = 4

func (s *state) promisesMade() (n int) {
	for _, promises := range s.promises {
		for _, p := range promises {
			if p.made {
				n++
			}
		}
	}
	return n
}

func (s *state) votersFor(i int) (voters set) {
	for site, r := range s.replicas {
		if r.voted.has(i) {
			voters |= only(site)
		}
	}
	return voters
}

func (s *state) check(weakened Weakening) error {
	for p, participants := range proposals {
		switch kept, complete := s.decide(p, weakened); {
		case complete && s.shown&^kept != 0:
			return fmt.Errorf("a view of %03b keeps %02b, and %02b has been shown: %+v", participants, kept, s.shown, s.replicas)
		case complete && kept == bothCopies:
			return fmt.Errorf("a view of %03b keeps both copies: %+v", participants, s.replicas)
		}
	}
	return nil
}

// decide is the rule: the copies that a view change keeps, if all its participants have promised.
func (s *state) decide(proposal int, weakened Weakening) (kept set, complete bool) {
	var start set
	for site, p := range s.promises[proposal] {
		if proposals[proposal].has(site) && !p.made {
			return 0, false
		}
		start |= p.held
		if p.counted {
			kept |= only(site)
		}
		if !p.made && weakened == KeepIfUnsure && site >= copies {
			kept = bothCopies
		}
		if site >= copies || weakened != IgnoreLateVotes {
			kept |= p.voted &^ only(site)
		}
	}
	if kept == 0 {
		kept = start & -start // The first site's copy stays.
	}
	return kept, true
}
