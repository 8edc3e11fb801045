package api

import (
	"io"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/identity/signon"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/problem"
)

// maxSignInBody is small because strangers send it.
const maxSignInBody = 8 << 10

type signOnAnswer struct {
	Offered bool `json:"offered"`
}

func (s *server) offersSignOn(c *call) error { return c.reply(signOnAnswer{s.SignOn != nil}) }

type beginSignInRequest struct {
	Redirect string `json:"redirect" jsonschema:"the URL of one of the cluster's nodes, with the path /"`
	Silent   bool   `json:"silent,omitzero" jsonschema:"use a login that the provider already has, and show no page"`
}

type beginSignInAnswer struct {
	URL    string `json:"url" jsonschema:"to which to send the browser"`
	Secret string `json:"secret" jsonschema:"to keep in the tab until it is back"`
}

type signInAnswer struct {
	Credential string `json:"credential"`
}

// readSignIn decodes either step's request, in which redirect must name a page of the cluster's own.
func (s *server) readSignIn(c *call, request any, redirect *string) error {
	if s.SignOn == nil {
		return problem.New(problem.NotFound, "this cluster has no single sign-on: ask an administrator for a credential")
	}
	if c.r.ContentLength < 0 || c.r.ContentLength > maxSignInBody {
		return problem.New(problem.TooLarge, "give a Content-Length, of at most %d", maxSignInBody)
	}
	// A stranger's body stays out of the memory that clients share. The limit on strangers bounds it.
	if body, err := io.ReadAll(c.r.Body); err != nil || unmarshal(body, request) != nil {
		return problem.New(problem.BadRequest, "the body must be JSON, as /openapi.json describes it")
	}
	origin, isRoot := strings.CutSuffix(*redirect, "/")
	if !isRoot || !s.isOurOrigin(origin) {
		return problem.New(problem.Forbidden, "redirect must be the URL of one of this cluster's nodes, with the path /: behind a proxy, give the nodes its address as public_url")
	}
	return nil
}

func (s *server) beginSignIn(c *call) error {
	var request beginSignInRequest
	if err := s.readSignIn(c, &request, &request.Redirect); err != nil {
		return err
	}
	ctx, cancel := c.req.Deadline()
	defer cancel()
	page, secret, err := s.SignOn.Begin(ctx, request.Redirect, request.Silent)
	if err != nil {
		return err
	}
	return c.reply(beginSignInAnswer{page, secret})
}

func (s *server) finishSignIn(c *call) error {
	var request signon.Return
	if err := s.readSignIn(c, &request, &request.Redirect); err != nil {
		return err
	}
	if !s.knowsPolicy() {
		return errPolicyUnknown
	}
	ctx, cancel := c.req.Deadline()
	defer cancel()
	token, err := s.SignOn.Finish(ctx, request, s.Verifier.LastRevocation)
	if err != nil {
		return err
	}
	credential, err := s.Verifier.Verify(token)
	if err != nil {
		return problem.New(problem.Unauthenticated, "that login at the identity provider has ended here: sign in again")
	}
	credential.FirstUse()
	c.issued = credential
	return c.reply(signInAnswer{token})
}

// signOut leaves alone a credential that an administrator issued, since its holder could not get another.
func (s *server) signOut(c *call) error {
	credential := c.who.credential
	if credential == nil || !credential.SignOn {
		return c.replyNothing()
	}
	revocation := auth.Revocation{ID: credential.ID, At: time.Now().UTC(), Until: credential.Issued.Add(auth.MaxSignOnLife).UTC()}
	if _, err := admin.RevokeOp.Do(&c.req, admin.PolicyRequest{Request: policy.Request{Revocation: revocation}}); err != nil {
		return err
	}
	return c.replyNothing()
}
