package service

import (
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A site that is cut off cannot learn that it has all that was committed by some moment.
// It can still tell that it has all that another site has shown in its place, if that site said how far it had come.

// Reach is how far a replica had come once it had answered, and so the most that its answer can have shown.
type Reach struct {
	Timeline document.Timeline
	Entries  mesh.Vector
	Doc      string
	Version  *mesh.Vector // of that document, if the replica had it
}

// Shown sums up the answers that other sites have given in this one's place. Its instants are when they came, or zero.
type Shown struct {
	Reach
	Latest mesh.Instant
	// Unknown is of the latest answer that Entries does not cover, and OfOthers of the latest that Version does not.
	Unknown, OfOthers mesh.Instant
}

// ShownAt is one answer. Its reach is nil if the site did not say.
func ShownAt(at mesh.Instant, reach *Reach) Shown {
	if reach == nil {
		return Shown{Latest: at, Unknown: at}
	}
	return Shown{Reach: *reach, Latest: at}
}

// And sums up the answers of both. What it cannot keep of the earlier is left to a barrier in time.
func (s Shown) And(later Shown) Shown {
	sum := Shown{later.Reach, max(s.Latest, later.Latest), max(s.Unknown, later.Unknown), max(s.OfOthers, later.OfOthers)}
	if s.Timeline != later.Timeline {
		sum.Unknown = max(sum.Unknown, s.Latest)
		return sum
	}
	sum.Entries = s.Entries.Join(later.Entries)
	if s.Doc == later.Doc && s.Version != nil && later.Version != nil {
		sum.Version = new(s.Version.Join(*later.Version))
	} else {
		sum.OfOthers = max(sum.OfOthers, s.Latest)
	}
	return sum
}

// isCoveredBy reports whether a replica has all that was shown: of the document's text, or else of anything.
func (s *Shown) isCoveredBy(own Reach, sureAfter func(mesh.Instant) bool, onlyText bool) bool {
	switch {
	case sureAfter(s.Latest):
		return true
	case !sureAfter(s.Unknown) || s.Timeline != own.Timeline:
		return false
	case own.Entries.Includes(s.Entries):
		return true
	}
	return onlyText && sureAfter(s.OfOthers) && s.Version != nil && own.Version != nil && own.Version.Includes(*s.Version)
}

func (s *Service) reachOf(doc string) Reach {
	reach := Reach{Timeline: s.state.Timeline(), Entries: s.state.Applied(), Doc: doc}
	if doc == "" {
		return reach
	}
	if d := s.state.Docs.Get(doc); d != nil {
		reach.Version = new(d.Version())
	}
	return reach
}

// Locate asks how far the replica has come.
type Locate struct {
	Docs []string // the empty name stands for the shard as a whole
	// Found has the reach of each, once the request has been granted.
	Found []Reach
}

func (l *Locate) try(s *Service, c *call) *problem.Error {
	if s.state.Docs.Listing() { // Its documents may be ahead of its entries.
		return s.refuse(c, errListing)
	}
	for _, doc := range l.Docs {
		l.Found = append(l.Found, s.reachOf(doc))
	}
	return s.answer(c, Answer{})
}

func (*Locate) documents() []string { return nil }
