// Package api turns HTTP requests into operations: it checks their form and their
// credentials, and writes the answers. docs/api.md describes it from outside.
package api

import (
	"context"
	"net/http"
	"net/netip"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"quillmesh.dev/quillmesh/internal/front/conns"
	"quillmesh.dev/quillmesh/internal/front/express"

	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/identity/signon"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/versions"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/slots"
)

// Options configure the API.
type Options struct {
	// Verifier checks credentials. Without one there is no security: everyone is an administrator.
	Verifier *auth.Verifier
	// SignOn is nil unless the cluster has single sign-on, which needs a Verifier.
	SignOn *signon.Service
	// Origins are web origins to trust besides the cluster's own nodes.
	Origins []string
	// PublicURLs are where people reach nodes through proxies, by SITE/NODE.
	PublicURLs map[string]string
	// TrustedProxies are believed about whose requests they pass on.
	TrustedProxies []netip.Prefix
	// Providers are where model calls go.
	Providers gateway.Providers
}

const answerWithin = dispatch.AnswerWithin

type server struct {
	Options
	node  Node
	table *dispatch.Table
	life  context.Context // ends the streams and the background work
	mux   *http.ServeMux

	idRoutes    []idRoute
	description func() ([]byte, error)

	policy       Policy
	audit        AuditLog
	metricsPages *metricsPages

	bodies        *memory.Pool
	wallsUnderWay *memory.Pool
	largestBody   int // that one caller can find room for
	members       *recent[[]member]
	allAgents     *agentReport
	openAgents    *agentReport // without the restricted matters
	redlines      *slots.FairQueue
	docLists      *slots.PerCaller
	lifts         *slots.PerCaller
	keeper        *versions.Keeper
	gateway       *gateway.Gateway
	cursors       *rooms
	huge          *pacer
	shed          *shedding
}

// Handler is a node's API.
type Handler interface {
	http.Handler
	// FinishModelCalls takes no more of them, and waits for those that are open, until ctx ends.
	FinishModelCalls(ctx context.Context)
}

func (s *server) FinishModelCalls(ctx context.Context) { s.gateway.Finish(ctx) }

// New serves a node's API. When ctx ends, so do its streams.
func New(ctx context.Context, service *ops.Service, options Options) Handler {
	s := assemble(ctx, realNode{service.Node}, service.Table, service.Tokens, options)
	if len(options.Providers) > 0 {
		go s.gateway.KeepSweeping()
	}
	if options.Verifier != nil {
		go admin.RevokedHolds{Verifier: options.Verifier, Policy: service.Node.Policy(), Holds: service.Tokens}.KeepReleasing(ctx)
	}
	return s
}

func assemble(ctx context.Context, n Node, table *dispatch.Table, debts gateway.Pool, options Options) *server {
	s := &server{
		Options: options,
		node:    n,
		table:   table,
		life:    ctx,
		bodies:  n.Bodies(),
		huge:    newHugePacer(),
		shed:    newShedding(n.Starved),
		cursors: &rooms{byDoc: map[string]*room{}},
	}
	s.largestBody = s.bodies.Limit()/2 - 1
	s.redlines = newRedlineQueue()
	s.policy = n.Policy()
	s.wallsUnderWay, s.lifts = memory.NewPool(wallBytesUnderWay), slots.NewPerCaller(1)
	s.docLists, s.keeper = slots.NewPerCaller(1), versions.NewKeeper(s.bodies)
	s.gateway = gateway.New(ctx, n.Site()+"/"+n.Name(), debts, n.Answers(), options.Providers)
	s.audit = n.Audit()
	s.metricsPages = newMetricsPages(prometheus.DefaultGatherer)
	s.allAgents, s.openAgents = s.newAgentReport(nil), s.newAgentReport(access.Outsider)
	s.members = &recent[[]member]{find: s.findMembers}
	s.description = sync.OnceValues(s.encodeDescription)
	s.mux, s.idRoutes = s.newMux(), idRoutesOf(s.routes())
	n.Listen(s.cursors.hear)
	if s.Verifier != nil {
		s.policy.Enforce(s.Verifier)
	}
	return s
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		// Here rather than where the body is read, because net/http drains a refused one too.
		setReadDeadline(w, bodyWithin)
	}
	s.seeThroughProxies(r)
	insistOnTLS(w, r)
	if !s.admitBrowser(w, r) {
		return
	}
	dropRelease(r.URL)
	shieldID(r.URL)
	if !isClean(r.URL.EscapedPath()) {
		refuse(w, errUncleanPath)
		return
	}
	s.mux.ServeHTTP(w, r)
}

var errUncleanPath = problem.New(problem.BadRequest, `a step of this path is empty, "." or "..": check the names in it`)

// isClean reports whether a ServeMux would take a path as it is. It would redirect any other, and the client would then do to
// a whole document what it meant for a version called "..".
func isClean(p string) bool {
	clean := path.Clean(p)
	return p == clean || clean != "/" && p == clean+"/"
}

const (
	maxHeaderBytes = conns.MaxHeaderBytes
	// maxFrameBytes is the least that HTTP/2 allows. A connection keeps a buffer for the largest frame that it has been sent, even by a stranger.
	maxFrameBytes = 16 << 10
)

// Server has an express lane for edits and replaces, and the limits that keep slow clients from holding a node's memory.
func Server(handler http.Handler) *express.Server {
	plain := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 30 * time.Second, // also how long a client may keep a spare connection unused
		WriteTimeout:      time.Minute,      // streams extend it as they go
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2:             &http.HTTP2Config{MaxReadFrameSize: maxFrameBytes},
		ErrorLog:          conns.ErrorLog(),
	}
	if s, ok := handler.(*server); ok && s.Verifier != nil {
		conns.CountByCredential(s.life, plain, s.validCredential)
	}
	return express.New(plain, isExpress)
}

// OwnerOf names whom a request's connection counts against.
func (o Options) OwnerOf(r *http.Request) (owner string, known bool) {
	if o.Verifier == nil {
		return conns.Everyone(r)
	}
	credential, err := o.Verifier.Verify(tokenOf(r, true))
	if err != nil {
		return "", false
	}
	return credential.Name, true
}

// isExpress takes replaces too, since agents send them between their edits, and a connection that changes lanes costs more than either.
func isExpress(path string) bool {
	return isEdit(path) || strings.HasPrefix(path, "/v1/docs/") && strings.HasSuffix(path, "/replace")
}

func isEdit(path string) bool {
	return strings.HasPrefix(path, "/v1/docs/") && strings.HasSuffix(path, "/edits")
}
