package api

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"net/http"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

// newFor is how long a credential shows that its holder has just had the signing key.
const newFor = 15 * time.Minute

var errNotNew = problem.New(problem.Forbidden, "this node cannot tell which credentials have been revoked while it was out of touch, "+
	"so it takes this command only with one made since then, and since the last start of any node that it hears, and in the last %.0f minutes: "+
	`run "quillmesh credential NAME --role administrator --docs '*' --expires 15m"`, newFor.Minutes())

// caller is who sent a request. Without security it holds no credential, and may do anything.
type caller struct {
	credential *auth.Credential
	access     *access.Table
	connection uint32 // a hash of its address and port
}

var connectionSeed = maphash.MakeSeed()

func connectionOf(r *http.Request) uint32 {
	return uint32(maphash.String(connectionSeed, r.RemoteAddr))
}

// enter finds the caller and counts the request against its bounds. Unless it fails, call leave.
func (s *server) enter(r *http.Request, needs right) (caller, error) {
	if s.Verifier == nil || needs.open() {
		return caller{}, nil
	}
	// Ask this first: the list may arrive between the two questions.
	listed, doubtful := s.knowsPolicy(), needs.risky && !s.policy.Current()
	credential, err := s.verify(r.Context(), tokenOf(r, needs.tokenURLs))
	if err != nil {
		return caller{}, err
	}
	if !listed && !needs.early {
		return caller{}, errPolicyUnknown
	}
	if s.isClosedTo(credential, needs) {
		return caller{}, errClosed
	}
	if doubtful {
		if err := s.checkNew(credential); err != nil {
			return caller{}, err
		}
	}
	if credential.FirstUse() {
		s.audit.Add((&call{r: r, issued: credential}).record("first_use"))
	}
	return caller{credential: credential, access: s.policy.Access()}, credential.Enter()
}

// verify wants a fresh list before it says that there was no such revocation as a credential claims to follow.
func (s *server) verify(ctx context.Context, token string) (*auth.Credential, error) {
	credential, err := s.Verifier.Verify(token)
	if _, unknown := errors.AsType[*auth.UnknownRevocationError](err); !unknown {
		return credential, err
	}
	if err := s.policy.AwaitFresh(ctx); err != nil {
		return nil, err
	}
	return s.Verifier.Verify(token)
}

// checkNew refuses a credential whose revocation this node may have missed.
func (s *server) checkNew(credential *auth.Credential) error {
	until, err := s.policy.DoubtfulUntil()
	if time.Since(credential.Issued) > newFor || credential.Issued.Before(until) {
		return errNotNew
	}
	return err
}

func tokenOf(r *http.Request, inURL bool) string {
	if scheme, token, _ := strings.Cut(first(r.Header["Authorization"]), " "); token != "" && strings.EqualFold(scheme, "Bearer") {
		return token
	} else if inURL {
		return r.URL.Query().Get("access_token")
	}
	return first(r.Header["X-Api-Key"]) // where Anthropic's SDK puts it
}

// validCredential returns nil for a stranger's request.
func (s *server) validCredential(r *http.Request) *auth.Credential {
	credential, _ := s.Verifier.Verify(tokenOf(r, true))
	return credential
}

// decide allows everything without security.
func (who caller) decide(needs right, doc string) access.Verdict {
	if who.credential == nil {
		return access.Allowed
	}
	return who.access.Decide(&who.credential.Grant, needs.Need, doc)
}

// permit puts a refusal into words.
func (who caller) permit(needs right, doc string) error {
	switch c := who.credential; who.decide(needs, doc) {
	case access.Allowed:
		return nil
	case access.WrongRole:
		return problem.New(problem.Forbidden, "%s has the role %s, and this needs one of %v: ask an administrator", c.Name, c.Role, needs.Roles)
	case access.OnlySuggests:
		return problem.New(problem.Forbidden, "this credential may only suggest: ask an editor to do this")
	case access.NotEveryDoc:
		return problem.New(problem.Forbidden, `this needs a credential for every document ("*"): ask an administrator`)
	case access.WalledFromSome:
		return problem.New(problem.Forbidden, "this is about every document, and a wall keeps %s out of some: ask someone else", c.Name)
	}
	return &documentDenied{doc}
}

// permitMatter says the same of a matter that does not exist, so that nobody finds one by trying names.
func (who caller) permitMatter(id string) error {
	if id == "" || who.credential == nil || who.access.SeesMatter(who.grant(), id) {
		return nil
	}
	return problem.New(problem.Forbidden, "this credential does not allow that for this matter: ask an administrator")
}

// onlySuggests reports whether the caller may propose changes to a document, but make none.
func (who caller) onlySuggests(doc string) bool {
	return who.decide(toChangeText, doc) == access.OnlySuggests
}

// readable gives the documents that the caller sees, and perhaps some in restricted matters: ask about each.
func (who caller) readable() access.Reach {
	if who.credential == nil {
		return access.Everything
	}
	return who.access.Readable(&who.credential.Grant)
}

