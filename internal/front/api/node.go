package api

import (
	"context"
	"io"
	"time"

	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/past"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/ops/watch"
	"quillmesh.dev/quillmesh/internal/ops/word"
)

// Node is what the API needs of an *ops.Service. It is an interface only so that this package's tests can run without a cluster.
type Node interface {
	documentNode
	reviewNode
	historyNode
	wordNode
	poolNode
	operatedNode

	Site() string
	Name() string
	Ready() bool
	Bodies() *memory.Pool
	Answers() *memory.Pool
	Policy() Policy
	Audit() AuditLog

	Broadcast(message []byte)
	Listen(hear func(message []byte))
}

// documentNode creates, lists, reads, edits and erases documents.
type documentNode interface {
	Create(ctx context.Context, doc string) (docs.Created, error)
	List(ctx context.Context, prefix, after string, limit int) ([]string, error)
	Summaries(ctx context.Context, docs []string) ([]docs.Summary, error)
	SetTitle(ctx context.Context, t docs.Titling) (docs.Ack, error)
	Erase(ctx context.Context, doc string) error
	LegalHold(ctx context.Context, doc string, change admin.LegalHoldChange) (held bool, err error)

	Edit(ctx context.Context, edit docs.Edit) (docs.Ack, error)
	Edits(ctx context.Context, edits []docs.Edit) []docs.Outcome

	Staleness(ctx context.Context, doc string, fresh bool) (time.Duration, error)
	Read(ctx context.Context, read docs.Read) (docs.Text, error)
	Inspect(ctx context.Context, q docs.Inspection) (docs.Inspected, error)
	Watch(ctx context.Context, doc, since string) (Watcher, error)
	WatchRange(ctx context.Context, doc string, watch watch.RangeWatch) (Watcher, error)
	CatchUp(ctx context.Context, q docs.CatchUp) (docs.CaughtUp, error)
}

// reviewNode keeps suggestions, conflicts and comments.
type reviewNode interface {
	Propose(ctx context.Context, p reviews.Proposal) (reviews.Proposed, error)
	Decide(ctx context.Context, d reviews.Decision) (reviews.Decided, error)
	Suggestions(ctx context.Context, q reviews.ReviewListing) (reviews.Suggestions, error)
	Conflicts(ctx context.Context, q reviews.ReviewListing) (reviews.Conflicts, error)
	Comment(ctx context.Context, c reviews.Comment) (docs.Ack, error)
	Resolve(ctx context.Context, r reviews.Resolution) (docs.Ack, error)
	Comments(ctx context.Context, q reviews.ReviewListing) (reviews.Comments, error)
}

// historyNode says who changed what, and undoes changes.
type historyNode interface {
	IsReused(ctx context.Context, r past.OldReplace) (bool, error)
	History(ctx context.Context, q past.HistoryQuery) (past.HistoryPage, error)
	ReadPast(ctx context.Context, read past.PastRead) (docs.Text, error)
	Restore(ctx context.Context, r past.Restoration) (docs.Ack, error)
	Revert(ctx context.Context, r past.Reversion) (past.Reverted, error)
}

// wordNode converts Word files, and keeps their formatting.
type wordNode interface {
	ImportWord(ctx context.Context, doc string, author docs.Author, file []byte, markNames bool) (word.Imported, error)
	ExportWord(ctx context.Context, q word.WordExport) (word.WordFile, error)
	Structure(ctx context.Context, q word.StructureQuery) (word.Structure, error)
	EditStructure(ctx context.Context, edit word.StructureEdit) (docs.Ack, error)
}

// poolNode accounts for tokens.
type poolNode interface {
	gateway.Pool
	Pool(ctx context.Context, day time.Time) (tokens.Pool, error)
	Period() time.Duration
	SetLimit(ctx context.Context, limit int64) error
	Charges(ctx context.Context, day time.Time, visit func(tokens.Charge) error) error
	ChargesBeside(ctx context.Context, doc string, day time.Time, visit func(tokens.Charge) error) error
	Budget(ctx context.Context, doc string) (tokens.Budget, error)
	SetBudget(ctx context.Context, doc string, limits tokens.Limits) error

	Reserve(ctx context.Context, r tokens.Reservation) (tokens.Hold, error)
	Release(ctx context.Context, doc, hold, owner string) error
	Holds(ctx context.Context, query tokens.HoldQuery) (tokens.HoldPage, error)
	ReleaseHoldsOf(ctx context.Context, chosen func(tokens.Holder) bool)
}

// operatedNode is what an operator sees of the cluster, and can do to it.
type operatedNode interface {
	Status(ctx context.Context) node.Status
	Owner(doc string) node.Owner
	Retire(ctx context.Context, site string) error
	Override(ctx context.Context, site string) error
	Drain(ctx context.Context, drain bool) error
	CopyDisk(ctx context.Context, w io.Writer) error
}

// Watcher is what the API needs of a *watch.Watcher.
type Watcher interface {
	Next(ctx context.Context) ([]feed.Chunk, error)
	Close()
}

// Each part is embedded under a name of its own.
type (
	docsOps    = docs.Ops
	reviewsOps = reviews.Ops
	pastOps    = past.Ops
	wordOps    = word.Ops
	tokensOps  = tokens.Ops
	adminOps   = admin.Ops
)

type realNode struct {
	*node.Node
	*docsOps
	*reviewsOps
	*pastOps
	*wordOps
	*tokensOps
	*adminOps
	watching *watch.Ops
}

func (n realNode) Watch(ctx context.Context, doc, since string) (Watcher, error) {
	return n.watching.Watch(ctx, doc, since)
}

func (n realNode) WatchRange(ctx context.Context, doc string, watch watch.RangeWatch) (Watcher, error) {
	return n.watching.WatchRange(ctx, doc, watch)
}

func (n realNode) Policy() Policy { return n.Node.Policy() }

func (n realNode) Audit() AuditLog { return n.Node.Audit() }
