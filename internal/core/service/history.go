package service

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// History asks for a document's Past, once its index has all that a Read would show.
type History struct {
	Doc       string
	After     string // a version of any age, which it must include
	Fresh     bool
	Unindexed bool // only a text is wanted, which needs no index
	// OrFromLog means that the log will do, if the index is far behind.
	OrFromLog bool
	// IfReady gives ErrHistoryUnready at once, in the place of a long wait for the history to be copied or replayed.
	IfReady bool
	Checked bool // as for a Read
}

// Past is a document's history. It may be used on any goroutine.
type Past struct {
	*document.Past
	After   mesh.Vector // of History.After
	Indexed mesh.Vector // at least, unless FromLog is set
	FromLog bool
	FreshAt mesh.Instant // when Indexed was last known to hold every acknowledged edit

	secret Secret
}

// NameOf gives the string for a version that the document has been through.
func (p *Past) NameOf(v mesh.Vector) string {
	s := signer{secret: p.secret}
	return s.version(p.Name, p.VersionAt(v))
}

// Holds reports whether the history has an edit with this one's ID and content. After must be the edit's base.
func (p *Past) Holds(edit *Edit) (bool, error) {
	named, err := p.EditsSince(p.After, edit.ID)
	if len(named) == 0 {
		return false, err
	}
	key := (&signer{secret: p.secret}).key(edit, p.After)
	return slices.ContainsFunc(named, func(e *document.Edit) bool { return e.Key == key }), nil
}

// Verdicts gives those on a suggestion that the history holds. It leaves out the acceptance of another content under the same ID.
func (p *Past) Verdicts(v *Verdict) (held []review.Act, err error) {
	for _, verdict := range verdicts {
		named, err := p.EditsSince(mesh.Vector{}, review.VerdictID(verdict, v.ID))
		if err != nil {
			return nil, err
		}
		if verdict == review.Accepted && v.Digest != "" {
			s := &signer{secret: p.secret}
			own := s.keysOfDecision(s.acceptanceOf(&Edit{Doc: v.Doc, ID: v.ID, Author: v.Author, Digest: v.Digest}))
			named = slices.DeleteFunc(named, func(e *document.Edit) bool { return !slices.Contains(own, e.Key) })
		}
		if len(named) > 0 {
			held = append(held, verdict)
		}
	}
	return held, nil
}

var (
	ErrHistoryUnready = problem.New(problem.Behind, "this site does not have this document's history ready: try again, or at another site")
	errCopyingHistory = problem.New(problem.Behind, "this site is still copying this document's history: try again, or at another site")
	errIndexing       = problem.New(problem.Behind, "this site is still indexing this document's history: try again, or at another site")
)

func (h *History) try(s *Service, c *call) *problem.Error {
	d := s.state.Docs.Get(h.Doc)
	if d == nil {
		return s.refuseMissing(c, h.Doc)
	}
	var after mesh.Vector
	switch why := s.parseInto(&after, d, h.After); {
	case why == errForged:
		return s.refuse(c, why)
	case why != nil:
		return s.refuseOnceFresh(c, why)
	case h.Fresh && !s.sureFor(c):
		return s.awaitNews(c, errUnsure)
	case !d.Version().Includes(after):
		return s.awaitNews(c, errBehind)
	case c.atLeast == nil && h.Checked && s.awaitsRaces(c, d):
		return errChecking
	case c.atLeast == nil:
		c.atLeast = new(d.Version())
	}
	if d.Version() == *c.atLeast {
		c.freshAt = s.config.Log.FreshAt()
	}
	past := s.state.Docs.Past(d)
	if d.TextGivenUp() {
		return s.awaitText(c, d.WhyGivenUp())
	} else if past == nil && h.IfReady {
		return s.refuse(c, ErrHistoryUnready)
	} else if past == nil {
		return errCopyingHistory
	}
	fromLog := false
	if !h.Unindexed {
		indexed, err := s.history.Has(d, *c.atLeast)
		fromLog = !indexed && h.OrFromLog && s.history.IsFarFrom(d.Name(), *c.atLeast)
		if err != nil && !fromLog {
			return s.refuse(c, problem.New(problem.Recovering, "this site cannot index this document's history: try another site, and tell the operator. %v", err))
		} else if !indexed && !fromLog && h.IfReady && s.history.NeedsLongReplay(d.Name()) {
			return s.refuse(c, ErrHistoryUnready)
		} else if !indexed && !fromLog {
			return errIndexing
		}
	}
	return s.answer(c, Answer{Past: &Past{Past: past, After: after, Indexed: *c.atLeast, FromLog: fromLog, FreshAt: c.freshAt, secret: s.signer.secret}})
}

// RemakeIndex has the index of a document's history made afresh.
func (s *Service) RemakeIndex(doc string) { s.history.Remake(doc) }
