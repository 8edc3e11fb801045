package api

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/front/conns"
	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// providersOwn stands for a body that the provider's own reference describes.
type providersOwn map[string]any

var errNoDescriptor = problem.New(problem.Overloaded, "this node has as many connections open as its limit on files allows: try again shortly, or at another node")

// callModel serves one provider's API through the gateway.
func (s *server) callModel(dialect *gateway.Dialect) func(*call) error {
	return func(c *call) error {
		var b body
		release := func() {
			s.release(&b)
			b = body{}
		}
		defer release()
		if err := s.readBody(c, &b, maxEditBody); err != nil {
			return err
		}
		onBehalfOf, err := s.onBehalfOf(c)
		if err = cmp.Or(err, s.checkProvider(c, dialect.Name)); err != nil {
			return err
		}
		if !conns.MayStay(c.r.Context()) {
			return errNoRoomToStay
		}
		giveBack, ok := conns.BorrowSlot(c.r.Context())
		if !ok {
			return errNoDescriptor
		}
		defer giveBack()
		_ = http.NewResponseController(c.w).SetWriteDeadline(time.Time{}) // The gateway sets one for each write.
		holder := tokens.Holder{Name: agentNamedBy(tokenOf(c.r, false))}
		if c.who.credential != nil {
			holder = holderOf(c.who.credential)
		}
		return s.gateway.Serve(c.w, gateway.Request{
			Context: c.r.Context(), Dialect: dialect, Doc: c.doc, Owner: c.who.name(), Holder: holder, Bound: c.who.holdBound(),
			For: onBehalfOf, Header: c.r.Header, Body: b.bytes, BodyRead: release, Lapsed: c.lapsed,
			MayCall: func() error { return cmp.Or(c.lapse(), s.providerBar(c.doc, dialect.Name)) },
		})
	}
}

// maxFor has room for a name and no more, since the ledger outlasts an erasure.
const maxFor = 64

var forParameter = parameter{"Quillmesh-For", header, "the person on whose behalf the call is made, for the ledger"}

func (s *server) onBehalfOf(c *call) (string, error) {
	names := c.r.Header.Values(forParameter.name)
	name := first(names)
	if len(names) > 1 || len(name) > maxFor || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return "", problem.New(problem.BadRequest, "%s must be given once, as a name of up to %d bytes of UTF-8", forParameter.name, maxFor)
	}
	if off := s.node.Require(wire.ChargeDetails); name != "" && off != nil {
		return "", off
	}
	return name, nil
}

// checkProvider wants a current list even without security, since what a provider has heard cannot be taken back.
func (s *server) checkProvider(c *call, provider string) error {
	if off := s.node.Require(wire.Matters); off == nil || off.Code != problem.FormatOff { // A blank node cannot tell that there are no matters.
		if err := s.awaitCurrentPolicy(c); err != nil {
			return err
		}
	}
	return s.providerBar(c.doc, provider)
}

func (s *server) providerBar(doc, provider string) error {
	if !s.policy.Access().AllowsProvider(doc, provider) {
		return problem.New(problem.ProviderBarred, "this document's matter does not allow %s: call a provider that it does, or ask an administrator", provider)
	}
	return nil
}

// agentNamedBy is for a node without security, where an SDK's key is the agent's name.
// One that may be a real key, given by mistake, is kept out of the ledger.
func agentNamedBy(key string) string {
	if key == "" {
		return "anonymous"
	}
	if auth.CheckName(key) == nil && !strings.HasPrefix(key, "sk-") {
		return key
	}
	hash := sha256.Sum256([]byte(key))
	return fmt.Sprintf("key-%x", hash[:4])
}

// refuserFor returns how a route's errors are written. A provider's SDK understands only that provider's shape.
func refuserFor(pattern string) func(http.ResponseWriter, error) {
	dialect := dialectOf(pattern)
	if dialect == nil {
		return refuse
	}
	return func(w http.ResponseWriter, err error) {
		answer := beginRefusal(w, err, jsonType)
		w.Write(dialect.ErrorBody(answer.Status, problem.Error{Code: answer.Code, Detail: answer.Detail, Cap: answer.Cap}))
	}
}

// dialectOf is nil for a route that is no model call.
func dialectOf(pattern string) *gateway.Dialect {
	for _, dialect := range gateway.Dialects {
		if strings.HasSuffix(pattern, dialect.Route) {
			return dialect
		}
	}
	return nil
}

var errGatewayOnly = problem.New(problem.Forbidden, "this credential spends only through the gateway: "+
	"call a model there, and give the answer's Quillmesh-Reservation header as the edit's reservation")
