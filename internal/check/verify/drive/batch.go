package drive

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

const (
	gatherFor = 20 * time.Millisecond
	maxBatch  = 1000
	// largeInsert is the size from which an edit goes alone, so that no batch is too large.
	largeInsert = 4 << 10
)

// batches gathers edits for each node.
type batches struct {
	mu   sync.Mutex
	open map[int]*batch
}

type batch struct {
	Edits []batchedEdit `json:"edits"`

	done     chan struct{}
	attempts []record.Attempt
}

type batchedEdit struct {
	Doc string `json:"doc"`
	record.Request
}

func fitsBatch(request record.Request) bool {
	size := 0
	for _, p := range request.Patches {
		size += 40 + len(p.Insert)
	}
	return request.Quote == nil && size < largeInsert
}

// postInBatch sends an edit once, with the others that come for that node at about the same time.
// A client that hangs up meanwhile learns nothing, and its edit still goes.
func (r *Round) postInBatch(ctx context.Context, node int, doc string, request record.Request) record.Attempt {
	came := r.Now()
	b, index := r.join(node, batchedEdit{doc, request})
	select {
	case <-b.done:
		return b.attempts[index]
	case <-ctx.Done():
		return record.Attempt{Call: record.Call{Node: node, Sent: came, Done: r.Now(), TimedOut: errors.Is(ctx.Err(), context.DeadlineExceeded)}}
	}
}

func (r *Round) join(node int, edit batchedEdit) (b *batch, index int) {
	all := &r.batches
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.open == nil {
		all.open = map[int]*batch{}
	}
	b = all.open[node]
	if b == nil || len(b.Edits) == maxBatch {
		b = &batch{done: make(chan struct{})}
		all.open[node] = b
		time.AfterFunc(gatherFor, func() {
			all.mu.Lock()
			if all.open[node] == b {
				delete(all.open, node)
			}
			all.mu.Unlock()
			r.sendBatch(node, b)
		})
	}
	b.Edits = append(b.Edits, edit)
	return b, len(b.Edits) - 1
}

// sendBatch records each result as if it were the answer to that edit alone.
func (r *Round) sendBatch(node int, b *batch) {
	defer close(b.done)
	var answer struct {
		Results []struct {
			record.Ack
			Status       int
			Code, Detail string
			RetryAfter   int `json:"retry_after"`
		}
	}
	whole := r.call(context.Background(), node, http.MethodPost, "/v1/edits", b, &answer)
	if whole.OK() && len(answer.Results) != len(b.Edits) {
		whole.Status, whole.Code = -whole.Status, "not a result for each edit"
	}
	for i := range b.Edits {
		a := record.Attempt{Call: whole, Batched: true}
		if whole.OK() {
			result := answer.Results[i]
			a.Ack, a.Status, a.Code, a.RetryAfter = result.Ack, result.Status, result.Code, result.RetryAfter > 0
			if a.Status != http.StatusTooManyRequests && a.Status != http.StatusServiceUnavailable {
				a.Detail = result.Detail
			}
		}
		b.attempts = append(b.attempts, a)
	}
}
