package service

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A node whose disk is slow lets the other sites do its work. Nothing here bears on safety:
// any request may be given up at any time, and the decider may appoint any member.

// ErrLeftInLog ends the wait for an edit that has been logged.
var ErrLeftInLog = problem.New(problem.Recovering, "this node's disk is slow, and this may still be applied: send the same request again, to any site")

// TurnAway ends the waits of the edits that are under way, and of their steps, so that they can be sent to another site.
func (s *Service) TurnAway() {
	s.expireAwaited(true)
	for _, c := range slices.Concat(s.logged, s.waiting) {
		switch c.request.(type) {
		case *Edit, *Verdict, *Staleness, *Read, *Barrier:
		default:
			continue
		}
		switch {
		case c.done || c.tag == nil:
		case c.logged || c.recalled:
			s.refuse(c, ErrLeftInLog)
		default:
			s.refuse(c, ErrUnready)
		}
	}
}

// Resign has another member decide, if this site does.
func (s *Service) Resign() {
	s.beginTermIfDue()
	if others := s.state.Members() & s.config.Log.Heard(); others != 0 {
		s.term.nominee = mesh.SiteSetOf(others.First())
	}
}
