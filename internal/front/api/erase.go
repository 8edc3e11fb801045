package api

import (
	"net/http"

	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/problem"
)

func (s *server) erase(c *call) error {
	ctx, cancel := c.deadline()
	defer cancel()
	if err := c.beginAct(""); err != nil {
		return err
	}
	if err := s.node.Erase(ctx, c.doc); err != nil {
		return err
	}
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

// deleteVersion erases the copy. The index of labels holds no text, and speaks only for copies that exist.
func (s *server) deleteVersion(c *call) error {
	name := c.r.PathValue("name")
	if err := checkName("version", name); err != nil {
		return err
	}
	ctx, cancel := c.deadline()
	defer cancel()
	if _, err := s.node.LegalHold(ctx, c.doc, admin.KeepLegalHold); err != nil { // only to find the document, without loading its text
		return err
	}
	if err := c.beginAct(name); err != nil {
		return err
	}
	err := s.node.Erase(ctx, c.doc+versionMark+name)
	if problem.Has(err, problem.NoSuchDocument) {
		return noSuchVersion(c.doc, name)
	} else if err != nil {
		return err
	}
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

type legalHoldAnswer struct {
	Held bool `json:"held" jsonschema:"while it is, the document and its named versions cannot be erased, and its history does not expire"`
}

func (s *server) legalHold(change admin.LegalHoldChange) func(*call) error {
	return func(c *call) error {
		ctx, cancel := c.deadline()
		defer cancel()
		if err := c.beginAct(""); err != nil {
			return err
		}
		held, err := s.node.LegalHold(ctx, c.doc, change)
		if err != nil {
			return err
		}
		return c.reply(legalHoldAnswer{held})
	}
}
