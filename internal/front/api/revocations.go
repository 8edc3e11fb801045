package api

import (
	"cmp"
	"context"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/identity/signon"
	"quillmesh.dev/quillmesh/internal/node/audit"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Policy is what the API reads of a *policy.List. Operations change it.
type Policy interface {
	Revocations() []auth.Revocation
	Access() *access.Table
	Complete() bool
	Current() bool
	AwaitCurrent(context.Context) error
	AwaitFresh(context.Context) error
	AsOf() time.Time
	DoubtfulUntil() (time.Time, error)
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
	ctx, cancel := c.req.Deadline()
	defer cancel()
	c.detail = revoked.ID + revoked.Name
	var offers errgroup.Group
	var seen bool
	offers.Go(func() (err error) {
		seen, err = admin.RevokeOp.Do(&c.req, admin.Revocation{Revocation: revoked})
		return err
	})
	ahead, err := s.issuedAhead(revoked)
	own := strings.EqualFold(revoked.Name, c.who.name())
	for _, id := range ahead {
		offers.Go(func() error {
			_, err := admin.RevokeOp.Do(&c.req, admin.Revocation{Revocation: auth.Revocation{ID: id, At: revoked.At}, AfterOwn: own})
			return err
		})
	}
	if err := cmp.Or(offers.Wait(), err); err != nil {
		return err
	}
	if revoked, err = s.makeLatest(c, revoked, own); err != nil {
		return err
	}
	if s.SignOn != nil && revoked.Name != "" {
		signon.AwaitLaterLogins(ctx, revoked.At)
	}
	return c.reply(revokeAnswer{revoked, seen || len(ahead) > 0})
}

// makeLatest revokes a name again if a faster clock dated an earlier revocation after this one, since credentials may have been made to follow that.
// Call it once r is confirmed: the list then has every earlier one.
func (s *server) makeLatest(c *call, r auth.Revocation, own bool) (auth.Revocation, error) {
	if s.Verifier == nil || r.Name == "" {
		return r, nil
	}
	last := s.Verifier.LastRevocation(r.Name)
	if !last.After(r.At) {
		return r, nil
	}
	r.At = last.Add(time.Millisecond)
	_, err := admin.RevokeOp.Do(&c.req, admin.Revocation{Revocation: r, AfterOwn: own})
	return r, err
}

// issuedAhead returns the IDs of a name's credentials that some node has been shown already, and that say they
// were issued after the revocation. Their issuer's clock is ahead of this node's, so only their IDs can revoke them.
func (s *server) issuedAhead(r auth.Revocation) (ids []string, err error) {
	for after, more := "", r.Name != ""; more && err == nil; more = after != "" {
		var page []audit.Credential
		page, after, err = s.audit.Credentials(after, usualPage)
		for _, c := range page {
			if strings.EqualFold(c.Name, r.Name) && c.Latest().After(r.At) {
				ids = append(ids, c.ID)
			}
		}
	}
	return ids, err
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
