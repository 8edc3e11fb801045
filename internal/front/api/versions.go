package api

import (
	"cmp"

	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/versions"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Embedded under its own name, the type would hide its field Version from the schema.
type keptVersion = versions.Version

type namedVersionAnswer struct {
	keptVersion
	Stale bool `json:"stale"`
}

// readVersion gives the text only if whole.
func (c *call) readVersion(name string, whole bool) (versions.Version, error) {
	if err := checkName("version", name); err != nil {
		return versions.Version{}, err
	}
	return versions.Read(&c.req, c.doc, name, whole)
}

func (s *server) version(c *call) error {
	version, err := c.readVersion(c.r.PathValue("name"), true)
	if err == nil {
		err = c.chargeAnswer(len(version.Text))
	}
	if err != nil {
		return err
	}
	text := version.Text
	version.Text = ""
	return c.replyWithText(namedVersionAnswer{version, c.stale()}, text)
}

type nameRequest struct {
	Version string `json:"version"`
	Author  string `json:"author,omitzero" jsonschema:"with security on, the credential's name is used instead"`
}

func (s *server) nameVersion(c *call) error {
	var request nameRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	if request.Version == "" {
		return problem.New(problem.BadRequest, "version is required: give the one to name")
	}
	if err := checkPerson("author", request.Author); err != nil {
		return err
	}
	wanted := versions.Label{Name: c.r.PathValue("name"), Version: request.Version, Author: cmp.Or(c.who.signature(), request.Author)}
	if err := checkName("version", wanted.Name); err != nil {
		return err
	}
	kept, err := s.keeper.Name(&c.req, c.who.name(), c.doc, wanted)
	if err != nil {
		return err
	}
	return c.reply(kept)
}

type versionsAnswer struct {
	Versions []versions.Dated `json:"versions"`
	Stale    bool             `json:"stale"`
}

// labelBytes is about what a label takes in memory.
const labelBytes = 512

func (s *server) versions(c *call) error {
	if _, err := docs.ReadOp.Do(&c.req, docs.Read{Doc: c.doc, Range: &docs.Range{}}); err != nil {
		return err
	}
	labels, err := s.keeper.Labels(&c.req, c.who.name(), c.doc)
	if err == nil {
		err = c.chargeAnswer(len(labels) * labelBytes)
	}
	if err != nil {
		return err
	}
	return c.reply(versionsAnswer{labels, c.stale()})
}
