package service

import (
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Seen asks for somebody's place in a document, which is the answer's Version, or "" if they have none.
// With a Version, it first moves that place on to include it. A version of any age will do, since no text is needed.
type Seen struct{ Doc, Name, Version string }

func (q *Seen) try(s *Service, c *call) *problem.Error {
	if why := s.config.Format.On().Require(wire.Visits); why != nil {
		return s.refuse(c, why)
	}
	d := s.state.Docs.Get(q.Doc)
	if d == nil {
		return s.refuseMissing(c, q.Doc)
	}
	if q.Version == "" {
		return s.answerSeen(c, d, q.Name)
	}
	e := &entry.Entry{Kind: entry.Seen, Doc: d.Name()}
	switch s.parseInto(&e.Edit.Base, d, q.Version) {
	case errForged:
		return s.refuse(c, errForged)
	case errGivenUp:
		return s.refuseOnceFresh(c, errGivenUp)
	}
	if place, found := d.SeenBy(q.Name); found && place.Includes(e.Edit.Base) && !s.mayMissErasure(c) {
		return s.answerSeen(c, d, q.Name)
	}
	if why, wait := s.config.Log.Unwritable(); why != nil {
		return s.awaitWritable(c, why, wait)
	}
	if !d.Version().Includes(e.Edit.Base) {
		return s.awaitNews(c, errBehind)
	}
	if why := s.checkDisk(c, q.Name); why != nil {
		return s.refuse(c, why)
	}
	e.Edit.Author.Name = q.Name
	s.log(c, e)
	return nil
}

func (s *Service) answerSeen(c *call, d *document.Document, name string) *problem.Error {
	var a Answer
	if place, found := d.SeenBy(name); found {
		a.Version = s.versionOf(d, place)
	}
	return s.answer(c, a)
}

func (q *Seen) documents() []string { return []string{q.Doc} }
