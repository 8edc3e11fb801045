package api

import (
	"cmp"
	"io"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/versions"
	"quillmesh.dev/quillmesh/internal/problem"
)

// These two routes are the only ones on which a credential may write in another's name. They let an
// administrator put a zip back with its authors. An edit's ID still begins with the administrator's own name.

type restoreEditRequest struct {
	ID      string       `json:"id" jsonschema:"as for any edit, so it begins with the caller's own name"`
	Base    string       `json:"base"`
	Author  string       `json:"author" jsonschema:"who first wrote these words"`
	Agent   bool         `json:"agent,omitzero" jsonschema:"whether that was an agent"`
	Patches []docs.Patch `json:"patches"`
}

func (s *server) restoreEdit(c *call) error {
	var b body
	defer s.release(&b)
	var request restoreEditRequest
	if err := s.readPatches(c, &b, maxEditBody); err != nil {
		return err
	}
	if err := unmarshal(b.bytes, &request); err != nil {
		return err
	}
	edit, err := c.who.newEdit(c.doc, editTerms{ID: request.ID, Base: request.Base})
	if err != nil {
		return err
	}
	if err := checkPerson("author", request.Author); err != nil {
		return err
	}
	if err := checkPatches(request.Patches); err != nil {
		return err
	}
	edit.Author, edit.Patches = docs.Author{Name: request.Author, Agent: request.Agent}, request.Patches
	ack, err := docs.EditOp.Do(&c.req, edit)
	if err != nil {
		return err
	}
	return s.acknowledge(c, edit.ID, ack)
}

const textMedia media = "text/plain"

var restoreVersionParameters = []parameter{{"author", "string", "who first gave it this name"}}

// restoreVersion takes the text itself. Naming a version of the document would mean writing that text there first,
// which adds to its weight, and leaves it at an old draft if the restore then fails.
func (s *server) restoreVersion(c *call) error {
	name, author, size := c.r.PathValue("name"), c.query().Get("author"), c.r.ContentLength
	if err := cmp.Or(checkName("version", name), checkPerson("author", author)); err != nil {
		return err
	}
	if size < 0 {
		return problem.New(problem.BadRequest, "give the text's Content-Length")
	} else if size > min(int64(utf8.UTFMax*s.bodies.Largest()), chunk.MaxSize) {
		return s.keeper.TooLarge()
	}
	counted := min(int(size), s.bodies.Largest()) // Naming it counted characters, and whatever was named must fit.
	if !s.bodies.Take(c.who.name(), counted) {
		drain(c)
		return heavy.ErrNoRoomForBody
	}
	defer s.bodies.Give(c.who.name(), counted)
	text, err := readText(c)
	if err != nil {
		return err
	}
	kept, err := versions.Restore(&c.req, c.doc, name, author, text)
	if err != nil {
		return err
	}
	return c.reply(kept)
}

// readText reads a body of UTF-8, for whose declared length the caller has made room.
func readText(c *call) ([]byte, error) {
	text := make([]byte, c.r.ContentLength)
	for piece := range slices.Chunk(text, bodyProgress) {
		setReadDeadline(c.w, bodyWithin)
		if _, err := io.ReadFull(c.r.Body, piece); err != nil {
			return nil, errSlowBody
		}
	}
	if !utf8.Valid(text) {
		return nil, problem.New(problem.BadRequest, "the text is not UTF-8")
	}
	return text, nil
}
