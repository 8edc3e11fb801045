package rpc

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

// queryWithin is how long a request is held up for a sender that does not say whether it waits.
const queryWithin = 500 * time.Millisecond

type lateKey struct{}

type lateCall struct {
	exchange *Exchange
	from     string
	id       uint64
}

// IsAbandoned reports whether the sender of a handler's request is known to have given up on it. It asks only if the request came by ReceiveLate.
func IsAbandoned(ctx context.Context) bool {
	call, isLate := ctx.Value(lateKey{}).(lateCall)
	if !isLate {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, queryWithin)
	defer cancel()
	for {
		answer, err := call.exchange.call(ctx, kindQuery, call.from, nil, func(w *wire.Writer) { w.Fixed64(call.id) })
		if err != ErrUnreachable { // A process that has just woken may take its own silence for the other's.
			return err == nil && !answer.Bool()
		}
	}
}

func (x *Exchange) answerQuery(from string, id, request uint64) {
	x.mu.Lock()
	_, waits := x.waiting[request]
	x.mu.Unlock()
	answer := begin(kindAnswer, id)
	answer.Bool(waits)
	x.send(from, answer)
}
