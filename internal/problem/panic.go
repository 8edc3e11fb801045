package problem

import (
	"log/slog"
	"runtime/debug"
)

// Survive does what net/http does for a handler: a panic fails one request, with an unknown outcome, and not the node.
// Defer it in any other goroutine that works for a request.
func Survive(err *error) {
	if cause := recover(); cause != nil {
		slog.Error("a request panicked", "cause", cause, "stack", string(debug.Stack()))
		*err = New(Internal, "this node failed, and has logged why: send the same request again, to any site")
	}
}

// Surviving runs work under Survive.
func Surviving(work func() error) (err error) {
	defer Survive(&err)
	return work()
}
