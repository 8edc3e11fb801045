package node

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/replica"
)

const (
	// smallText is as many code points as can be rendered without taking turns.
	smallText  = 64 << 10
	keepText   = 2 * time.Second
	readWithin = 3400 * time.Millisecond
)

// renderers keeps large reads to a quarter of the cores, and leaves the rest to edits.
var renderers = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

var errReadsQueued = problem.New(problem.Overloaded, "too many large reads are queued here: read a range, or try again shortly")

func rendering(ctx context.Context, size int, render func()) error {
	if size > smallText {
		select {
		case renderers <- struct{}{}:
			defer func() { <-renderers }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	render()
	return nil
}

func inTime(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return errReadsQueued
	}
	return err
}

// texts renders each large document once for all who asked while it was last being rendered.
type texts struct {
	mu    sync.Mutex
	byDoc map[string]*rendered
}

type rendered struct {
	turn   chan struct{} // held for the rest
	vector mesh.Vector
	text   Text
	expiry *time.Timer
}

// whole returns a document's text, at the version of an answer or a later one.
func (ts *texts) whole(ctx context.Context, n *Node, doc string, a loop.Answer) (t Text, err error) {
	r := ts.of(doc)
	select {
	case r.turn <- struct{}{}:
	default:
		wanted, freshAt := a.View.At, a.FreshAt
		select {
		case r.turn <- struct{}{}:
		case <-ctx.Done():
			return Text{}, ctx.Err()
		}
		if !r.includes(wanted) {
			// Others wait too, and only the newest version is sure to suit them all.
			a, err = n.ask(ctx, mesh.ShardOf(doc), &replica.Read{Doc: doc, After: a.Version})
			if a.FreshAt = max(a.FreshAt, freshAt); err == nil {
				defer a.View.Text.Release()
			}
		}
	}
	defer func() { <-r.turn }()
	if err != nil {
		return Text{}, err
	}
	if !r.includes(a.View.At) {
		if t, err = n.render(ctx, a, 0, a.View.Text.Len(a.View.At), false); err != nil {
			return Text{}, err
		}
		r.vector, r.text = a.View.At, t
	}
	if asOf := n.clock.timeOf(a.FreshAt); asOf.After(r.text.asOf) {
		r.text.asOf = asOf
	}
	return r.text, nil
}

func (r *rendered) includes(v mesh.Vector) bool { return r.text.Version != "" && r.vector.Includes(v) }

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
	ts.byDoc[doc] = &rendered{turn: make(chan struct{}, 1), expiry: time.AfterFunc(keepText, func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		delete(ts.byDoc, doc)
	})}
	return ts.byDoc[doc]
}
