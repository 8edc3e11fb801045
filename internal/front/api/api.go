// Package api turns HTTP requests into calls on a node: it checks their form and their
// credentials, and writes the answers. docs/api.md describes it from outside.
package api

import (
	"context"
	"io"
	"log"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quillmesh.dev/quillmesh/internal/front/auth"
	"quillmesh.dev/quillmesh/internal/front/express"
	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/front/signon"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/turns"
)

// Node is what the API needs of a *node.Node.
type Node interface {
	Site() string
	Name() string
	Ready() bool
	Bodies() *memory.Pool
	Answers() *memory.Pool

	Create(ctx context.Context, doc string) (node.Created, error)
	Edit(ctx context.Context, edit node.Edit) (node.Ack, error)
	Edits(edits []node.Edit) []node.Outcome
	Read(ctx context.Context, read node.Read) (node.Text, error)
	Inspect(ctx context.Context, q node.Inspection) (node.Inspected, error)
	Watch(ctx context.Context, doc, since string) (Watcher, error)
	WatchRange(ctx context.Context, doc string, watch node.RangeWatch) (Watcher, error)
	CatchUp(ctx context.Context, q node.CatchUp) (node.CaughtUp, error)
	Propose(ctx context.Context, p node.Proposal) (node.Proposed, error)
	Decide(ctx context.Context, d node.Decision) (node.Decided, error)
	Suggestions(ctx context.Context, q node.ReviewListing) (node.Suggestions, error)
	Comment(ctx context.Context, c node.Comment) (node.Ack, error)
	Resolve(ctx context.Context, r node.Resolution) (node.Ack, error)
	Conflicts(ctx context.Context, q node.ReviewListing) (node.Conflicts, error)
	Comments(ctx context.Context, q node.ReviewListing) (node.Comments, error)
	History(ctx context.Context, q node.HistoryQuery) (node.HistoryPage, error)
	ReadPast(ctx context.Context, read node.PastRead) (node.Text, error)
	Restore(ctx context.Context, r node.Restoration) (node.Ack, error)
	Revert(ctx context.Context, r node.Reversion) (node.Reverted, error)
	Erase(ctx context.Context, doc string) error
	LegalHold(ctx context.Context, doc string, change node.LegalHoldChange) (held bool, err error)
	List(ctx context.Context, prefix, after string, limit int) ([]string, error)
	Summaries(ctx context.Context, docs []string) ([]node.Summary, error)
	SetTitle(ctx context.Context, t node.Titling) (node.Ack, error)

	ImportWord(ctx context.Context, doc string, author node.Author, file []byte) (node.Imported, error)
	ExportWord(ctx context.Context, q node.WordExport) (node.WordFile, error)
	Structure(ctx context.Context, q node.StructureQuery) (node.Structure, error)
	EditStructure(ctx context.Context, edit node.StructureEdit) (node.Ack, error)

	Pool(ctx context.Context, day time.Time) (node.Pool, error)
	Charges(ctx context.Context, day time.Time, visit func(node.Charge) error) error
	Period() time.Duration
	Reserve(ctx context.Context, r node.Reservation) (node.Hold, error)
	Release(ctx context.Context, doc, hold, owner string) error
	Holds(ctx context.Context, query node.HoldQuery) (node.HoldPage, error)
	ReleaseHoldsOf(ctx context.Context, chosen func(node.Holder) bool)
	SetLimit(ctx context.Context, limit int64) error

	gateway.Pool
	ChargesOf(ctx context.Context, doc string, day time.Time, visit func(node.Charge) error) error
	Budget(ctx context.Context, doc string) (node.Budget, error)
	SetBudget(ctx context.Context, doc string, limits node.Limits) error

	Broadcast(message []byte)
	Listen(hear func(message []byte))

	Status(ctx context.Context) node.Status
	Owner(doc string) node.Owner
	Retire(ctx context.Context, site string) error
	Override(ctx context.Context, site string) error
	Drain(ctx context.Context, drain bool) error
	CheckFullCopy() error
	CopyDisk(w io.Writer) error

	Policy() Policy
	Audit() AuditLog
}

