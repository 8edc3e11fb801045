// Package passing searches a model of serving through another site: see "Passing requests on" in docs/protocol.md.
//
// It takes the log as given: edits commit in one order, and each replica applies them at its own pace. So a moment is named
// by the count of edits that were committed by then, and a replica is sure after that moment once it has applied as many.
// Two nodes of one site take reads and edits. Each may send any request to any replica, and answers take any time to come back.
package passing

import (
	"fmt"
	"slices"
)

// Weakening takes one rule out.
type Weakening string

const (
	NoBarrierAbroad    Weakening = "let another site answer with whatever it has"
	NoReadTime         Weakening = "leave it to the host to remember what was passed on"
	ReadTimeWhenAsked  Weakening = "date a read time from the question, and not from the answer"
	HostIsNotTold      Weakening = "keep a read time from the host"
	EditClearsReadTime Weakening = "let an edit, which waits for no barrier, clear a read time"
	ClearAnyReadTime   Weakening = "clear a read time that has risen since the read was sent"
	LocateFirst        Weakening = "let another site say how far it had come before it answered"
)

var Weakenings = []Weakening{NoBarrierAbroad, NoReadTime, ReadTimeWhenAsked, HostIsNotTold, EditClearsReadTime, ClearAnyReadTime, LocateFirst}

const (
	sites   = 2 // The second stands for both others, so it may have applied any of the edits.
	home    = 0
	nodes   = 2
	edits   = 2
	clients = 2 // whose requests may overlap
)

type count = uint8

type stage uint8

const (
	idle stage = iota
	sent
	answered
)

type request struct {
	stage      stage
	isEdit     bool
	node, site uint8
	barrier    count
	due        count // what had been shown when it was sent
	answer     count
	// reach is how far another site says that it had come. For a read at home, it is the asker's.
	reach  count
	cutOff bool // the read goes by reaches, and clears no read time
}

type state struct {
	committed     count
	applied       count // at home
	readTimes     [nodes]count
	hostsReadTime count
	// Each read time has a reach, and is cleared with it.
	reaches    [nodes]count
	hostsReach count
	shown      [nodes]count
	// shownAtSite leaves out what a node has shown while it could not reach the host.
	shownAtSite count
	requests    [clients]request
}

type step struct {
	from state
	who  int
	what string
}

type search struct {
	weakened Weakening
	from     map[state]step
	queue    []state
}

// Check visits every state, and returns how many there are, or the shortest history in which a read goes backwards.
func Check(weakened Weakening) (states int, err error) {
	m := &search{weakened: weakened, from: map[state]step{{}: {}}, queue: []state{{}}}
	for ; len(m.queue) > 0; m.queue = m.queue[1:] {
		s := m.queue[0]
		m.replicate(s)
		for client, r := range s.requests {
			switch {
			case r.stage == idle:
				for node := range uint8(nodes) {
					m.send(s, client, node)
				}
			case r.stage == sent:
				m.serve(s, client)
			case r.answer < r.due:
				return len(m.from), fmt.Errorf("a read has %d edits, though %d had been shown, after %q", r.answer, r.due, m.historyOf(s))
			default:
				m.deliver(s, client)
			}
		}
	}
	return len(m.from), nil
}

func (m *search) reach(from, next state, what string, who int) {
	if _, seen := m.from[next]; !seen {
		m.from[next], m.queue = step{from, who, what}, append(m.queue, next)
	}
}

func (m *search) historyOf(s state) (history []string) {
	for ; s != (state{}); s = m.from[s].from {
		history = slices.Insert(history, 0, fmt.Sprintf(m.from[s].what, m.from[s].who))
	}
	return history
}

func (m *search) replicate(s state) {
	if next := s; s.committed < edits {
		next.committed++
		m.reach(s, next, "edit %d commits elsewhere", int(next.committed))
	}
	if next := s; s.applied < s.committed {
		next.applied++
		m.reach(s, next, "the host applies edit %d", int(next.applied))
	}
	next := s
	next.applied, next.hostsReadTime, next.hostsReach = s.committed, 0, 0
	m.reach(s, next, "a new host at site %d proves that it is fresh", home)
}

func (m *search) send(s state, client int, node uint8) {
	for site := range uint8(sites) {
		next := s
		next.requests[client] = request{stage: sent, isEdit: true, node: node, site: site}
		m.reach(s, next, "client %d edits", client)

		read := request{stage: sent, node: node, site: site, due: max(s.shown[node], s.shownAtSite)}
		if site == home && m.weakened != NoReadTime {
			read.barrier = s.readTimes[node]
		} else if site != home && m.weakened != NoBarrierAbroad {
			read.barrier = s.committed
		}
		next.requests[client] = read
		m.reach(s, next, "client %d reads", client)
		if site == home {
			read.barrier, read.reach, read.cutOff = 0, s.reaches[node], true
			next.requests[client] = read
			m.reach(s, next, "client %d reads, and its site is cut off", client)
		}
	}
}

func (m *search) serve(s state, client int) {
	next := s
	r := &next.requests[client]
	switch {
	case r.isEdit && s.committed == edits:
		*r = request{}
		m.reach(s, next, "client %d is refused", client)
		return
	case r.isEdit:
		next.committed++
		r.answer, r.reach = next.committed, next.committed
	case r.site != home:
		for r.stage, r.answer = answered, r.barrier; r.answer <= s.committed; r.answer++ {
			if r.reach = r.answer; m.weakened == LocateFirst {
				r.reach = r.barrier
			}
			m.reach(s, next, "another site answers client %d", client)
		}
		return
	case r.cutOff && s.applied >= max(r.reach, s.hostsReach):
		r.answer = s.applied
	case r.cutOff || s.applied < max(r.barrier, s.hostsReadTime):
		return
	default:
		r.answer, next.hostsReadTime, next.hostsReach = s.applied, 0, 0
	}
	if r.stage = answered; r.site == home {
		next.applied = r.answer
	}
	m.reach(s, next, "a replica answers client %d", client)
}

func (m *search) deliver(s state, client int) {
	next, r, node := s, s.requests[client], s.requests[client].node
	next.requests[client], next.shown[node] = request{}, max(s.shown[node], r.answer)
	if r.site == home {
		if m.clears(r, s.readTimes[node]) {
			next.readTimes[node], next.reaches[node] = 0, 0
		}
	} else {
		next.readTimes[node], next.reaches[node] = s.committed, max(s.reaches[node], r.reach)
		if m.weakened == ReadTimeWhenAsked && !r.isEdit {
			next.readTimes[node] = max(s.readTimes[node], r.barrier)
		}
		m.reach(s, next, "client %d has its answer, and the host is out of reach", client)
		if m.weakened != HostIsNotTold {
			next.hostsReadTime, next.hostsReach = max(s.hostsReadTime, next.readTimes[node]), max(s.hostsReach, r.reach)
		}
	}
	next.shownAtSite = max(s.shownAtSite, r.answer)
	m.reach(s, next, "client %d has its answer", client)
}

func (m *search) clears(r request, readTime count) bool {
	if r.isEdit {
		return m.weakened == EditClearsReadTime
	}
	return !r.cutOff && (r.barrier == readTime || m.weakened == ClearAnyReadTime)
}
