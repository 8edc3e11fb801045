package node

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestAStoreThatWasSetAsideGoesOnceItCannotBeTheLastCopy(t *testing.T) {
	for _, c := range []struct{ erasures, refilled, soundElsewhere, goes bool }{
		{erasures: true, refilled: true, goes: true},
		{erasures: true, soundElsewhere: true, goes: true},
		{erasures: true},
		{refilled: true, soundElsewhere: true},
	} {
		shards := []ShardStatus{{Backfilled: true, Erasures: c.erasures}, {Shard: 1, Backfilled: c.refilled}}
		if leftoversMustGo(shards, func(mesh.Shard) bool { return c.soundElsewhere }) != c.goes {
			t.Errorf("it is not so for %+v", c)
		}
	}
}
