package heavy

import (
	"context"
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
)

var (
	errNotHeld     = problem.New(problem.VersionTooOld, "the history no longer reaches back to that version: choose a later one")
	errIndexRemade = problem.New(problem.Behind, "this site is indexing this document's history afresh: try again, or at another site")
)

// WithHistory runs some heavy work of the caller's. It takes a slot only once the index is ready, so that a wait for that holds up none of the caller's other work.
func (h *Work) WithHistory(ctx context.Context, caller string, request replica.History, work func(context.Context, *service.Past, *history.Reader) error) (asOf time.Time, err error) {
	ctx, cancel := context.WithTimeout(memory.WithOwner(ctx, caller), node.ReadWithin)
	defer cancel()
	a, err := h.node.Ask(ctx, mesh.ShardOf(request.Doc), &request)
	if err != nil {
		return asOf, node.InTime(err)
	}
	freeSlot, err := h.TakeSlot(ctx, caller)
	defer freeSlot()
	if err != nil {
		return asOf, err
	}
	asOf = h.node.TimeOf(a.Past.FreshAt)
	a.Past.Stopped = ctx.Err
	r, err := history.Open(a.Past.Past)
	if err != nil {
		return asOf, HistoryError(err)
	}
	defer r.Close()
	borrowed := h.Loan(caller)
	defer borrowed.Repay()
	r.AskBeforeReading(func(bytes int) error {
		if bytes <= PageBytes { // The caller's slots bound these.
			return nil
		}
		return borrowed.CoverWords(bytes)
	})
	if !request.Unindexed && !a.Past.FromLog && !r.Version().Includes(a.Past.Indexed) {
		return asOf, errIndexRemade
	}
	return asOf, HistoryError(work(ctx, a.Past, r))
}

func HistoryError(err error) error {
	_, isProblem := errors.AsType[*problem.Error](err)
	switch {
	case err == nil, isProblem, errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled), errors.Is(err, history.ErrNeedsIndex):
		return node.InTime(err)
	case errors.Is(err, document.ErrNotHeld):
		return errNotHeld
	case errors.Is(err, history.ErrTooMuch):
		return ErrHugeRevert
	}
	return problem.New(problem.Recovering, "this site cannot read this document's history: try another site, and tell the operator. %v", err)
}

var ErrHugeRevert = problem.New(problem.TooLarge, "that author has done too much since then to undo it at once: give a later time, or restore an earlier version")
