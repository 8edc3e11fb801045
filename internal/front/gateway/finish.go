package gateway

import (
	"context"

	"quillmesh.dev/quillmesh/internal/problem"
)

var errStopping = problem.New(problem.Recovering, "this node is stopping, and nothing was charged: call the model at another")

// admit counts a call until its cost has been reported, unless the node is stopping.
func (g *Gateway) admit() bool {
	g.admitting.Lock()
	defer g.admitting.Unlock()
	if !g.finishing {
		g.unfinished.Add(1)
	}
	return !g.finishing
}

// Finish takes no more calls, and waits until those that are open have ended and been reported, or ctx ends.
func (g *Gateway) Finish(ctx context.Context) {
	g.admitting.Lock()
	g.finishing = true
	g.admitting.Unlock()
	ctx, finished := context.WithCancel(ctx)
	go func() {
		g.unfinished.Wait()
		if g.register.hasWithdrawn() { // The next run could not tell such a call from one that was made.
			g.sweep(ctx)
		}
		finished()
	}()
	<-ctx.Done()
}
