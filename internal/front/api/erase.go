package api

import (
	"net/http"

	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/versions"
)

func (s *server) erase(c *call) error {
	if _, err := admin.EraseOp.Do(&c.req, c.doc); err != nil {
		return err
	}
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *server) deleteVersion(c *call) error {
	name := c.r.PathValue("name")
	if err := checkName("version", name); err != nil {
		return err
	}
	c.detail = name
	if err := versions.Delete(&c.req, c.doc, name); err != nil {
		return err
	}
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

type legalHoldAnswer struct {
	Held bool `json:"held" jsonschema:"while it is, the document and its named versions cannot be erased, and its history does not expire"`
}

func (s *server) onLegalHold(c *call) error {
	held, err := admin.OnLegalHoldOp.Do(&c.req, c.doc)
	if err != nil {
		return err
	}
	return c.reply(legalHoldAnswer{held})
}

func (s *server) legalHold(change admin.LegalHoldChange) func(*call) error {
	return func(c *call) error {
		held, err := admin.LegalHoldOp.Do(&c.req, admin.LegalHoldRequest{Doc: c.doc, Change: change})
		if err != nil {
			return err
		}
		return c.reply(legalHoldAnswer{held})
	}
}
