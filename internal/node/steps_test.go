package node

import (
	"context"
	"testing"

	"quillmesh.dev/quillmesh/internal/node/loop"
)

func TestAnOperationIsInterruptedIfItsReplicaLeavesAfterALoggedStep(t *testing.T) {
	step := inSteps(func(_ any, ctx context.Context, logs bool) (any, error) {
		if logs {
			noteLogged(ctx)
		}
		return nil, nil
	})
	operation := inSteps(func(_ any, ctx context.Context, logs bool) (any, error) {
		step(nil, ctx, logs)
		return nil, loop.ErrGone
	})
	for _, logs := range []bool{false, true} {
		if _, err := operation(nil, t.Context(), logs); Interrupted(err) != logs || Left(err) == logs {
			t.Errorf("after a step that logged (%v), it gave %v", logs, err)
		}
	}
}
