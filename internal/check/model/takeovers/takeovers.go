// Package takeovers searches a model of failovers at two sites while the third is retired: see "Taking over beside a retired site" in docs/protocol.md.
//
// Each site has two nodes. Any node may claim the shard at any time, hear any other's table, and crash.
// A host that is in no view forms one with the other site's host, if that has kept running. That must have been in the last view, or the shard has split.
package takeovers

import (
	"fmt"
	"math/bits"
	"slices"
)

// Weakening takes one rule out.
type Weakening string

const (
	NoWitnesses    Weakening = "take over on the partner's word alone"
	EitherHalf     Weakening = "let any half of the nodes be enough"
	UnsavedTable   Weakening = "count a table that is not yet on disk"
	OwnClaimOnly   Weakening = "count a table that has another host at the partner's site"
	WithoutPartner Weakening = "leave the partner out of the witnesses"
)

var Weakenings = []Weakening{NoWitnesses, EitherHalf, UnsavedTable, OwnClaimOnly, WithoutPartner}

const (
	nodes   = 4 // Node n is at site n%2.
	crashes = 1
)

// table has the turn of each site's claim. Its two nodes alternate.
type table [2]uint8

func (t table) host(site int) int { return site + 2*int(t[site]%2) }

type node struct {
	table, saved table
	witnesses    uint8 // those that have shown it this table
	view         uint8 // that its replica has installed, or zero
}

// hasUnsavedClaim lasts for one sync. The model assumes that no node crashes just then, having told another of that claim.
// Otherwise three claims can split a shard: the node hosts on under its old claim, and then takes the forgotten one for the same.
func (own *node) hasUnsavedClaim(n int) bool {
	return own.table.host(n%2) == n && own.table[n%2] != own.saved[n%2]
}

type state struct {
	nodes                     [nodes]node
	lastView, claims, crashes uint8
}

func (s *state) learn(n int, t table) {
	if own := &s.nodes[n]; own.table != t {
		if own.table, own.witnesses = t, 0; t.host(n%2) != n {
			own.view = 0
		}
	}
}

type step struct {
	from      state
	what      string
	who, whom int
}

type search struct {
	claims   uint8
	weakened Weakening
	from     map[state]step
	queue    []state
}

// Check visits every state with up to so many claims, and returns how many there are, or the shortest history in which the shard splits.
func Check(claims uint8, weakened Weakening) (states int, err error) {
	m := &search{claims: claims, weakened: weakened, from: map[state]step{}}
	for _, first := range []table{{0, 0}, {1, 0}} { // The node that breaks ties is a host, or is not.
		s := state{lastView: 1}
		for n := range nodes {
			s.nodes[n] = node{table: first, saved: first}
		}
		s.nodes[first.host(0)].view, s.nodes[first.host(1)].view = 1, 1
		m.reach(s, step{})
	}
	for ; len(m.queue) > 0; m.queue = m.queue[1:] {
		s := m.queue[0]
		for n := range nodes {
			m.gossip(s, n)
			if splits := m.takeOver(s, n); splits {
				return len(m.from), fmt.Errorf("%s takes over beside a host that was replaced, after %q", nameOf(n), m.historyOf(s))
			}
		}
	}
	return len(m.from), nil
}

func (m *search) gossip(s state, n int) {
	own := s.nodes[n]
	if next, claimed := s, own.table; s.claims < m.claims && own.table.host(n%2) != n {
		claimed[n%2]++
		next.claims++
		next.learn(n, claimed)
		m.reach(next, step{s, "claims the shard of", n, own.table.host(n % 2)})
	}
	for other, theirs := range s.nodes {
		next := s
		next.learn(n, table{max(own.table[0], theirs.table[0]), max(own.table[1], theirs.table[1])})
		m.reach(next, step{s, "hears", n, other})
	}
	next := s
	next.nodes[n].saved = own.table
	m.reach(next, step{s, "saves the table of", n, n})
	if next := s; s.crashes < crashes && !own.hasUnsavedClaim(n) {
		next.nodes[n] = node{table: own.saved, saved: own.saved}
		next.crashes++
		m.reach(next, step{s, "restarts as", n, n})
	}
}

func (m *search) takeOver(s state, n int) (splits bool) {
	own, site := s.nodes[n], n%2
	if own.table.host(site) != n || own.view != 0 {
		return false
	}
	for other, theirs := range s.nodes {
		shown := theirs.saved
		if m.weakened == UnsavedTable {
			shown = theirs.table
		}
		if next := s; shown == own.table || m.weakened == OwnClaimOnly && shown[site] == own.table[site] {
			next.nodes[n].witnesses |= 1 << other
			m.reach(next, step{s, "counts", n, other})
		}
	}
	partner := own.table.host(1 - site)
	if s.nodes[partner].view == 0 || s.nodes[partner].table.host(site) != n || !m.suffice(own.witnesses, n, partner) {
		return false
	}
	next := s
	next.lastView++
	next.nodes[n].view, next.nodes[partner].view, next.nodes[n].witnesses = next.lastView, next.lastView, 0
	m.reach(next, step{s, "forms a view with", n, partner})
	return s.nodes[partner].view != s.lastView
}

func (m *search) suffice(witnesses uint8, n, partner int) bool {
	count, partners := bits.OnesCount8(witnesses), uint8(0b101)<<(partner%2)
	hasBoth := witnesses&(1<<n) != 0 && (witnesses&(1<<partner) != 0 || m.weakened == WithoutPartner)
	breaksTie := witnesses&1 != 0 || m.weakened == EitherHalf
	return hasBoth && (witnesses&partners == partners || 2*count > nodes || 2*count == nodes && breaksTie) || m.weakened == NoWitnesses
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