// documentDenied is a refusal that tells the audit log its document.
type documentDenied struct{ doc string }

func (d *documentDenied) Error() string { return d.Unwrap().Error() }

func (d *documentDenied) Unwrap() error {
	return problem.New(problem.Forbidden, "this credential does not allow that for %s: ask an administrator", d.doc)
}

// sees reports whether the caller may know of a document. The router asks for a route with {doc}.
// A handler must ask for every other document that its answer names or counts.
func (who caller) sees(doc string) bool { return who.permit(toRead, doc) == nil }

// grant is nil without security.
func (who caller) grant() *auth.Grant {
	if who.credential == nil {
		return nil
	}
	return &who.credential.Grant
}

// name is empty without security.
func (who caller) name() string {
	if who.credential == nil {
		return ""
	}
	return who.credential.Name
}

// signature is the author of the caller's work, as people are shown it. It is empty without security.
func (who caller) signature() string {
	if who.credential == nil {
		return ""
	}
	return who.credential.Signature()
}

func (who caller) checkOwns(id string) error {
	if c := who.credential; c != nil && !c.Owns(id) {
		return problem.New(problem.Forbidden, `this credential's IDs must begin with "%s:" or "%[1]s/"`, c.Name)
	}
	return nil
}

// writer says who makes a write under an ID. Every route that takes one asks, so that nobody can use another's.
func (who caller) writer(id, named string) (docs.Author, error) {
	actor, err := who.actor(named)
	actor.Name = cmp.Or(actor.Name, document.WriterOf(id))
	return actor, cmp.Or(checkID(id), err, who.checkOwns(id))
}

// author says who an edit is by, if the caller may make it on these terms.
func (who caller) author(t editTerms) (docs.Author, error) {
	c, namesCall := who.credential, t.Reservation != "" && tokens.NamesCall(t.Reservation)
	actor, err := who.writer(t.ID, t.Author)
	switch {
	case err != nil:
		return docs.Author{}, err
	case c == nil:
	case c.GatewayOnly && !namesCall:
		return docs.Author{}, errGatewayOnly
	case c.Role == auth.Agent && t.Tokens == 0 && !namesCall:
		return docs.Author{}, problem.New(problem.Forbidden, "an agent's edit costs tokens: give its true cost")
	case c.Role == auth.Editor && t.Tokens > 0:
		return docs.Author{}, problem.New(problem.Forbidden, "only agents draw on the pool: leave tokens out")
	}
	return docs.Author{Name: actor.Name, Agent: t.Tokens > 0 || namesCall}, nil
}

var meParameters = []parameter{{"doc", "string", "a document, for may_edit, may_share and suggest_only"}}

// actor says who does something. Without security, that is whoever the request names.
func (who caller) actor(named string) (docs.Author, error) {
	c := who.credential
	switch {
	case c == nil:
		return docs.Author{Name: named}, checkPerson("author", named)
	case named != "" && named != c.Name && named != c.Signature():
		return docs.Author{}, problem.New(problem.Forbidden, "this credential writes only as %s: leave author out", c.Name)
	}
	return docs.Author{Name: c.Signature(), Agent: c.Role == auth.Agent}, nil
}

type meAnswer struct {
	Name   string    `json:"name" jsonschema:"with which the caller's IDs must begin; empty without security"`
	Role   auth.Role `json:"role"`
	Docs   []string  `json:"docs" jsonschema:"names, and prefixes that end in *"`
	Secure bool      `json:"secure"`

	RealName string   `json:"real_name,omitzero"`
	Author   string   `json:"author,omitzero" jsonschema:"of the caller's edits"`
	Groups   []string `json:"groups,omitempty"`
	MayEdit  *bool    `json:"may_edit,omitzero" jsonschema:"the document in the query"`
	MayShare *bool    `json:"may_share,omitzero" jsonschema:"the document in the query, and end its shares"`

	SuggestOnly bool `json:"suggest_only,omitzero" jsonschema:"the credential may suggest and comment, and not change the text, of any document or of the one in the query"`
}

func (s *server) me(c *call) error {
	answer := meAnswer{Role: auth.Administrator, Docs: []string{"*"}}
	if g := c.who.credential; g != nil {
		answer = meAnswer{Name: g.Name, Role: g.Role, Docs: g.Docs, Secure: true, RealName: g.RealName, Author: g.Signature(), Groups: g.Groups}
		answer.SuggestOnly = g.SuggestOnly
	}
	if doc := c.query().Get("doc"); doc != "" {
		answer.MayEdit = new(c.who.permit(toEdit, doc) == nil)
		answer.MayShare = new(c.who.permit(toShare, doc) == nil)
		answer.SuggestOnly = answer.SuggestOnly || c.who.onlySuggests(doc)
	}
	return c.reply(answer)
}
