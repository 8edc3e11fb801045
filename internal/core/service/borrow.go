package service

import (
	"cmp"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A text's image holds all its usable versions, and can be ten times the size of the newest. So while a replica copies one,
// its node borrows just the words from another site. The replica says which version to borrow, and whether a read may be given it.

// Borrow is for a plain read of a document whose text a snapshot has superseded. Any other gets ErrNoLoan.
// Its answer names the version that is applied here.
type Borrow struct {
	Doc   string
	After string // as for a Read
	// Show, if it is set, is the borrowed version that the read is to give. That is refused if it would be a step back. Otherwise no later plain read gives less.
	Show string
	// WasNewest says that Show has all that was applied at some moment since the read got ErrSuperseded, and so cannot be a step back.
	WasNewest bool
	// Applied is the answer's version, once the request has been granted.
	Applied Reach
}

var (
	ErrSuperseded = problem.New(problem.Behind, "this site is still copying this document: try again, or at another site")
	ErrNoLoan     = problem.New(problem.Behind, "this site must answer from its own copy: try again, or at another site")
)

func (b *Borrow) documents() []string { return []string{b.Doc} }

func (b *Borrow) try(s *Service, c *call) *problem.Error {
	d := s.state.Docs.Get(b.Doc)
	if d == nil {
		return s.refuse(c, ErrNoLoan)
	}
	var after, show mesh.Vector
	had, superseded := s.state.Docs.Superseded(d)
	if !superseded || cmp.Or(s.parseInto(&after, d, b.After), s.parseInto(&show, d, b.Show)) != nil {
		return s.refuse(c, ErrNoLoan)
	}
	if b.Show != "" && (!d.Version().Includes(show) || !b.WasNewest && !show.Includes(had.Join(d.Shown()).Join(d.Borrowed()).Join(after))) {
		return s.refuse(c, ErrNoLoan)
	}
	d.NoteBorrowed(show)
	b.Applied = s.reachOf(b.Doc)
	return s.answer(c, Answer{Version: s.versionOf(d, d.Version())})
}
