package api

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/front/auth"
	"quillmesh.dev/quillmesh/internal/node/revocation"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Revocations is what the API needs of a *revocation.List.
type Revocations interface {
	Revoke(context.Context, auth.Revocation) (seen bool, err error)
	All() []auth.Revocation
	Complete() bool
	Enforce(revocation.Enforcer)
}

var errRevocationsUnknown = problem.New(problem.Recovering, "this node has not yet heard from the other sites which credentials are revoked: ask another")

// knowsRevocations is false from a secure node's start until it has the other sites' lists.
func (s *server) knowsRevocations() bool { return s.Verifier == nil || s.revocations.Complete() }

type revokeRequest struct {
	ID   string `json:"id,omitzero" jsonschema:"one credential"`
	Name string `json:"name,omitzero" jsonschema:"or all that were issued to this name until now, in upper or lower case"`
}

type revokeAnswer struct {
	auth.Revocation
	Seen bool `json:"seen" jsonschema:"false if no running node has been shown such a credential since it started: check for a typing mistake"`
}

func (s *server) revoke(c *call) error {
	var request revokeRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	revoked := auth.Revocation{ID: request.ID, Name: request.Name, At: time.Now().UTC()}
	if err := revoked.Check(); err != nil {
		return problem.New(problem.BadRequest, "%v", err)
	}
	c.detail = revoked.ID + revoked.Name
	ctx, cancel := c.deadline()
	defer cancel()
	seen, err := s.revocations.Revoke(ctx, revoked)
	if err != nil {
		return err
	}
	return c.reply(revokeAnswer{revoked, seen})
}

type revocationsAnswer struct {
	Revocations []auth.Revocation `json:"revocations"`
}

func (s *server) listRevocations(c *call) error {
	if !s.revocations.Complete() {
		return errRevocationsUnknown
	}
	return c.reply(revocationsAnswer{s.revocations.All()})
}
