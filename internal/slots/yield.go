package slots

import (
	"context"
	"runtime"
)

// Turnstile gives work a lower priority, which the runtime has no way to do. Only a few goroutines may be in it, and each
// stays until all that were waiting for a core have had one. So it costs nothing while cores are free, and the longer
// the wait for them, the fewer it lets through.
type Turnstile struct{ queue *FairQueue }

// placesPerCore lets a core take 200 pieces of work a second while the wait for it is 10 ms.
const placesPerCore = 2

func NewTurnstile() Turnstile { return Turnstile{NewFairQueue(placesPerCore * runtime.GOMAXPROCS(0))} }

// Pass returns once the named caller may go on, unless ctx ends first.
func (t Turnstile) Pass(ctx context.Context, name string) error {
	return t.queue.Run(ctx, name, func() error {
		runtime.Gosched()
		return nil
	})
}