// Watcher is what the API needs of a *node.Watcher.
type Watcher interface {
	Next(ctx context.Context) ([]feed.Chunk, error)
	Close()
}

type realNode struct{ *node.Node }

func (n realNode) Watch(ctx context.Context, doc, since string) (Watcher, error) {
	return n.Node.Watch(ctx, doc, since)
}

func (n realNode) WatchRange(ctx context.Context, doc string, watch node.RangeWatch) (Watcher, error) {
	return n.Node.WatchRange(ctx, doc, watch)
}

func (n realNode) Policy() Policy { return n.Node.Policy() }

func (n realNode) Audit() AuditLog { return n.Node.Audit() }

// Options configure the API.
type Options struct {
	// Verifier checks credentials. Without one there is no security: everyone is an administrator.
	Verifier *auth.Verifier
	// SignOn is nil unless the cluster has single sign-on, which needs a Verifier.
	SignOn *signon.Service
	// Origins are web origins to trust besides the cluster's own nodes.
	Origins []string
	// Providers are where model calls go.
	Providers gateway.Providers
}

// answerWithin leaves a second of the contract's five for connecting, and for the way back.
const answerWithin = 4 * time.Second

type server struct {
	Options
	node Node
	life context.Context // ends the streams and the background work
	mux  *http.ServeMux

	description func() ([]byte, error)

	policy       Policy
	audit        AuditLog
	metricsPages *metricsPages

	bodies      *memory.Pool
	largestBody int // that one caller can find room for
	members     *recent[[]member]
	agents      *agentTotals
	redlines    *turns.FairQueue
	ledgerSums  *turns.FairQueue
	gateway     *gateway.Gateway
	cursors     *rooms
	huge        *pacer
	shed        *pacer
}

// New serves a node's API. When ctx ends, so do its streams.
func New(ctx context.Context, n *node.Node, options Options) http.Handler {
	return newServer(ctx, realNode{n}, options)
}

func newServer(ctx context.Context, n Node, options Options) *server {
	s := &server{
		Options: options,
		node:    n,
		life:    ctx,
		bodies:  n.Bodies(),
		agents:  &agentTotals{},
		huge:    newHugePacer(),
		shed:    newShedPacer(),
		cursors: &rooms{byDoc: map[string]*room{}},
	}
	s.largestBody = s.bodies.Limit()/2 - 1
	s.redlines = newRedlineQueue()
	s.policy = n.Policy()
	s.ledgerSums = turns.NewFairQueue(1)
	s.gateway = gateway.New(ctx, n, n.Answers(), options.Providers)
	s.audit = n.Audit()
	s.metricsPages = newMetricsPages(prometheus.DefaultGatherer)
	s.members = &recent[[]member]{find: s.findMembers}
	s.description = sync.OnceValues(s.encodeDescription)
	s.mux = s.newMux()
	n.Listen(s.cursors.hear)
	if s.Verifier != nil {
		s.policy.Enforce(s.Verifier)
		go s.releaseRevokedHolds()
	}
	return s
}

func (s *server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		// Here rather than where the body is read, because net/http drains a refused one too.
		setReadDeadline(w, bodyWithin)
	}
	insistOnTLS(w, r)
	if s.admitBrowser(w, r) {
		s.mux.ServeHTTP(w, r)
	}
}

// Server has an express lane for edits, and the limits that keep slow clients from holding a node's memory.
func Server(handler http.Handler) *express.Server {
	plain := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 30 * time.Second, // also how long a client may keep a spare connection unused
		WriteTimeout:      time.Minute,      // streams extend it as they go
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          log.New(newSparingLog(), "", 0),
	}
	if s, ok := handler.(*server); ok && s.Verifier != nil {
		strangers := &anonymousLimiter{size: min(anonymousSlots, fileLimit()/4), grace: anonymousGrace}
		plain.ConnContext, plain.Handler = strangers.admit, strangers.serve(s, s.isGenuine)
	}
	return express.New(plain, isEdit)
}

func isEdit(path string) bool {
	return strings.HasPrefix(path, "/v1/docs/") && strings.HasSuffix(path, "/edits")
}
