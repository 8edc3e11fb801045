package gateway

import (
	"context"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// traceSending gives a function for after a request has failed. That is false only if no attempt was written to its end, so no model can have run.
func traceSending(ctx context.Context) (_ context.Context, wasSent func() bool) {
	var unbroken atomic.Int32 // attempts
	ended := make(chan struct{}, 1)
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { unbroken.Add(1) },
		WroteRequest: func(info httptrace.WroteRequestInfo) {
			if info.Err != nil {
				unbroken.Add(-1)
			}
			select {
			case ended <- struct{}{}:
			default:
			}
		},
	})
	return ctx, func() bool {
		if unbroken.Load() > 0 { // The reader may have found the connection closed before the writer has.
			select {
			case <-ended:
			case <-time.After(lastWords):
			}
		}
		return unbroken.Load() > 0
	}
}
