package follow

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/node/events"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Event says that a document has had one or more changes of a kind.
type Event struct {
	Kind    string `json:"kind" jsonschema:"created, changed, comment, suggestion, decision, turn, erased, or reset"`
	Doc     string `json:"doc,omitzero" jsonschema:"absent from a reset"`
	Matter  string `json:"matter,omitzero"`
	Version string `json:"version,omitzero" jsonschema:"has the change: read with this as after. An erased document has none"`
}

// Reset is the kind of event which says that history may have been wound back. It is about no one document, and passes every filter.
const Reset = "reset"

// Page is some events.
type Page struct {
	Events []Event
	// Next spells the cursor that has passed them.
	Next func() string
	More bool
	// AsOf is as in an events.Page.
	AsOf time.Time
}

func (o *Ops) pageOf(found events.Page) Page {
	page := Page{Next: func() string { return o.reader.Seal(found.Next) }, More: found.More, AsOf: found.AsOf}
	page.Events = make([]Event, 0, len(found.Changes))
	if found.Reset {
		page.Events = append(page.Events, Event{Kind: Reset})
	}
	for _, c := range found.Changes {
		page.Events = append(page.Events, Event{c.Kind.String(), c.Doc, o.matters().MatterOf(c.Doc), c.Version})
	}
	return page
}

// start gives an empty page that ends where a query begins.
func (o *Ops) start(ctx context.Context, q *Query) (events.Page, error) {
	if why := o.node.Require(wire.Events); why != nil {
		return events.Page{}, why
	}
	if q.After == "" {
		return o.reader.Now(ctx)
	}
	after, err := o.reader.Open(ctx, q.After)
	return events.Page{Next: after}, err
}

func (o *Ops) page(ctx context.Context, q Query) (Page, error) {
	found, err := o.start(ctx, &q)
	if err == nil && q.After != "" {
		found, err = o.readInSlot(ctx, &q, found.Next, q.Limit)
	}
	return o.pageOf(found), err
}

// Stream gives a query's events as they come. It is for one goroutine.
type Stream interface {
	// Wake is signalled when Take may have events. It is at the start.
	Wake() <-chan struct{}
	// Take gives those that have come since the last call, if any. After an error it gives none, and may be called again.
	Take(context.Context) (Page, error)
	Close()
}

type stream struct {
	*events.Follower
	ops   *Ops
	query Query
	// isHeavy says that its last page was large. Many such streams can want more than all the node's cores, so they give way to edits.
	isHeavy bool
}

const (
	heavyPage = 16
	// givesWayFor leaves time for a page. A stream that waits longer is put off, so that it can still send its statuses.
	givesWayFor = 2 * time.Second
)

func (o *Ops) stream(ctx context.Context, q Query) (Stream, error) {
	start, err := o.start(ctx, &q)
	if err != nil {
		return nil, err
	}
	s := &stream{ops: o, query: q}
	s.Follower = o.hub.Follow(start.Next, q.topics(), o.filterOf(&s.query))
	return s, nil
}

func (s *stream) Take(ctx context.Context) (Page, error) {
	due := time.Now().Add(dispatch.AnswerWithin)
	if s.isHeavy {
		waiting, cancel := context.WithTimeout(ctx, givesWayFor)
		defer cancel()
		if err := s.ops.heavy.Pass(waiting, s.query.Caller); err != nil {
			return s.ops.pageOf(s.PutOff()), err
		}
	}
	found, err := s.Follower.Take(func(after *events.Cursor, limit int) (events.Page, error) {
		ctx, cancel := context.WithDeadline(ctx, due)
		defer cancel()
		return s.ops.readInSlot(ctx, &s.query, after, limit)
	})
	s.isHeavy = len(found.Changes) >= heavyPage || found.More
	return s.ops.pageOf(found), err
}
