// Package takeovers searches a model of failovers at two sites while the third is retired: see "Taking over beside a retired site" in docs/protocol.md.
//
// Each site has two nodes. Any node may claim the shard at any time, hear any other's table, and crash. One site's disks may go back to the start.
// A host that is in no view forms one with the other site's host, and if need be the third site. One of them must have been in the last view, or its edits are lost.
package takeovers

import (
	"fmt"
	"math/bits"
	"slices"
)

// Weakening takes one rule out.
type Weakening string

const (
	NoAttesters      Weakening = "take over on the partner's word alone"
	EitherHalf       Weakening = "let any half of the nodes be enough"
	OwnClaimOnly     Weakening = "count a table that has another host at the partner's site"
	WithoutPartner   Weakening = "leave the partner out of the attesters"
	TrustRestarted   Weakening = "count a node that has not heard all the others since it started"
	TrustAllPartners Weakening = "let a stand-in count all the partner's nodes, though they have restarted"
	SpareOwnDisk     Weakening = "ask no attesters of a host that has restarted on its own disk"
	TrustSealed      Weakening = "count a node that has restarted with a seal, which may lie on a machine that it had left"
	Inherit          Weakening = "let a node that claims the shard inherit from a host that still answers"
)

var Weakenings = []Weakening{NoAttesters, EitherHalf, OwnClaimOnly, WithoutPartner, TrustRestarted, TrustAllPartners, SpareOwnDisk, TrustSealed, Inherit}

// Node n is at site n%2.
const nodes = 4

// Bounds say how often each thing may happen.
type Bounds struct{ Claims, Crashes uint8 }

// table has the generation of each site's claim. Its two nodes alternate.
type table [2]uint8

func (t table) host(site int) int { return site + 2*int(t[site]%2) }

func (t table) merged(other table) table { return table{max(t[0], other[0]), max(t[1], other[1])} }

// attesters is the nodes that have shown one its present table.
type attesters struct{ all, informed uint8 }

type node struct {
	table, saved table
	attesters    attesters
	view         uint8 // the last that was installed on its disk
	works        bool  // its replica has installed that, and still runs
	standsIn     bool  // it has claimed the shard since
	isOld        bool  // its disk has gone back since
	informed     bool  // it has heard every node since it started
}

// hasUnsavedClaim lasts for one sync. A node tells nobody of its claim meanwhile, so no crash undoes one that was heard.
// Otherwise three claims can split a shard: the node hosts on under its old claim, and then takes the forgotten one for the same.
func (own *node) hasUnsavedClaim(n int) bool {
	return own.table.host(n%2) == n && own.table[n%2] != own.saved[n%2]
}

type state struct {
	nodes    [nodes]node
	lastView uint8
	used     Bounds
	wentBack bool
	first    table
}

func (s *state) learn(n int, t table) {
	if own := &s.nodes[n]; own.table != t {
		if own.table, own.attesters = t, (attesters{}); t.host(n%2) != n {
			own.works, own.standsIn = false, false
		}
	}
}

type step struct {
	from      state
	what      string
	who, whom int
}

type search struct {
	Bounds
	weakened Weakening
	from     map[state]step
	queue    []state
}

// Check visits every state within some bounds, and returns how many there are, or the shortest history in which the shard splits.
func Check(bounds Bounds, weakened Weakening) (states int, err error) {
	m := &search{Bounds: bounds, weakened: weakened, from: map[state]step{}}
	for _, first := range []table{{0, 0}, {1, 0}} { // The node that breaks ties is a host, or is not.
		s := state{lastView: 1, first: first}
		for n := range nodes {
			s.nodes[n] = startOf(n, first)
			s.nodes[n].works, s.nodes[n].informed = first.host(n%2) == n, true
		}
		m.reach(s, step{})
	}
	for ; len(m.queue) > 0; m.queue = m.queue[1:] {
		s := m.queue[0]
		for n := range nodes {
			m.gossip(s, n)
			m.crash(s, n)
			m.inherit(s, n)
			if splits := m.takeOver(s, n); splits {
				return len(m.from), fmt.Errorf("%s takes over beside a host that was replaced, after %q", nameOf(n), m.historyOf(s))
			}
		}
	}
	return len(m.from), nil
}

func (m *search) gossip(s state, n int) {
	own := s.nodes[n]
	if next, claimed := s, own.table; s.used.Claims < m.Claims && own.table.host(n%2) != n {
		claimed[n%2]++
		next.used.Claims++
		next.learn(n, claimed)
		next.nodes[n].standsIn = true
		m.reach(next, step{s, "claims the shard of", n, own.table.host(n % 2)})
	}
	informed := s
	for other, theirs := range s.nodes {
		next := s
		next.learn(n, own.table.merged(theirs.table))
		m.reach(next, step{s, "hears", n, other})
		informed.learn(n, informed.nodes[n].table.merged(theirs.table))
	}
	informed.nodes[n].informed = true
	m.reach(informed, step{s, "hears all but", n, n})
}

