package service

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// While a replica copies a text, its node passes the document's requests to another site: see Barrier.
// A node whose replica has an earlier text also keeps the newest words, in case it is cut off again.

// Superseded is granted if a snapshot has superseded a document's text. Otherwise it gets ErrNotKept.
type Superseded struct {
	Doc string
	// Kept, if it is set, is the version of the words that a plain read is to be given. The request is refused if that would be a step back.
	Kept  string
	After string // as for a Read
	// Barred says that the words must also include all that a Barrier has asked for.
	Barred bool
	// Outdated says that another site has made a change, or a search or a list, for a client of this site. No read may then be given the earlier text.
	Outdated bool
}

var ErrNotKept = problem.New(problem.Behind, "this site must answer from its own copy: try again, or at another site")

func (q *Superseded) documents() []string { return nil }

func (q *Superseded) try(s *Service, c *call) *problem.Error {
	if !s.state.Docs.HasGap(q.Doc) {
		return s.refuse(c, ErrNotKept)
	}
	var after, kept mesh.Vector
	d := s.state.Docs.Get(q.Doc)
	if d == nil || !s.state.Docs.IsSuperseded(d) || cmp.Or(s.parseInto(&after, d, q.After), s.parseInto(&kept, d, q.Kept)) != nil {
		return s.refuse(c, ErrNotKept)
	}
	if q.Kept != "" && (!kept.Includes(after.Join(d.Shown())) || q.Barred && !kept.Includes(d.ShownElsewhere())) {
		return s.refuse(c, ErrNotKept)
	}
	if q.Outdated {
		s.state.Docs.OutdateEarlier(d)
	}
	return s.answer(c, Answer{})
}

// isOvertaken reports whether a call would wait for a copy only because it came before its node knew of the snapshot. Such a call is better sent elsewhere.
// A later call has met a Barrier, or has nowhere else to go.
func (s *Service) isOvertaken(c *call) bool {
	if s.jumpedAt == 0 || c.arrived.Sub(s.jumpedAt) >= s.config.Retry || c.recalled || s.config.Log.Heard() == 0 {
		return false
	}
	return slices.ContainsFunc(c.request.documents(), func(name string) bool {
		d := s.state.Docs.Get(name)
		return d != nil && s.state.Docs.AwaitsCopy(d)
	})
}
