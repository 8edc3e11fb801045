package api

import (
	"cmp"
	"context"
	"slices"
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
	Version(policy.Subject) string
	Matter(id string) (*policy.MatterState, error)
	Complete() bool
	Current() bool
	AwaitCurrent(context.Context) error
	AwaitFresh(context.Context) error
	AsOf() time.Time
	DoubtfulUntil() (time.Time, error)
	UnconfirmedRestores() []string
	GivenUp() policy.GivenUp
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
	spreadAnswer
	Seen bool `json:"seen" jsonschema:"false if no running node has been shown such a credential since it started: check for a typing mistake"`
}

var (
	revokeParameters      = slices.Concat(fenceParameters, []parameter{hereParameter})
	revocationsParameters = []parameter{freshParameter, {"name", "string", "only this name's, and their ETag"}}
)

func (s *server) revoke(c *call) error {
	var request revokeRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	offer, err := c.policyRequest()
	if err != nil {
		return err
	}
	offer.Revocation = s.datedLast(auth.Revocation{ID: request.ID, Name: request.Name, At: time.Now().UTC()})
	if err := offer.Revocation.Check(); err != nil {
		return problem.New(problem.BadRequest, "%v", err)
	}
	if request.Name == "" {
		offer.Fence = policy.Fence{} // An ID is never used again.
	}
	c.detail = request.ID + request.Name
	ahead, aheadErr := s.issuedAhead(offer.Revocation)
	outcome, err := admin.RevokeOp.Do(&c.req, offer)
	// What follows would end the credentials that were issued since, if this is a late copy.
	if !outcome.Repeated && !problem.Has(err, problem.Changed) {
		more := admin.PolicyRequest{Request: policy.Request{Here: offer.Here}, AfterOwn: strings.EqualFold(request.Name, c.who.name())}
		err = cmp.Or(err, revokeEach(c, more, ahead, offer.Revocation.At), aheadErr)
		outcome.Seen = outcome.Seen || len(ahead) > 0
		// Now that it is confirmed, the list has every earlier revocation.
		if more.Revocation = s.datedLast(offer.Revocation); err == nil && more.Revocation != offer.Revocation {
			outcome.Revocation = more.Revocation
			_, err = admin.RevokeOp.Do(&c.req, more)
		}
	}
	if err != nil {
		return err
	}
	if s.SignOn != nil && request.Name != "" {
		ctx, cancel := c.req.Deadline()
		defer cancel()
		signon.AwaitLaterLogins(ctx, outcome.Revocation.At)
	}
	return c.replySpread(outcome, revokeAnswer{outcome.Revocation, spreadOf(outcome), outcome.Seen})
}

func revokeEach(c *call, request admin.PolicyRequest, ids []string, at time.Time) error {
	var offers errgroup.Group
	for _, id := range ids {
		offers.Go(func() error {
			one := request
			one.Revocation = auth.Revocation{ID: id, At: at}
			_, err := admin.RevokeOp.Do(&c.req, one)
			return err
		})
	}
	return offers.Wait()
}

// datedLast puts a name's revocation after any that a faster clock has dated later, since credentials may have been made to follow that.
func (s *server) datedLast(r auth.Revocation) auth.Revocation {
	if s.Verifier == nil || r.Name == "" {
		return r
	}
	if last := s.Verifier.LastRevocation(r.Name); last.After(r.At) {
		r.At = last.Add(time.Millisecond)
	}
	return r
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
	q := c.query()
	if name := q.Get("name"); name != "" {
		c.setETag(s.policy.Version(policy.NameSubject(name)))
		ofOthers := func(r auth.Revocation) bool { return !strings.EqualFold(r.Name, name) }
		return c.reply(revocationsAnswer{slices.DeleteFunc(s.policy.Revocations(), ofOthers), c.stale()})
	}
	return c.reply(revocationsAnswer{s.policy.Revocations(), c.stale()})
}
