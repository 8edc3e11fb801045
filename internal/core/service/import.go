package service

import (
	"cmp"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Import makes a document and fills it, in one entry: an edit of the empty text, which creates its document when it is applied.
// So a crash or a refusal leaves nothing behind.
//
// Only the decider logs an import, so a site takes that role first. It has then applied every import of an earlier term that
// will ever be committed. Imports all have one ID, by which it knows of its own that are still in flight.
type Import struct {
	Doc    string
	Author text.Author
	Text   string
	Pins   []text.Pin
	Values *text.Values
}

var errExists = problem.New(problem.Exists, "a document of this name exists: choose another name. If an earlier attempt got no answer, that attempt may have made it")

func (im *Import) try(s *Service, c *call) *problem.Error {
	log, resources := s.config.Log, s.config.Resources
	edit := &Edit{Doc: im.Doc, ID: review.ImportID, Author: im.Author, Pins: im.Pins, Values: im.Values, IsPlanned: true}
	if im.Text != "" {
		edit.Patches = []text.Patch{{Insert: im.Text}}
	}
	exists := s.state.Docs.Get(im.Doc) != nil
	switch {
	case s.travelling(c):
		return errTravelling
	case s.state.Docs.Erased(im.Doc):
		return s.refuse(c, errErased)
	case exists && !c.recalled:
		return s.refuse(c, errExists)
	}
	if ready, why := s.prepare(c, edit, mesh.Vector{}); !ready {
		return why
	}
	blank := document.Blank(im.Doc)
	if known, why := s.recognise(c, blank, edit, errExists); known {
		return why
	}
	if why, wait := log.Unwritable(); why != nil {
		return s.awaitWritable(c, why, wait)
	}
	switch {
	case exists:
		return s.refuse(c, errExists)
	case !s.sureFor(c): // Another site may have made it.
		return s.awaitNews(c, errUnsure)
	case c.size.Weight() > resources.MaxWeightBesideTyping():
		return s.refuse(c, errImportTooHeavy)
	}
	creator := text.LoginOf(im.Author.Name)
	switch why := cmp.Or(s.checkPlace(creator), s.checkDisk(c, edit.payer())); {
	case why != nil:
		return s.refuse(c, why)
	case c.large != nil && !c.large.pushed():
		return s.push(c, edit)
	case !s.mayDecide():
		return s.awaitTerm(c)
	}
	s.countPlace(creator)
	return s.logEdit(c, blank, edit, mesh.Vector{})
}

// nominateAgainAfter allows for a nomination that another site's has overtaken.
const nominateAgainAfter = 250 * time.Millisecond

// awaitTerm is the try of a call that only the decider may log. It asks for this site to be appointed.
func (s *Service) awaitTerm(c *call) *problem.Error {
	c.awaitsTerm = true
	nominates := func(e *entry.Entry) bool { return e.Kind == entry.Nominate }
	if s.state.Decider.Site() != s.config.Site && s.now().Since(s.nominatedAt) >= nominateAgainAfter && !s.config.Log.AwaitsOwn(nominates) {
		s.nominatedAt = mesh.At(s.now())
		s.config.Log.Append(&entry.Entry{Kind: entry.Nominate, Members: mesh.SiteSetOf(s.config.Site)})
	}
	return s.awaitNews(c, errNotAppointed)
}

// needsDecider reports whether a request about a suggestion, an import, a version's name or a setting waits for the decider.
func (s *Service) needsDecider() bool {
	return s.state.Decider.Waiting() || slices.ContainsFunc(s.waiting, func(c *call) bool { return c.awaitsTerm })
}

var errNotAppointed = problem.New(problem.Behind, "this site cannot yet be sure that no other is deciding the same thing: try again, or at another site")

var errImportTooHeavy = problem.New(problem.TooLarge, "this document would take too much of a node's memory: split it, or have the operator raise --memory")
