package past

import (
	"context"
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

var errRevertGivenUp = problem.New(problem.VersionTooOld, "an override gave up the record of some requests, and this document lacks some of its history since that time, "+
	"so this revert may have been made before: give a later time, or restore an earlier version")

// isMadeIn reports whether the history shows that the revert has been made. If it does not, that is sure unless it lacks a part since the revert's time.
func (r Reversion) isMadeIn(ctx context.Context, past *service.Past, index *history.Reader) (made, sure bool, err error) {
	if made, err = r.isLoggedIn(past, index); made || err != nil {
		return made, true, err
	}
	heldSince, err := past.HeldSince()
	if err != nil || heldSince == (mesh.Vector{}) {
		return false, true, err
	}
	if made, err = r.isDecidedIn(ctx, index); made || err != nil {
		return made, true, err
	}
	then, err := versionAtOrEmpty(index, r.Since)
	return false, then.Includes(heldSince), err
}

// recallRevertWithin bounds the search of a whole history, or a document with a long one could have no new revert.
const recallRevertWithin = time.Second

// isLoggedIn searches all the history that is held, since the revert's time may have lain in the future.
// If that fails or takes too long, it searches from a day before that time.
func (r Reversion) isLoggedIn(past *service.Past, index *history.Reader) (bool, error) {
	id, stopped, deadline := review.VerdictID(review.Reverted, r.ID), past.Stopped, time.Now().Add(recallRevertWithin)
	past.Stopped = func() error {
		if time.Now().After(deadline) {
			return context.DeadlineExceeded
		}
		return stopped()
	}
	named, err := past.EditsSince(mesh.Vector{}, id)
	past.Stopped = stopped
	if err == nil {
		return len(named) > 0, nil
	}
	before, err := versionAtOrEmpty(index, r.Since.Add(-24*time.Hour))
	if err == nil {
		named, err = past.EditsSince(before, id)
	}
	return len(named) > 0, err
}

func versionAtOrEmpty(index *history.Reader, t time.Time) (mesh.Vector, error) {
	version, err := index.VersionAt(t.UnixMilli())
	if errors.Is(err, document.ErrNotHeld) {
		return mesh.Vector{}, nil
	}
	return version, err
}
