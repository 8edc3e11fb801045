package service

import (
	"errors"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Glance asks for a document's newest text, without bringing it into the replica's memory. An answer with no Glimpse means: use a Read,
// After the answer's version, since some of what is applied may be still to be merged. That version binds no other reader.
type Glance struct{ Doc string }

// Glimpse answers a Glance.
type Glimpse struct {
	Weight int // about, of the text

	glance  *document.Glance
	reading Reading
}

// Load may be called once, on any goroutine, and reads the disk.
func (g *Glimpse) Load() (_ *Reading, err error) {
	g.reading.Text, err = g.glance.Load()
	return &g.reading, err
}

var errNoText = problem.New(problem.Behind, "this site has yet to copy that document's text: try again, or at another site")

func (q *Glance) try(s *Service, c *call) *problem.Error {
	g, err := s.state.Docs.Glance(q.Doc)
	if errors.Is(err, document.ErrNoText) {
		return s.refuse(c, errNoText)
	}
	if s.config.Fail(err); g == nil {
		var applied Answer
		if d := s.state.Docs.Get(q.Doc); d != nil {
			applied.Version = s.versionOf(d, d.Version())
		}
		return s.answer(c, applied)
	}
	at := g.Version.Vector
	reading := Reading{At: at, Since: at, OldestBase: at, Timeline: s.state.Timeline(), secret: s.signer.secret}
	return s.answer(c, Answer{Version: s.signer.version(q.Doc, g.Version), Glimpse: &Glimpse{g.Weight, g, reading}})
}

func (q *Glance) documents() []string { return []string{q.Doc} }
