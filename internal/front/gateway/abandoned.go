package gateway

import (
	"context"
	"crypto/sha256"
	"sync"

	"quillmesh.dev/quillmesh/internal/problem"
)

// A proxy that gives up on a slow call answers 504, and the SDKs then repeat the call by themselves.
// Each repeat would be charged, and given up in the same way. So one is refused while the first attempt is still running here.

var errAbandoned = problem.New(problem.BadRequest, "the first attempt of this call was cut off, as by a proxy's time limit, and is still running and will be charged: "+
	"make the call again as a stream, or have the operator raise that limit")

// attempt is the same for a call and its repeats.
type attempt struct {
	doc, agent string
	body       [sha256.Size]byte
}

// abandoned holds the calls that are running, and whose agents have been cut off.
type abandoned struct{ byAttempt sync.Map }

// watch notes it if a call is abandoned before ended is called.
func (a *abandoned) watch(c *call) (ended func()) {
	attempt, noted := c.attempt, make(chan struct{})
	stop := context.AfterFunc(c.Context, func() {
		a.byAttempt.Store(attempt, c)
		close(noted)
	})
	return func() {
		if !stop() {
			<-noted
			a.byAttempt.CompareAndDelete(attempt, c)
		}
	}
}

// isRepeatedBy goes by a header that both providers' SDKs send. A call that an agent makes again on purpose has 0 there.
func (a *abandoned) isRepeatedBy(c *call) bool {
	retries := c.Header.Get("X-Stainless-Retry-Count")
	_, running := a.byAttempt.Load(c.attempt)
	return running && retries != "" && retries != "0"
}
