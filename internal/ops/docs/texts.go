package docs

import (
	"context"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
)

const (
	keepText = 2 * time.Second
)

// texts renders each large document once for all who asked while it was last being rendered.
type texts struct {
	mu    sync.Mutex
	byDoc map[string]*rendered
}

type rendered struct {
	slot     chan struct{} // held for the rest
	timeline document.Timeline
	vector   mesh.Vector
	text     Text
	askedAt  time.Time // if another site was
	expiry   *time.Timer
}

// whole returns a document's text, at the version of an answer or a later one.
func (ts *texts) whole(ctx context.Context, o *Ops, doc string, a loop.Answer) (t Text, err error) {
	r := ts.of(doc)
	select {
	case r.slot <- struct{}{}:
	default:
		freshAt := a.FreshAt
		select {
		case r.slot <- struct{}{}:
		case <-ctx.Done():
			return Text{}, ctx.Err()
		}
		if !r.includes(a.Reading) {
			// Others wait too, and only the newest version is sure to suit them all.
			a, err = o.node.Ask(ctx, mesh.ShardOf(doc), &replica.Read{Doc: doc, After: a.Version})
			a.FreshAt = max(a.FreshAt, freshAt)
			if err == nil {
				defer a.Reading.Text.Release()
			}
		}
	}
	defer func() { <-r.slot }()
	if err != nil {
		return Text{}, err
	}
	if !r.includes(a.Reading) {
		r.text = Text{} // There may be no room for both.
		if t, err = o.render(ctx, a, 0, a.Reading.Text.Len(a.Reading.At), Read{}); err != nil {
			return Text{}, err
		}
		r.timeline, r.vector, r.text = a.Reading.Timeline, a.Reading.At, t
	}
	if asOf := o.node.TimeOf(a.FreshAt); asOf.After(r.text.AsOf) {
		r.text.AsOf = asOf
	}
	return r.text, nil
}

// includes is false across timelines, since this node may have set aside the history that it rendered.
func (r *rendered) includes(reading *replica.Reading) bool {
	return r.text.Version != "" && r.timeline == reading.Timeline && r.vector.Includes(reading.At)
}

func (ts *texts) of(doc string) *rendered {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if r := ts.byDoc[doc]; r != nil {
		r.expiry.Reset(keepText)
		return r
	}
	if ts.byDoc == nil {
		ts.byDoc = map[string]*rendered{}
	}
	ts.byDoc[doc] = &rendered{slot: make(chan struct{}, 1), expiry: time.AfterFunc(keepText, func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		delete(ts.byDoc, doc)
	})}
	return ts.byDoc[doc]
}
