package service

import (
	"fmt"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A conversion is a Service's own request, which logs the edit that converts a document's structure of format 11: see package format11.
//
// No site logs a new edit of such a document until it has merged a conversion, so every version that has a new edit has one too.
// Sites that convert one version at once log copies of one edit, and need not agree first on which of them does so.
// One that is interrupted leaves nothing behind, and the next edit begins it again.
type conversion struct {
	edit Edit
	base mesh.Vector
}

var errConverting = problem.New(problem.Behind, "this document's formatting is being brought up to this release, which happens once: send the same request again")

// awaitConversion reports whether a document must be converted before it is edited. If so, that is under way.
func (s *Service) awaitConversion(d *document.Document, t *text.Doc) bool {
	if !stored.Live(t, t.Version()).IsOfFormat11() {
		return false
	}
	if !s.converting[d.Name()] && s.config.Log.Writable() {
		s.converting[d.Name()] = true
		s.waiting = append(s.waiting, &call{request: &conversion{edit: Edit{Doc: d.Name()}}, arrived: s.now()})
		s.Wake()
	}
	return true
}

func (x *conversion) try(s *Service, c *call) *problem.Error {
	if s.travelling(c) && !c.large.pushed() {
		c.arrived = s.now() // However long its jobs take, it outlasts the edits that wait for it.
	}
	if s.travelling(c) {
		return errTravelling
	}
	d := s.state.Docs.Get(x.edit.Doc)
	if d == nil {
		return s.answer(c, Answer{})
	}
	t, err := s.state.Docs.Text(d, d.Version())
	if t == nil {
		return s.awaitText(c, err)
	}
	if !stored.Live(t, t.Version()).IsOfFormat11() {
		return s.answer(c, Answer{})
	}
	if why, wait := s.config.Log.Unwritable(); why != nil {
		return s.awaitWritable(c, why, wait)
	}
	if !c.planning.begun || x.base != d.Version() {
		if !s.sureFor(c) { // Its base must have every edit of the older formats.
			return s.awaitNews(c, errUnsure)
		}
		return x.begin(s, c, t.Freeze())
	}
	if known, why := s.recognise(c, d, &x.edit, errReused); known {
		return why
	}
	if c.large != nil && !c.large.pushed() {
		return s.push(c, &x.edit)
	}
	s.log(c, s.entryOf(c, d, &x.edit, x.base))
	return nil
}

func (x *conversion) begin(s *Service, c *call, frozen *text.Frozen) *problem.Error {
	x.base = frozen.Version()
	// The ID's writer pays for its time, and is no client.
	x.edit.ID, x.edit.Digest = review.VerdictID(review.Converted, fmt.Sprint(s.state.Timeline(), x.base, ":1")), string(review.Converted)
	c.key, c.large, c.planning = s.signer.key(&x.edit, x.base), nil, planning{begun: true, long: true}
	site, key := s.config.Site, c.key
	s.config.Start(job.Compute, func() job.Result {
		defer frozen.Release()
		body := stored.Conversion(frozen, site, key)
		return job.Result{Then: func() {
			c.planning.ended, c.planning.body = true, body
			s.packPlanned(c, &x.edit, x.base)
			s.Wake()
		}}
	})
	return errTravelling
}

func (x *conversion) end(s *Service) {
	delete(s.converting, x.edit.Doc)
	s.Changed()
}
