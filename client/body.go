package client

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/client/lookout"
)

// A body is an answer that may take as long as it likes, but is given up when the node is silent for the client's patience.
// Before it begins, and between a watch's events, it is given up as soon as another node is quicker to say that it is ready.
// Not so midway: the question would queue behind it on a slow line, and what has come would be thrown away.
type body struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	client   *Client
	node     string
	patience time.Duration // between two parts of the answer
	isWatch  bool
	isAtRest bool // a watch's last part ended an event
	stream   io.ReadCloser
	stale    bool // as the answer's header says
	etag     ETag
	date     string // the answer's header
	endMark  string // the last line of a whole answer, if the header gives one

	mu       sync.Mutex
	doubt    *time.Timer
	deadline *time.Timer
	wait     int // counts the beginnings and ends of waits
}

// newBody starts the wait for an answer, which cannot begin while the request is still being sent.
func (c *Client) newBody(ctx context.Context, node string, sending time.Duration) *body {
	b := &body{client: c, node: node, patience: c.patience}
	b.ctx, b.cancel = context.WithCancelCause(ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.deadline = time.AfterFunc(sending+c.patience, func() { b.cancel(fmt.Errorf("no answer for %v", c.patience)) })
	b.doubt = time.AfterFunc(lookout.Overdue, b.judge)
	b.wait = 1
	return b
}

// judge is run while a wait is overdue.
func (b *body) judge() {
	b.mu.Lock()
	wait := b.wait
	b.mu.Unlock()
	if hasEnded := wait%2 == 0; hasEnded {
		return
	}
	verdict := b.client.lookout.Judge(b.node)
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.wait != wait:
	case verdict.Winner == "":
		b.doubt.Reset(lookout.Overdue)
	default:
		why := fmt.Errorf("%s is silent or not ready, and %s is ready", b.node, verdict.Winner)
		for _, loser := range verdict.Losers {
			b.client.report(loser, why)
		}
		b.client.report(verdict.Winner, nil)
		b.cancel(why)
	}
}

func (b *body) beginWait() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wait++
	if b.isAtRest {
		b.doubt.Reset(lookout.OverdueInWatch)
	}
	b.deadline.Reset(b.patience)
}

func (b *body) endWait() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.wait += b.wait % 2
	b.doubt.Stop()
	b.deadline.Stop()
}

func (b *body) Read(p []byte) (int, error) {
	b.beginWait()
	defer b.endWait() // Our caller's own pauses are not the node's silence.
	n, err := b.stream.Read(p)
	b.isAtRest = b.isWatch && n > 0 && p[n-1] == '\n'
	if b.isAtRest {
		b.client.standBy(b.node)
	}
	return n, err
}

func (b *body) Close() error {
	b.endWait()
	defer b.cancel(nil)
	if b.stream == nil {
		return nil
	}
	return b.stream.Close()
}
