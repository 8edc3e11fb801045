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

var errRevertNeedsBase = problem.New(problem.VersionTooOld, "an override gave up the record of some requests, and not all of this document's history can be searched, "+
	"so this revert may have been made before: if it is a new one, send it with the present version as its base")

// isMadeIn reports whether the history shows that the revert has been made. If it does not, doubt says why it may have been even so.
// Without a base, the first request could lie anywhere in the history, since its time may have been in the future.
func (r Reversion) isMadeIn(ctx context.Context, past *service.Past, index *history.Reader) (made bool, doubt, err error) {
	made, searchedAll, err := r.isLoggedIn(past, index)
	if made || err != nil {
		return made, nil, err
	}
	heldSince, err := past.HeldSince()
	isWhole := heldSince == mesh.Vector{}
	if err == nil && !isWhole {
		made, err = r.isDecidedIn(ctx, index)
	}
	switch {
	case made || err != nil:
		return made, nil, err
	case r.Base == "" && !(isWhole && searchedAll):
		return false, errRevertNeedsBase, nil
	}
	then, err := versionAtOrEmpty(index, r.Since)
	if err == nil && !then.Includes(heldSince) {
		doubt = errRevertGivenUp
	}
	return false, doubt, err
}

// recallRevertWithin bounds the search of a whole history, or a document with a long one could have no new revert.
const recallRevertWithin = time.Second

// isLoggedIn searches all the history that is held, since the revert's time may have lain in the future.
// If that fails or takes too long, it searches from a day before that time.
func (r Reversion) isLoggedIn(past *service.Past, index *history.Reader) (logged, searchedAll bool, _ error) {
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
		return len(named) > 0, true, nil
	}
	before, err := versionAtOrEmpty(index, r.Since.Add(-24*time.Hour))
	if err == nil {
		named, err = past.EditsSince(before, id)
	}
	return len(named) > 0, false, err
}

func versionAtOrEmpty(index *history.Reader, t time.Time) (mesh.Vector, error) {
	version, err := index.VersionAt(t.UnixMilli())
	if errors.Is(err, document.ErrNotHeld) {
		return mesh.Vector{}, nil
	}
	return version, err
}
