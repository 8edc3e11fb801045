// Package search answers across documents: which have some words, what is open in each, and which need somebody.
//
// Each node indexes the shards that it hosts, by following their changes. The law: a document's entry in the index is of its newest text,
// or the document is among those that wait, or its shard is behind. An answer that could depend on either of those says that it is partial.
package search

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/index"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/slots"
)

// What clients can ask for.
var (
	WordsOp = dispatch.Declare(dispatch.Reads, (*Ops).words)
	NeedsOp = dispatch.Declare(dispatch.Reads, (*Ops).needs)
	OpenOp  = dispatch.Declare(dispatch.Reads, (*Ops).open)
)

// What the nodes of a site ask of each other for this package.
var (
	methodCandidates = node.Declare(220, (*Ops).candidatesHere)
	methodMatch      = node.Declare(221, (*Ops).matchHere)
	methodOpen       = node.Declare(222, (*Ops).openHere)
)

// ToCheck lists the items of a reading of a document, as heavy work of a caller's.
type ToCheck func(ctx context.Context, doc, caller string, r *replica.Reading) ([]read.Item, error)

// Ops is safe for concurrent use.
type Ops struct {
	node     *node.Runtime
	toCheck  ToCheck
	searches *slots.PerCaller

	index   *index.Index
	shards  [mesh.Shards]backlog
	loaded  chan struct{} // closed once the shards have their bookmarks
	askedAt atomic.Int64  // the mesh.Instant at which an answer last needed the index
	indexed prometheus.Counter
}

// searchesAtOnce is for each name.
const searchesAtOnce = 2

// New attaches the part to a node that is starting. The caller must run KeepIndexing.
func New(n *node.Runtime, toCheck ToCheck) *Ops {
	o := &Ops{node: n, toCheck: toCheck, searches: slots.NewPerCaller(searchesAtOnce), index: n.NewIndex(), loaded: make(chan struct{})}
	o.indexed = prometheus.NewCounter(prometheus.CounterOpts{Name: "quillmesh_search_indexed_total", Help: "Times that a document has been read for the index of words."})
	for shard := range o.shards {
		o.shards[shard].shard, o.shards[shard].reading = mesh.Shard(shard), make(chan struct{}, 1)
	}
	n.Attach(o)
	return o
}

// Metrics are the part's own.
func (o *Ops) Metrics() []prometheus.Collector { return []prometheus.Collector{o.indexed} }
