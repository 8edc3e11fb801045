package api

import (
	"cmp"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

var meParameter = parameter{"author", "string", "who me is, without security"}

var errNobody = problem.New(problem.BadRequest, "this cluster has no security, so it cannot tell who you are: give your name as author in the query")

// me is the caller's name. Without security it is the query's author, and may be empty.
func (c *call) me() (string, error) {
	if c.who.credential != nil {
		return c.who.name(), nil
	}
	q := c.query()
	return text.LoginOf(q.Get("author")), cmp.Or(q.err, checkPerson("author", q.Get("author")))
}

// knownMe is me, for a request that cannot do without.
func (c *call) knownMe() (string, error) {
	name, err := c.me()
	if err == nil && name == "" {
		return "", errNobody
	}
	return name, err
}

type seenRequest struct {
	Version string `json:"version" jsonschema:"that the caller has been shown, however old"`
}

type seenAnswer struct {
	Version string `json:"version,omitzero" jsonschema:"all that the caller has seen; absent if they have never said"`
	Stale   bool   `json:"stale,omitzero"`
}

func (c *call) myPlace() (version string, err error) {
	name, err := c.knownMe()
	if err != nil {
		return "", err
	}
	return docs.SeenOp.Do(&c.req, docs.Seen{Doc: c.doc, Name: name})
}

func (s *server) seen(c *call) error {
	version, err := c.myPlace()
	if err != nil {
		return err
	}
	return c.reply(seenAnswer{version, c.stale()})
}

func (s *server) setSeen(c *call) error {
	var request seenRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	name, err := c.knownMe()
	if err != nil {
		return err
	}
	if request.Version == "" {
		return problem.New(problem.BadRequest, "version is required: give the one that you have been shown")
	}
	version, err := docs.SetSeenOp.Do(&c.req, docs.Seen{Doc: c.doc, Name: name, Version: request.Version})
	if err != nil {
		return err
	}
	return c.reply(seenAnswer{Version: version})
}
