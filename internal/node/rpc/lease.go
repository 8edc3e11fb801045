package rpc

import (
	"context"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

// Lease is the time for which the sender of a request has promised not to tell anybody that the request has failed.
// The sender grants the first part with the request. While it still waits, it renews that for the rest of its call.
type Lease struct {
	exchange *Exchange
	call     incoming

	renewal sync.Once

	mu           sync.Mutex
	until        time.Time
	asked, final bool // for the renewal; it has come, or will not
}

type incomingKey struct{}

// incoming names a request that is being served.
type incoming struct {
	from string
	id   uint64
}

// LeaseOf gives the lease of a handler's request, whose first part ends at some time.
func (x *Exchange) LeaseOf(ctx context.Context, until time.Time) *Lease {
	return &Lease{exchange: x, call: ctx.Value(incomingKey{}).(incoming), until: until}
}

// Holds reports whether the lease runs now and, if not, whether it may again. It does not block.
func (l *Lease) Holds() (holds, mayBeRenewed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if holds = time.Now().Before(l.until); !holds && !l.asked {
		l.asked = true
		go l.Renew()
	}
	return holds, !l.final
}

// Renew waits for the renewal, and returns the lease's end.
func (l *Lease) Renew() time.Time {
	l.renewal.Do(l.renew)
	return l.until
}

// renew counts the time that is left from before it asked, so the lease ends here no later than at the sender.
func (l *Lease) renew() {
	ctx, cancel := context.WithTimeout(l.exchange.ctx, Within)
	defer cancel()
	var until time.Time
	for err := error(ErrUnreachable); err == ErrUnreachable && ctx.Err() == nil; { // A process that has just woken may take its own silence for the other's.
		var answer *wire.Reader
		asked := time.Now()
		if answer, err = l.exchange.call(ctx, kindQuery, l.call.from, Options{}, func(w *wire.Writer) { w.Fixed64(l.call.id) }); err == nil {
			until = asked.Add(time.Duration(answer.Int()))
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.until, l.final = until, true
}

func (x *Exchange) answerQuery(from string, id, request uint64) {
	var left time.Duration
	x.mu.Lock()
	if w := x.waiting[request]; w.to == from && w.LeasedUntil != nil {
		if left = time.Until(w.due); w.due.After(*w.LeasedUntil) {
			*w.LeasedUntil = w.due
		}
	}
	x.mu.Unlock()
	answer := begin(kindAnswer, id)
	answer.Int(int64(left))
	x.send(from, answer)
}
