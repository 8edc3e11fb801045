package api

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/clause"
	"quillmesh.dev/quillmesh/internal/node"
)

// distantNode takes long over a whole text, as when the replica is at a neighbour and their link is relayed.
type distantNode struct{ *fakeNode }

func (n distantNode) Read(ctx context.Context, read node.Read) (node.Text, error) {
	if read.Range == nil {
		time.Sleep(1500 * time.Millisecond)
	}
	return n.fakeNode.Read(ctx, read)
}

func TestSlowCopiesMakeNoSearchStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := distantNode{newFakeNode()}
		n.staleness = 300 * time.Millisecond
		s := &server{node: n, life: t.Context(), copies: newCopies()}
		var agents sync.WaitGroup
		for i := range 2 * cap(s.copies.reading.common) { // More copies than there are turns.
			doc := string(rune('a' + i))
			n.Create(t.Context(), doc)
			agents.Go(func() {
				if got, err := s.inspect(t.Context(), caller{}, node.Read{Doc: doc}, func(*clause.Text) {}); err != nil || got.StalenessMS != 300 {
					t.Errorf("the node gave a text that was 300 ms old, and the search says %d ms: %v", got.StalenessMS, err)
				}
			})
		}
		agents.Wait()
	})
}
