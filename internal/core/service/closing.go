package service

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// An edit that Closes a suggestion excludes any verdict on it. So only the decider logs one, only if it has given no verdict,
// and it then decides nothing more about that document until its text has the edit.

// closing is such an edit, on its way from the log to the text.
type closing struct {
	id      string
	version *mesh.Vector // that has it, once it is applied
}

// ErrClosed refuses an edit that Closes a suggestion too late.
var ErrClosed = problem.New(problem.AlreadyDecided, "this suggestion has been decided or closed since that version: list them again")

var errDeciding = problem.New(problem.Behind, "this site is still deciding another suggestion of this document: try again")

// logClosing is logEdit for an edit that Closes a suggestion.
func (s *Service) logClosing(c *call, d *document.Document, edit *Edit, base mesh.Vector) *problem.Error {
	if !s.mayDecide() {
		return s.awaitTerm(c)
	}
	if term := s.state.Decider.Term(); c.atLeast == nil || c.term != term {
		c.atLeast, c.term = new(d.Version()), term // It has all that earlier deciders closed.
	}
	t, err := s.state.Docs.Text(d, *c.atLeast)
	if t == nil {
		return s.awaitText(c, err)
	}
	decided, sure := s.hasVerdict(edit.Doc, edit.Closes)
	isAboutIt := func(r *unloggedDecision) bool { return r.edit.Doc == edit.Doc && r.Subject == edit.Closes }
	switch {
	case !sure || !t.Version().Includes(*c.atLeast) || s.isClosing(d, t) || slices.ContainsFunc(s.term.unlogged, isAboutIt):
		return errDeciding
	case len(review.TextOf(t, t.Version()).Named(edit.Closes)) == 0:
		return s.refuseOnceFresh(c, ErrClosed)
	case decided: // The verdict may yet be cut. If it is not, the suggestion will be gone, or outdated.
		if _, isOutdated, _ := s.lookUp(edit.Doc, review.VerdictID(review.Outdated, edit.Closes)); isOutdated {
			return s.refuseOnceFresh(c, ErrClosed)
		}
		return errDeciding
	}
	why := s.logEdit(c, d, edit, base)
	if c.logged {
		s.term.closings[edit.Doc] = &closing{id: edit.ID}
	}
	return why
}

// isClosing reports whether a document's text lacks a closing that this site has logged.
func (s *Service) isClosing(d *document.Document, t *text.Doc) bool {
	c := s.term.closings[d.Name()]
	if c == nil {
		return false
	}
	if logged, applied, sure := s.lookUp(d.Name(), c.id); c.version == nil && sure && logged == applied {
		c.version = new(d.Version())
	}
	if c.version == nil || !t.Version().Includes(*c.version) {
		return true
	}
	delete(s.term.closings, d.Name())
	return false
}
