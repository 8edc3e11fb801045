package node

import (
	"context"
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Answers is the memory for what clients are being sent: texts, and the answers of models.
func (n *Runtime) Answers() *memory.Pool { return n.budget.answers }

const (
	ReadWithin = 3400 * time.Millisecond
)

var errReadsQueued = problem.New(problem.Overloaded, "too many large reads are queued here: read a range, or try again shortly")

var ErrNoRoomToRead = problem.New(problem.Overloaded, "this node's memory for large answers is in use: finish reading earlier answers, read a range, or try again shortly")

// KeepIfRoom counts an answer that has been made already, as by another node, and refuses it if there is no room.
func (n *Runtime) KeepIfRoom(ctx context.Context, pieces []memory.Piece) error {
	for _, piece := range pieces {
		if n.budget.answers.Keep(memory.Owner(ctx), piece) {
			continue
		}
		<-memory.Collect()
		if !n.budget.answers.Keep(memory.Owner(ctx), piece) {
			return ErrNoRoomToRead
		}
	}
	return nil
}

func InTime(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return errReadsQueued
	}
	return err
}
