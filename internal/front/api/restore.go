package api

import (
	"quillmesh.dev/quillmesh/internal/node"
)

// These two routes are the only ones on which a credential may write in another's name. They let an
// administrator put a zip back with its authors. An edit's ID still begins with the administrator's own name.

type restoreEditRequest struct {
	ID      string       `json:"id" jsonschema:"as for any edit, so it begins with the caller's own name"`
	Base    string       `json:"base"`
	Author  string       `json:"author" jsonschema:"who first wrote these words"`
	Agent   bool         `json:"agent,omitzero" jsonschema:"whether that was an agent"`
	Patches []node.Patch `json:"patches"`
}

func (s *server) restoreEdit(c *call) error {
	var b body
	defer s.release(&b)
	var request restoreEditRequest
	if err := s.decodeLarge(c, &b, maxEditBody, &request); err != nil {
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
	edit.Author, edit.Patches = node.Author{Name: request.Author, Agent: request.Agent}, request.Patches
	c.beginAct("")
	ack, err := s.node.Edit(c.r.Context(), edit)
	if err != nil {
		return err
	}
	return c.acknowledge(edit.ID, ack)
}

type restoreVersionRequest struct {
	Version string `json:"version"`
	Author  string `json:"author" jsonschema:"who first gave it this name"`
}

func (s *server) restoreVersion(c *call) error {
	c.beginAct("")
	return s.nameVersionAs(c, "")
}
