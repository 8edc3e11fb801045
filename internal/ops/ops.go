// Package ops is all that clients can have a node do with documents and with the pool.
// Each part is a package that hides its state, and reaches the shards only through a node.Runtime.
//
// Every operation is safe for concurrent use and returns within about three and a half seconds, unless it says otherwise.
// Every error is a *problem.Error, or the context's own.
package ops

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/follow"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/past"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/ops/search"
	"quillmesh.dev/quillmesh/internal/ops/sheets"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/ops/watch"
	"quillmesh.dev/quillmesh/internal/ops/word"
)

// Service is a running node with its operations.
type Service struct {
	Node  *node.Node
	Table *dispatch.Table

	Docs    *docs.Ops
	Watch   *watch.Ops
	Follow  *follow.Ops
	Reviews *reviews.Ops
	Past    *past.Ops
	Sheets  *sheets.Ops
	Word    *word.Ops
	Tokens  *tokens.Ops
	Admin   *admin.Ops
	Search  *search.Ops
}

// Start starts a node. The caller must Close that.
func Start(config node.Config) (_ *Service, err error) {
	s := new(Service)
	if s.Node, err = node.Start(config, s.attach); err != nil {
		return nil, err
	}
	s.Table = dispatch.NewTable(s.Node.Runtime, s.Node, s.Node.Policy(), s.Docs, s.Watch, s.Follow, s.Reviews, s.Past, s.Sheets, s.Word, s.Tokens, s.Admin, s.Search)
	if !s.Table.Complete() {
		panic("an operation was declared for a part that is not in the table")
	}
	s.Node.Go(s.Admin.FollowRetention)
	s.Node.Go(s.Admin.KeepEndingErasedHolds)
	s.Node.Go(s.Search.KeepIndexing)
	return s, nil
}

func (s *Service) attach(n *node.Runtime) {
	work := heavy.New(n)
	s.Tokens = tokens.New(n)
	s.Docs = docs.New(n, work, s.Tokens)
	s.Watch = watch.New(n, work)
	s.Follow = follow.New(n)
	s.Reviews = reviews.New(n, work, s.Docs)
	s.Past = past.New(n, work, s.Docs, s.Reviews)
	s.Word = word.New(n, work, s.Docs, s.Past)
	s.Sheets = sheets.New(n, work, s.Docs, s.Reviews, s.Past, s.Word)
	s.Admin = admin.New(n, s.Tokens)
	s.Search = search.New(n, s.Word.ToCheck)
}

// Metrics are those of the node and of the parts.
func (s *Service) Metrics() []prometheus.Collector {
	return append(slices.Concat(s.Watch.Metrics(), s.Follow.Metrics(), s.Search.Metrics()), s.Node.Metrics())
}
