package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// Edits are pooled only when they crowd: while manyInFlight are unanswered at a node,
// requests to it leave batchGap apart, and each takes all the edits that have gathered.
const (
	manyInFlight = 8
	batchGap     = 2 * time.Millisecond
	maxBatch     = 1000
	// largeEdit is the size from which an edit goes alone. A full batch of smaller ones fits in a request.
	largeEdit = 8 << 10
)

// A batcher carries edits to one node, several in a request when they crowd.
type batcher struct {
	client *Client
	node   string

	mu       sync.Mutex
	inFlight int       // edits that are waiting or sent
	sentAt   time.Time // when the last request left
	waiting  []*pooledEdit
}

// A pooledEdit is one attempt at an edit, which waits for its batch's answer.
type pooledEdit struct {
	ctx  context.Context
	body json.RawMessage
	done chan struct{}

	ack   Ack
	err   error
	alone bool // the batch was refused as a whole, so the edit must be sent by itself
}

// send makes one attempt at an edit.
func (b *batcher) send(ctx context.Context, doc string, edit Edit) (ack Ack, err error) {
	e, err := b.enter(ctx, doc, edit)
	if err != nil {
		return Ack{}, err
	}
	defer b.leave()
	if e != nil {
		select {
		case <-e.done:
		case <-ctx.Done():
			return Ack{}, ctx.Err()
		}
		if !e.alone {
			return e.ack, e.err
		}
	}
	err = b.client.callAt(ctx, b.node, request{method: http.MethodPost, path: docPath(doc) + "/edits", body: edit}, &ack)
	return ack, err
}

// enter counts an edit as in flight, and adds it to the next batch. It returns nil for one that is to go at once, alone.
func (b *batcher) enter(ctx context.Context, doc string, edit Edit) (*pooledEdit, error) {
	var body bytes.Buffer
	err := encode(&body, struct {
		Doc string `json:"doc"`
		Edit
	}{doc, edit})
	if err != nil {
		return nil, badRequest(err.Error())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.inFlight++
	untilNext := batchGap - time.Since(b.sentAt)
	crowded := len(b.waiting) > 0 || b.inFlight > manyInFlight && untilNext > 0
	if !crowded || body.Len() >= largeEdit {
		b.sentAt = time.Now()
		return nil, nil
	}
	e := &pooledEdit{ctx: ctx, body: body.Bytes(), done: make(chan struct{})}
	b.waiting = append(b.waiting, e)
	switch len(b.waiting) {
	case 1:
		time.AfterFunc(untilNext, b.flush)
	case maxBatch:
		go b.post(b.waiting)
		b.waiting = nil
	}
	return e, nil
}

func (b *batcher) leave() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.inFlight--
}

func (b *batcher) flush() {
	b.mu.Lock()
	batch := b.waiting
	b.waiting, b.sentAt = nil, time.Now()
	b.mu.Unlock()
	b.post(batch)
}

// post sends a batch, and hands out its results. No one caller's context may end it.
func (b *batcher) post(batch []*pooledEdit) {
	var wanted []*pooledEdit
	var body struct {
		Edits []json.RawMessage `json:"edits"`
	}
	for _, e := range batch {
		if e.ctx.Err() == nil {
			wanted, body.Edits = append(wanted, e), append(body.Edits, e.body)
		}
	}
	if len(wanted) == 0 {
		return
	}
	var answer struct{ Results []batchResult }
	err := b.client.callAt(context.Background(), b.node, request{method: http.MethodPost, path: "/v1/edits", body: body}, &answer)
	if err == nil && len(answer.Results) != len(wanted) {
		err = fmt.Errorf("%s gave %d results for %d edits", b.node, len(answer.Results), len(wanted))
	}
	for i, e := range wanted {
		switch {
		case err == nil:
			e.ack, e.err = answer.Results[i].outcome(b.node)
		case final(err) != nil: // An older node has no batches, for one.
			e.alone = true
		default:
			e.err = err
		}
		close(e.done)
	}
}

type batchResult struct {
	Ack
	Status     int    `json:"status"`
	Code       string `json:"code"`
	Detail     string `json:"detail"`
	Cap        string `json:"cap"`
	RetryAfter int    `json:"retry_after"`
}

func (r *batchResult) outcome(node string) (Ack, error) {
	if r.Status < 300 {
		return r.Ack, nil
	}
	refusal := &Error{Status: r.Status, Code: r.Code, Detail: r.Detail, Cap: r.Cap, RetryAfter: time.Duration(r.RetryAfter) * time.Second}
	return Ack{}, fmt.Errorf("%s: %w", node, refusal)
}
