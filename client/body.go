package client

import (
	"context"
	"fmt"
	"io"
	"time"
)

// A body is an answer that may take as long as it likes, but is given up when the node falls silent.
type body struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	patience time.Duration
	timer    *time.Timer
	stream   io.ReadCloser
	stale    bool // as the answer's header says
	etag     ETag
	endMark  string // the last line of a whole answer, if the header gives one
}

// newBody starts the wait for an answer, which cannot begin while the request is still being sent.
func newBody(ctx context.Context, sending, patience time.Duration) *body {
	b := &body{patience: patience}
	b.ctx, b.cancel = context.WithCancelCause(ctx)
	b.timer = time.AfterFunc(sending+patience, func() { b.cancel(fmt.Errorf("no answer for %v", patience)) })
	return b
}

func (b *body) Read(p []byte) (int, error) {
	b.timer.Reset(b.patience)
	defer b.timer.Stop() // Our caller's own pauses are not the node's silence.
	return b.stream.Read(p)
}

func (b *body) Close() error {
	b.timer.Stop()
	defer b.cancel(nil)
	if b.stream == nil {
		return nil
	}
	return b.stream.Close()
}
