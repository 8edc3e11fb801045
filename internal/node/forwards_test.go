package node

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/wire"
)

type longAnswer struct{ Text string }

func (a *longAnswer) Pieces() []memory.Piece { return []memory.Piece{memory.String(a.Text)} }

func TestMessagesThatAreStillOnTheirWayKeepANameFromPackingMore(t *testing.T) {
	n := &Runtime{budget: &budget{forwards: memory.NewPool(10 << 20)}}
	answer := &longAnswer{strings.Repeat("a", 4<<20)}
	var messages [3]wire.Writer
	for i, c := range []struct {
		owner string
		want  error
	}{{"mallory", nil}, {"mallory", ErrNoRoomToRead}, {"ann", nil}} {
		ctx, cancel := context.WithTimeout(memory.WithOwner(t.Context(), c.owner), 50*time.Millisecond)
		if err := n.packWhenRoom(ctx, &messages[i], answer, time.Now()); err != c.want {
			t.Errorf("answer %d, to %s: %v", i, c.owner, err)
		}
		cancel()
	}
	runtime.KeepAlive(&messages)
}
