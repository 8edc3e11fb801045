package service

import (
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Erase removes a document with its companions, or one companion alone. Its Fence names a version of the document's legal hold.
// It is decided as a change of that setting is, so no erasure takes effect after a hold that it had not seen.
type Erase struct {
	Doc string
	Fence
}

var (
	errErased      = problem.New(problem.NoSuchDocument, "this document has been erased, and its name cannot be used again")
	errOnLegalHold = problem.New(problem.LegalHold, "this document is on legal hold: an administrator must lift that before any of it can be erased")
)

// mayMissErasure reports whether this site could still lack an erasure that had been answered when a call arrived.
func (s *Service) mayMissErasure(c *call) bool {
	if c.arrived.Sub(s.config.Log.FreshAt()) <= s.config.ErasureWait {
		return false
	}
	s.probeFor(c)
	return true
}

// refuseMissing is the try of a call whose document is not here.
func (s *Service) refuseMissing(c *call, doc string) *problem.Error {
	if s.state.Docs.Erased(doc) {
		return s.refuse(c, errErased)
	}
	return s.refuseOnceFresh(c, errNoDocument)
}

func (erase *Erase) try(s *Service, c *call) *problem.Error {
	changed := s.refusalOf(erase.Fence, erase.Doc, "erase", errChanged(setting.LegalHold))
	held := s.refusalOf(erase.Fence, erase.Doc, "erase", errOnLegalHold)
	if known, why := s.repeatRefusal(c, erase.Fence, changed, held); known {
		return why
	}
	docs, e := s.state.Docs, &entry.Entry{Kind: entry.Erase, Doc: erase.Doc}
	switch {
	case docs.Erased(erase.Doc):
		return s.eraseAgain(c, e)
	case docs.Get(erase.Doc) == nil:
		return s.refuseOnceFresh(c, errNoDocument)
	case !s.matches(erase.Fence, ownerOf(erase.Doc), setting.LegalHold):
		return erase.refuse(s, c, changed, erase.Key != "" && !erase.Implied)
	case docs.OnLegalHold(erase.Doc):
		return erase.refuse(s, c, held, erase.Key != "")
	}
	if may, why := s.mayLogChange(c, erase.Doc); !may {
		return why
	}
	return s.decideSetting(c, e)
}

func (erase *Erase) refuse(s *Service, c *call, r refusal, forGood bool) *problem.Error {
	if !forGood {
		return s.refuseOnceFresh(c, r.why)
	}
	if may, why := s.mayLogChange(c, erase.Doc); !may {
		return why
	}
	return s.logRefusal(c, r)
}

// eraseAgain logs an entry for a retry too, so that every answer rests on a commit that this site has seen through. Nothing is left to decide.
func (s *Service) eraseAgain(c *call, e *entry.Entry) *problem.Error {
	if why, wait := s.config.Log.Unwritable(); why != nil {
		return s.awaitWritable(c, why, wait)
	}
	s.log(c, e)
	return nil
}

// appliedToErased answers the request behind an entry that came too late to have any effect on its document.
// An edit has been charged all the same, so it is acknowledged, as if it had come just before the erasure.
func (s *Service) appliedToErased(e *entry.Entry) {
	act, _ := review.ParseID(e.Edit.ID)
	switch {
	case e.Kind == entry.Erase:
		s.answer(callOf(e), Answer{})
	case e.Kind == entry.Edit && act != review.Titled:
		s.acknowledge(e, s.signer.version(e.Doc, document.Version{}), false)
	default:
		s.Recall(e)
	}
}
