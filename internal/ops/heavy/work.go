// Package heavy bounds the work that is much larger than the request for it: long texts, histories and structures.
// Callers take turns at the cores, and what they make counts against their share of the node's memory.
package heavy

import (
	"context"
	"runtime"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/slots"
)

// Work is the heavy work of one node.
type Work struct {
	node  *node.Runtime
	slots *slots.PerCaller
}

// New keeps each caller's heavy work to a quarter of the cores.
func New(n *node.Runtime) *Work {
	return &Work{n, slots.NewPerCaller(max(1, runtime.GOMAXPROCS(0)/4))}
}

var errInspectionsQueued = problem.New(problem.Overloaded, "you have too many large searches or outlines under way: search for rarer words, give a range, or try again shortly")

// TakeSlot waits until a caller may do more heavy work. After an error, end does nothing.
func (h *Work) TakeSlot(ctx context.Context, caller string) (end func(), err error) {
	end, err = h.slots.Take(ctx, caller)
	if err != nil {
		return end, errInspectionsQueued
	}
	return end, nil
}

// ErrNoRoomForBody refuses a request for which the memory for bodies is in use.
var ErrNoRoomForBody = problem.New(problem.Overloaded, "too many large requests at once: send this one again in a moment")
