package node

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/wire"
)

// The neighbour clears a read time that it shares among documents of its own choosing.
func TestANeighboursBarrierCoversEveryDocumentOfTheShard(t *testing.T) {
	var w wire.Writer
	asked := terms{subject: about(0, "lease"), after: 1}
	asked.write(&w, 2)
	covers := new(shardReadTimes).clearedWith(readTerms(wire.NewReader(w), 2))
	for i := range 1000 {
		if doc := fmt.Sprint("deed-", i); !covers(doc) {
			t.Fatalf("%s is left out", doc)
		}
	}
}
