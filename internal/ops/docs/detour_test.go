package docs

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/node/rpc"
	"quillmesh.dev/quillmesh/internal/problem"
)

// The first copy may lie in a stalled connection, and be applied after the second was refused.
func TestEditThatWasSentTwiceIsNeverRefused(t *testing.T) {
	for _, c := range []struct {
		ack       Ack
		err, want error
	}{
		{Ack{Version: "v"}, nil, nil},
		{Ack{Version: "v", Duplicate: true}, nil, rpc.ErrUnreachable},
		{Ack{}, problem.New(problem.NoHeadroom, "the pool is empty"), rpc.ErrUnreachable},
	} {
		if ack, err := OfSecondCopy(c.ack, c.err); err != c.want || err == nil && ack != c.ack {
			t.Errorf("%+v became %+v, %v", c, ack, err)
		}
	}
}
