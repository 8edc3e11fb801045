// Package requests searches a model of how the decider knows, with no probe, that it has every edit that was acknowledged before a request was sent:
// see "The deciding site" in docs/protocol.md.
//
// It has one edit and one request, each in any site's log, in one view of three. An earlier view's edits are in this one's start, and once a later view is open,
// no new decision of this one is ever committed. Any site may learn of a commit as soon as there are two votes, so it holds whatever rule counts them.
// Reports of votes may be lost or late, and the decider may skip to any site's applied entries, as a snapshot makes it do.
package requests

import "fmt"

// Weakening takes one rule out.
type Weakening string

const (
	DecideAtOnce       Weakening = "decide as soon as the request is applied"
	TakeAnyReport      Weakening = "go by a report that has no vote for the request"
	IgnoreTheirVotes   Weakening = "leave out what the other site has voted for"
	IgnoreTheirCommits Weakening = "leave out what the other site knows to be committed"
	IgnoreOwnVotes     Weakening = "leave out the decider's votes in the third site's log"
	IgnoreOwnCommits   Weakening = "leave out what the decider knows to be committed"
	TrustSnapshots     Weakening = "decide at once a request that came in a snapshot"
	AcknowledgeAlone   Weakening = "acknowledge another site's entry before a second site knows that it is committed"
	DecideOnAnyText    Weakening = "decide before the text has merged what is applied"
)

var Weakenings = []Weakening{
	DecideAtOnce, TakeAnyReport, IgnoreTheirVotes, IgnoreTheirCommits, IgnoreOwnVotes, IgnoreOwnCommits, TrustSnapshots, AcknowledgeAlone, DecideOnAnyText,
}

const (
	sites   = 3
	decider = 0
	// The other two are alike, so the decider goes by the votes of one.
	voter, third = 1, 2
)

// entries is a set of the two.
type entries uint8

const (
	edit entries = 1 << iota
	request
)

func (e entries) has(other entries) bool { return e&other == other }

type tally struct{ voted, committed entries }

type site struct {
	tally
	held, applied entries
}

type state struct {
	writer, asker uint8 // whose logs have the edit and the request
	sites         [sites]site
	heard         tally // by the decider, of the voter. It may be of any age.

	acknowledged, owed bool    // the edit is; and was so when the request was sent
	causes             entries // of the request

	// Of the decider:
	votedBefore entries // when the request reached its log
	hasProof    bool
	needed      entries
	merged      entries
}

func (s state) logOf(site uint8) (e entries) {
	if s.writer == site {
		e |= edit
	}
	if s.asker == site {
		e |= request
	}
	return e
}

type search struct {
	weakened Weakening
	seen     map[state]bool
	queue    []state
}

// Check visits every state, and fails at one in which the decider may answer the request without an edit that it owes that.
func Check(weakened Weakening) (states int, _ error) {
	x := &search{weakened: weakened, seen: map[state]bool{}}
	for i := range uint8(sites * sites) {
		x.add(state{writer: i / sites, asker: i % sites})
	}
	for ; len(x.queue) > 0; x.queue = x.queue[1:] {
		s := x.queue[0]
		if s.owed && x.mayDecide(s) && !s.merged.has(edit) {
			return len(x.seen), fmt.Errorf("the request is decided without the edit in %+v", s)
		}
		x.stepClients(s)
		x.stepDecider(s)
		for i := range uint8(sites) {
			x.stepSite(s, i, edit)
			x.stepSite(s, i, request)
		}
	}
	return len(x.seen), nil
}

func (x *search) add(s state) {
	if !x.seen[s] {
		x.seen[s], x.queue = true, append(x.queue, s)
	}
}

func (x *search) step(s state, isEnabled bool, change func(*state)) {
	if isEnabled {
		change(&s)
		x.add(s)
	}
}

func (x *search) unless(weakened Weakening, e entries) entries {
	if x.weakened == weakened {
		return 0
	}
	return e
}

func (x *search) mayDecide(s state) bool {
	return s.hasProof && s.sites[decider].applied.has(s.needed) && s.merged.has(request|x.unless(DecideOnAnyText, s.needed))
}

// stepClients sends the request only after the edit, since otherwise nothing is owed.
func (x *search) stepClients(s state) {
	x.step(s, true, func(s *state) { s.sites[s.writer].held |= edit })
	for i := range uint8(sites) {
		isConfirmed := (s.sites[(i+1)%sites].committed | s.sites[(i+2)%sites].committed).has(edit) || x.weakened == AcknowledgeAlone
		x.step(s, s.sites[i].applied.has(edit) && (i == s.writer || isConfirmed), func(s *state) { s.acknowledged = true })
	}
	x.step(s, s.acknowledged && !s.owed, func(s *state) {
		s.owed, s.causes = true, edit&(s.sites[s.asker].applied|s.logOf(s.asker))
		s.receive(s.asker, request)
	})
}

func (s *state) receive(i uint8, e entries) {
	if s.sites[i].held |= e; i == decider && e == request {
		s.votedBefore = s.sites[i].voted
	}
}

func (x *search) stepSite(s state, i uint8, e entries) {
	var before, causes entries // in its log, and in any
	if e == request {
		before, causes = s.logOf(s.asker)&edit, s.causes
	}
	own, a, b, c := s.sites[i], s.sites[0], s.sites[1], s.sites[2]
	byTwo := a.voted&b.voted | a.voted&c.voted | b.voted&c.voted
	x.step(s, (a.held|b.held|c.held).has(e) && !own.held.has(e) && own.held.has(before), func(s *state) { s.receive(i, e) })
	x.step(s, own.held.has(e), func(s *state) { s.sites[i].voted |= before | e })
	x.step(s, own.held.has(e) && byTwo.has(e), func(s *state) { s.sites[i].committed |= before | e })
	isDurable := own.voted.has(e & s.logOf(i))
	x.step(s, own.committed.has(e) && own.applied.has(causes) && isDurable, func(s *state) { s.sites[i].applied |= e })
}

func (x *search) stepDecider(s state) {
	own := s.sites[decider]
	x.step(s, true, func(s *state) { s.merged = own.applied })
	x.step(s, !s.hasProof, func(s *state) { s.heard = s.sites[voter].tally })
	for _, other := range s.sites[voter:] {
		x.step(s, other.applied.has(own.applied), func(s *state) { x.installSnapshot(s, other.applied) })
	}
	x.step(s, !s.hasProof && own.applied.has(request) && s.heard.voted.has(x.unless(TakeAnyReport, request)), func(s *state) {
		needed := x.unless(IgnoreTheirVotes, s.heard.voted) | x.unless(IgnoreTheirCommits, s.heard.committed) |
			x.unless(IgnoreOwnVotes, s.votedBefore&s.logOf(third)) | x.unless(IgnoreOwnCommits, own.committed)
		s.hasProof, s.needed, s.heard = true, x.unless(DecideAtOnce, needed), tally{}
	})
}

func (x *search) installSnapshot(s *state, applied entries) {
	own := &s.sites[decider]
	if applied.has(request) && !own.applied.has(request) {
		s.votedBefore, s.hasProof = own.voted, x.weakened == TrustSnapshots
	}
	own.held, own.committed, own.applied = own.held|applied, own.committed|applied, applied
}