// inherit makes a stand-in the same incarnation as its neighbour, which stops on hearing of the claim. Nobody asks for attesters then.
func (m *search) inherit(s state, n int) {
	own, giver := s.nodes[n], s.nodes[n^2]
	if m.weakened != Inherit || !own.standsIn || !giver.works || own.table.merged(giver.table).host(n%2) != n {
		return
	}
	next := s
	next.learn(n^2, giver.table.merged(own.table))
	heir := &next.nodes[n]
	heir.view, heir.works, heir.standsIn, heir.isOld = giver.view, true, false, false
	m.reach(next, step{s, "inherits from", n, n ^ 2})
}

func startOf(n int, first table) node {
	own := node{table: first, saved: first}
	if first.host(n%2) == n {
		own.view = 1
	}
	return own
}

func (m *search) crash(s state, n int) {
	own, next := s.nodes[n], s
	if next.used.Crashes++; next.used.Crashes > m.Crashes {
		return
	}
	for _, saved := range []table{own.table, own.saved} {
		if saved == own.table || !own.hasUnsavedClaim(n) {
			next.nodes[n] = node{table: saved, saved: saved, view: own.view, standsIn: own.standsIn}
			m.reach(next, step{s, "restarts as", n, n})
		}
	}
	if s.wentBack {
		return
	}
	next.wentBack = true
	for _, also := range []int{n, n ^ 2} {
		next.nodes[also] = startOf(also, s.first)
		next.nodes[also].isOld, next.nodes[also].informed = true, m.weakened == TrustSealed
		m.reach(next, step{s, "restarts on an old disk with", n, also})
	}
}

func (m *search) takeOver(s state, n int) (splits bool) {
	own, site := s.nodes[n], n%2
	if own.table.host(site) != n || own.works {
		return false
	}
	for other, theirs := range s.nodes {
		if next := s; theirs.table == own.table || m.weakened == OwnClaimOnly && theirs.table[site] == own.table[site] {
			next.nodes[other].saved = theirs.table
			next.nodes[n].attesters.all |= 1 << other
			if theirs.informed || m.weakened == TrustRestarted {
				next.nodes[n].attesters.informed |= 1 << other
			}
			m.reach(next, step{s, "counts", n, other})
		}
	}
	partner := own.table.host(1 - site)
	theirs := s.nodes[partner]
	hasTwoBadDisks := own.standsIn && theirs.isOld // That is for rule 10.
	if theirs.view == 0 || theirs.standsIn || hasTwoBadDisks || theirs.table.host(site) != n || theirs.table.host(1-site) != partner {
		return false
	}
	if !m.isAttested(&own, n, partner) || !theirs.works && !m.isAttested(&theirs, partner, n) {
		return false
	}
	next := s
	next.lastView++
	for _, member := range []*node{&next.nodes[n], &next.nodes[partner]} {
		member.view, member.works, member.standsIn, member.isOld, member.attesters = next.lastView, true, false, false, attesters{}
	}
	m.reach(next, step{s, "forms a view with", n, partner})
	return max(own.view, theirs.view) != s.lastView
}

func (m *search) isAttested(own *node, n, partner int) bool {
	w, partners := own.attesters, uint8(0b101)<<(partner%2)
	if m.weakened == NoAttesters || m.weakened == SpareOwnDisk && own.view != 0 && !own.standsIn {
		return true
	}
	hasBoth := w.all&(1<<n) != 0 && (w.all&(1<<partner) != 0 || m.weakened == WithoutPartner)
	count, breaksTie := bits.OnesCount8(w.informed), w.informed&1 != 0 || m.weakened == EitherHalf
	ofPartners := w.all
	if own.standsIn && w.all != 1<<nodes-1 && m.weakened != TrustAllPartners {
		ofPartners = w.informed
	}
	return hasBoth && (ofPartners&partners == partners || 2*count > nodes || 2*count == nodes && breaksTie)
}

func (m *search) reach(next state, by step) {
	if _, seen := m.from[next]; !seen {
		m.from[next], m.queue = by, append(m.queue, next)
	}
}

func nameOf(n int) string { return fmt.Sprintf("%c%d", 'a'+n%2, 1+n/2) }

func (m *search) historyOf(s state) (history []string) {
	for by := m.from[s]; by.what != ""; by = m.from[by.from] {
		history = slices.Insert(history, 0, nameOf(by.who)+" "+by.what+" "+nameOf(by.whom))
	}
	return history
}
