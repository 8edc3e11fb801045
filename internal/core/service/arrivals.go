package service

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A request is decided only on a text that has every edit which was acknowledged before it was sent. The votes for the request tell which those can be.

// barrier waits for all that was acknowledged before some entries were logged.
type barrier struct {
	entries mesh.Vector
	ownVote *mesh.Vector // when they had reached this site's logs; nil for its latest
	needed  *mesh.Vector // nil until it is known
}

func (s *Service) hasPassed(b *barrier) bool {
	if b.needed == nil {
		needed, isKnown := s.config.Log.AcknowledgedBefore(b.entries, b.ownVote)
		if !isKnown {
			return false
		}
		b.needed = new(needed)
	}
	return s.state.Applied().Includes(*b.needed)
}

// arrival is an edit with requests, which has been applied in this term.
type arrival struct {
	barrier
	doc     string
	release func(version mesh.Vector)
}

func (s *Service) noteArrival(e *entry.Entry) {
	if s.beginTermIfDue(); s.state.Decider.Site() != s.config.Site {
		return
	}
	a := &arrival{barrier{ownVote: e.OwnVote}, e.Doc, s.pipelineOf(e.Doc, s.state.Docs.Get(e.Doc)).Arrive(e.Edit.Key)}
	a.entries[e.Edit.Site] = s.state.Applied()[e.Edit.Site]
	s.term.arrivals = append(s.term.arrivals, a)
}

// releaseArrivals reports whether anything may be decided. The requests from before the term, or from a snapshot, share one barrier.
func (s *Service) releaseArrivals() bool {
	term := &s.term
	if term.inherited != nil {
		if !s.hasPassed(term.inherited) {
			return false
		}
		term.inherited = nil
		for doc, p := range term.pipelines {
			if d := s.state.Docs.Get(doc); d != nil {
				p.Follow(d.Version())
			}
		}
	}
	term.arrivals = slices.DeleteFunc(term.arrivals, func(a *arrival) bool {
		if !s.hasPassed(&a.barrier) {
			return false
		}
		if d := s.state.Docs.Get(a.doc); d != nil {
			a.release(d.Version())
			s.noteRequests(a.doc)
		}
		return true
	})
	return true
}
