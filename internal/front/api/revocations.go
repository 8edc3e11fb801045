package api

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/front/access"
	"quillmesh.dev/quillmesh/internal/front/auth"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Policy is what the API needs of a *policy.List.
type Policy interface {
	Revoke(context.Context, auth.Revocation) (seen bool, err error)
	Revocations() []auth.Revocation
	Change(context.Context, access.Change) error
	Access() *access.Table
	Complete() bool
	Current() bool
	AwaitCurrent(context.Context) error
	AwaitFresh(context.Context) error
	AsOf() time.Time
	Enforce(policy.Enforcer)
}

var errPolicyUnknown = problem.New(problem.Recovering, "this node has not yet heard from the other sites which credentials are revoked, and which walls stand: ask another")

// knowsPolicy is false from a secure node's start until it has the other sites' lists.
func (s *server) knowsPolicy() bool { return s.Verifier == nil || s.policy.Complete() }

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
	seen, err := s.policy.Revoke(ctx, revoked)
	if err != nil {
		return err
	}
	return c.reply(revokeAnswer{revoked, seen})
}

type revocationsAnswer struct {
	Revocations []auth.Revocation `json:"revocations"`
	Stale       bool              `json:"stale"`
}

func (s *server) listRevocations(c *call) error {
	if !s.policy.Complete() {
		return errPolicyUnknown
	}
	return c.reply(revocationsAnswer{s.policy.Revocations(), c.stale()})
}
