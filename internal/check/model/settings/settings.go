// Package settings searches a model of how one setting is changed: see "Settings" in docs/protocol.md.
//
// It takes the log as given. Only the decider logs changes, a term begins once its decider has applied all that earlier
// terms will ever commit, and a view change keeps any prefix of what was in flight. Everything else is free: each client
// reads the version and sends copies of its change, which reach any site at any later time, and sites apply at their own pace.
package settings

import (
	"fmt"
	"slices"
)

// Weakening takes one rule out.
type Weakening string

const (
	IgnoreVersion    Weakening = "apply a change whatever version it names"
	AnySiteDecides   Weakening = "let any site log a change"
	DecideAhead      Weakening = "let the decider log a change while another of its own is in flight"
	ForgetIDs        Weakening = "do not look for a change's ID"
	RefuseWhenBehind Weakening = "refuse a change at a site that has not applied all that was committed"
	VersionIsValue   Weakening = "let the value stand for the version"
)

var Weakenings = []Weakening{IgnoreVersion, AnySiteDecides, DecideAhead, ForgetIDs, RefuseWhenBehind, VersionIsValue}

const (
	sites   = 3
	clients = 3
)

// A client's number, from 1, is also its change's ID, and the version that the change gives. The first version is 0.
type client = byte

// valueAt makes the second client put back the first value, as a hold that is lifted does.
func valueAt(version client) byte { return version % 2 }

type state struct {
	committed string // clients, in the order in which their changes were applied
	inFlight  [sites]string
	applied   [sites]int
	decider   int
	named     [clients + 1]client
	sent      [clients + 1]bool
	refused   [clients + 1]bool
}

func (s state) versionAt(site int) client {
	if s.applied[site] == 0 {
		return 0
	}
	return s.committed[s.applied[site]-1]
}

type search struct {
	weakened Weakening
	from     map[state]step
	queue    []state
}

type step struct {
	from state
	what string
}

// Check visits every state, and returns how many there are, or the shortest history that breaks a law.
func Check(weakened Weakening) (states int, err error) {
	m := &search{weakened: weakened, from: map[state]step{{}: {}}, queue: []state{{}}}
	for ; len(m.queue) > 0; m.queue = m.queue[1:] {
		s := m.queue[0]
		if broken := s.brokenLaw(); broken != "" {
			return len(m.from), fmt.Errorf("%s, after %q", broken, m.historyOf(s))
		}
		for site := range sites {
			m.replicate(s, site)
			for c := client(1); c <= clients; c++ {
				m.request(s, site, c)
			}
		}
	}
	return len(m.from), nil
}

func (s state) brokenLaw() string {
	var version client
	for _, c := range []byte(s.committed) {
		switch {
		case s.named[c] != version:
			return fmt.Sprintf("change %d undoes change %d, which it had not seen", c, version)
		case s.refused[c]:
			return fmt.Sprintf("change %d is both applied and refused", c)
		}
		version = c
	}
	return ""
}

func (m *search) reach(from, next state, format string, args ...any) {
	if _, seen := m.from[next]; !seen {
		m.from[next], m.queue = step{from, fmt.Sprintf(format, args...)}, append(m.queue, next)
	}
}

func (m *search) historyOf(s state) (history []string) {
	for ; s != (state{}); s = m.from[s].from {
		history = append(history, m.from[s].what)
	}
	slices.Reverse(history)
	return history
}

// replicate takes each step of the log at one site.
func (m *search) replicate(s state, site int) {
	if next := s; s.applied[site] < len(s.committed) {
		next.applied[site]++
		m.reach(s, next, "site %d applies", site)
	}
	if next := s; s.inFlight[site] != "" {
		next.committed += s.inFlight[site][:1]
		next.inFlight[site] = s.inFlight[site][1:]
		if site == s.decider {
			next.applied[site] = len(next.committed) // An entry is in flight until its own site has applied it.
		}
		m.reach(s, next, "site %d's entry commits", site)
	}
	next := s
	next.inFlight, next.decider, next.applied[site] = [sites]string{}, site, len(s.committed)
	m.reach(s, next, "site %d begins a term, and what was in flight is lost", site)
}

// request has a client read the version at a site, or else has that site handle a copy of its change.
func (m *search) request(s state, site int, c client) {
	next, version := s, s.versionAt(site)
	if !s.sent[c] {
		next.sent[c], next.named[c] = true, version
		m.reach(s, next, "client %d reads version %d", c, version)
		return
	}
	matches := s.named[c] == version || m.weakened == IgnoreVersion || m.weakened == VersionIsValue && valueAt(s.named[c]) == valueAt(version)
	switch {
	case m.weakened != ForgetIDs && slices.Contains([]byte(s.committed[:s.applied[site]]), c): // It gets the first answer.
	case !matches && (s.applied[site] == len(s.committed) || m.weakened == RefuseWhenBehind):
		next.refused[c] = true
		m.reach(s, next, "site %d refuses change %d", site, c)
	case !matches:
	case site != s.decider && m.weakened != AnySiteDecides:
	case s.inFlight[site] != "" && m.weakened != DecideAhead:
	case len(s.inFlight[site]) < clients:
		next.inFlight[site] += string(rune(c))
		m.reach(s, next, "site %d logs change %d", site, c)
	}
}
