// Package follow tells clients what has changed across all documents: in pages, or as a stream.
package follow

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/events"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/slots"
)

// Ops is safe for concurrent use.
type Ops struct {
	node   *node.Runtime
	reader *events.Reader
	hub    *events.Hub
	pages  *slots.PerCaller
	heavy  slots.Turnstile // for streams with many events
}

// pagesAtOnce is for each name. Every shard works on a page, ahead of the edits that come meanwhile.
const pagesAtOnce = 4

// New attaches the part to a node that is starting.
func New(n *node.Runtime) *Ops {
	o := &Ops{node: n, pages: slots.NewPerCaller(pagesAtOnce), heavy: slots.NewTurnstile()}
	o.reader = events.NewReader(n.Life(), o.ask)
	o.hub = events.NewHub(o.reader, o.topicsOf)
	n.Attach(o)
	return o
}

// Metrics are the part's own.
func (o *Ops) Metrics() []prometheus.Collector {
	options := prometheus.GaugeOpts{Name: "quillmesh_event_streams", Help: "Streams of events that are open."}
	return []prometheus.Collector{prometheus.NewGaugeFunc(options, func() float64 { return float64(o.hub.Followers()) })}
}

// question is an events.Question, with the places of its own shards alone.
type question struct {
	Shards placement.Set
	After  map[mesh.Shard]change.Place `json:",omitempty"`
	Kinds  change.Kinds
	Limit  int
	First  mesh.Site
}

// ask is the events.Source.
func (o *Ops) ask(ctx context.Context, q events.Question) (answers []events.Answer, err error) {
	parts := node.Among(ctx, o.node, q.Shards, methodChanges, func(shards placement.Set) question {
		own := question{Shards: shards, After: map[mesh.Shard]change.Place{}, Kinds: q.Kinds, Limit: q.Limit, First: q.First}
		for shard := range shards.Each() {
			if q.After != nil {
				own.After[shard] = q.After[shard]
			}
		}
		return own
	})
	for _, p := range parts {
		if answers = append(answers, p.Answer...); p.Err != nil {
			err = node.InTime(p.Err)
		}
	}
	return answers, err
}

// changesHere counts ages back from when the question came, so that it needs no common clock.
// It leaves out a shard that cannot answer, unless another host may.
func (o *Ops) changesHere(ctx context.Context, q question) ([]events.Answer, error) {
	asked := o.node.Now()
	answers, err := node.EachHere(o.node, q.Shards, func(shard mesh.Shard, h *loop.Host) (events.Answer, error) {
		after, hasPlace := q.After[shard]
		query := document.ChangeQuery{After: after, Kinds: q.Kinds, Limit: max(q.Limit, 1), First: q.First % mesh.Sites}
		a, err := h.Call(ctx, &replica.Changes{ChangeQuery: query, Now: !hasPlace})
		if err != nil {
			return events.Answer{}, err
		}
		answer := events.Answer{Shard: shard, Age: max(asked.Sub(a.FreshAt), 0)}
		if shard == events.KeyShard && !hasPlace {
			answer.Key = new(events.Key(a.ChangePage.CursorKey()))
		}
		if answer.Page, err = a.ChangePage.Read(); errors.Is(err, document.ErrMoved) {
			return answer, loop.ErrGone
		} else if err != nil {
			return answer, problem.New(problem.Recovering, "this site cannot read what has changed: try another site, and tell the operator. %v", err)
		}
		return answer, nil
	})
	if len(answers) == 0 || node.Left(err) {
		return nil, err
	}
	return answers, nil
}

func (o *Ops) announceHere(ctx context.Context, doc string) error {
	_, err := o.node.Ask(ctx, mesh.ShardOf(doc), &replica.Announce{Doc: doc})
	return err
}

var errPagesQueued = problem.New(problem.Overloaded, "you have too many pages of events under way: try again shortly, or follow them as a stream")

// mostQueued leaves a page its time.
const mostQueued = 1500 * time.Millisecond

func (o *Ops) readInSlot(ctx context.Context, q *Query, after *events.Cursor, limit int) (events.Page, error) {
	queued, cancel := context.WithTimeout(ctx, mostQueued)
	defer cancel()
	free, err := o.pages.Take(queued, q.Caller)
	if err != nil {
		return events.Page{}, errPagesQueued
	}
	defer free()
	return o.reader.Read(ctx, after, o.filterOf(q), limit)
}
