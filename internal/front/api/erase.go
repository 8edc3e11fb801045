package api

import (
	"net/http"

	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/versions"
	"quillmesh.dev/quillmesh/internal/problem"
)

func (s *server) erase(c *call) error {
	fence, err := c.fence()
	if err != nil {
		return err
	}
	if _, err := admin.EraseOp.Do(&c.req, admin.Erasure{Doc: c.doc, Fence: fence}); err != nil {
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
	fence, err := c.fence()
	if err != nil {
		return err
	}
	c.detail = name
	if err := versions.Delete(&c.req, c.doc, name, fence); err != nil {
		return err
	}
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

type legalHoldAnswer struct {
	Held bool `json:"held" jsonschema:"while it is, the document and its named versions cannot be erased, and its history does not expire"`
}

type legalHoldState struct {
	legalHoldAnswer
	Stale bool `json:"stale,omitzero"`
}

// onLegalHold is fresh whenever the site can be, since whoever is about to erase a document goes by it.
func (s *server) onLegalHold(c *call) error {
	mayBeStale := c.freshAfter.IsZero()
	hold, err := c.readSetting(setting.LegalHold, mayBeStale && !c.stale())
	if mayBeStale && problem.Has(err, problem.Behind) {
		hold, err = c.readSetting(setting.LegalHold, false)
	}
	if err != nil {
		return err
	}
	return c.reply(legalHoldState{legalHoldAnswer{hold.Value.On()}, c.stale()})
}

type legalHoldRequest struct {
	Held *bool `json:"held,omitzero" jsonschema:"only true; DELETE lifts a hold"`
}

func (s *server) placeLegalHold(c *call) error {
	var request legalHoldRequest
	if err := s.decodeIfAny(c, &request); err != nil {
		return err
	}
	if request.Held != nil && !*request.Held {
		return problem.New(problem.BadRequest, "PUT places a legal hold: to lift it, send DELETE")
	}
	return c.setLegalHold(true)
}

func (s *server) liftLegalHold(c *call) error { return c.setLegalHold(false) }

func (c *call) setLegalHold(held bool) error {
	if _, err := c.changeSetting(admin.SettingChange{Kind: setting.LegalHold, Value: setting.Flag(held)}); err != nil {
		return err
	}
	return c.reply(legalHoldAnswer{held})
}
