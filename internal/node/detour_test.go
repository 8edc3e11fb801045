package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/liveness"
)

type acknowledgement struct{ duplicate bool }

func (a *acknowledgement) IsFirst() bool { return !a.duplicate }

// The neighbour has logged the edit, so the other site can only call it a duplicate.
func TestANeighbourThatIsOnlyLateStillGivesItsAcknowledgement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := eitherOf(t.Context(), func(ctx context.Context, late func()) (acknowledgement, error) {
			time.AfterFunc(directory.LateAfter, late)
			time.Sleep(liveness.SlowAfter)
			return acknowledgement{}, ctx.Err()
		}, func(context.Context) (acknowledgement, error) { return acknowledgement{duplicate: true}, nil })
		if !got.isUnspoilt() || got.twice {
			t.Errorf("it got %+v", got)
		}
	})
}
