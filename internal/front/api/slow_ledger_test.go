package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// Each step of a stream has its own time, but those before its first byte share the request's.
func TestALedgerMustBeginWithinItsRequestsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, asked := newServer(t.Context(), newFakeNode(), Options{}), time.Now()
		var beginBy time.Time
		tokens.ChargesOp.Substitute(s.table, func(_ context.Context, q tokens.LedgerQuery) (none, error) {
			beginBy = q.BeginBy
			return none{}, nil
		})
		getTimed(s, "/v1/pool/charges")
		if !beginBy.After(asked) || beginBy.Sub(asked) > 5*time.Second {
			t.Errorf("it was asked for at %v, and must begin by %v", asked, beginBy)
		}
	})
}
