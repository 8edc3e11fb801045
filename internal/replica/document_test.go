package replica

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The image would wait until the document had been edited and evicted, and then pass for its text (found by seed 700523 at 77b58fc).
func TestNoImageIsKeptForADocumentThatIsLoaded(t *testing.T) {
	var r Replica
	r.keep(&document{name: "contract"})
	if r.decodeAhead([]savedDocument{{name: "contract"}}); r.docs.decoding.text != nil {
		t.Error("a snapshot's image is kept for the document's next load")
	}
}

// Every shard's document falls idle at the same moment, and each then wants a checkpoint.
func TestShardsTakeTurnsToEvict(t *testing.T) {
	const start = mesh.Instant(time.Hour)
	wantedAt := map[mesh.Instant]mesh.Shard{}
	for shard := range mesh.Shard(mesh.Shards) {
		r := Replica{config: Config{Shard: shard, Tuning: Standard}, clock: Clock{Now: start}}
		r.keep(&document{name: "contract", dirty: true})
		for ; !r.checkpointWanted; r.evict() {
			if r.clock.Now = r.clock.Now.Add(Standard.Tick); r.clock.Now.Sub(start) > 2*Standard.IdleAfter {
				t.Fatalf("shard %d never lets its document go", shard)
			}
		}
		if other, taken := wantedAt[r.clock.Now]; taken {
			t.Fatalf("shards %d and %d want a checkpoint at the same tick", other, shard)
		}
		wantedAt[r.clock.Now] = shard
	}
}
