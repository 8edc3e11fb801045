package node

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/wire"
)

func TestMessagesThatAreStillOnTheirWayKeepANameFromPackingMore(t *testing.T) {
	n := &Node{budget: &budget{forwards: memory.NewPool(10 << 20)}}
	answer := &Text{Text: strings.Repeat("a", 4<<20)}
	var messages [3]wire.Writer
	for i, c := range []struct {
		owner string
		want  error
	}{{"mallory", nil}, {"mallory", errNoRoomToRead}, {"ann", nil}} {
		ctx, cancel := context.WithTimeout(memory.WithOwner(t.Context(), c.owner), 50*time.Millisecond)
		if err := n.packWhenRoom(ctx, &messages[i], answer, time.Now()); err != c.want {
			t.Errorf("answer %d, to %s: %v", i, c.owner, err)
		}
		cancel()
	}
	runtime.KeepAlive(&messages)
}

func TestMatchesCountAsLongAsTheyMayBeInJSON(t *testing.T) {
	matches := slices.Repeat([]clause.Match{{Before: strings.Repeat("\x01", 1000)}}, 100)
	answer := &Inspected{Answer: clause.Answer{Found: clause.Found{Matches: matches}}}
	var message wire.Writer
	pack(&message, answer, time.Now())
	if counted := packedBytes(answer); counted < len(message) {
		t.Errorf("a message of %d bytes counts as %d", len(message), counted)
	}
}
