package format2

import (
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

func convertTable(from kv.Reader, to kv.Disk) error {
	row, err := from.Get([]byte(keyTable))
	if row == nil {
		return err
	}
	var table placement.Table
	if err := decode(row, "table of shards", func(r *wire.Reader) { readTable(r, &table) }); err != nil {
		return err
	}
	var batch kv.Batch
	batch.Set([]byte(keyTable), table.Encode())
	return to.Commit(batch)
}

func readTable(r *wire.Reader, t *placement.Table) {
	t.Founded, t.ClusterID = placement.Set(r.Fixed64()), r.Fixed64()
	for site := range t.Claims {
		for shard := range t.Claims[site] {
			t.Claims[site][shard] = placement.Claim{Generation: r.Below(1 << 62), Node: r.Text()}
		}
	}
	if len(r.Rest()) == 0 {
		return
	}
	for shard := range t.Loads {
		t.Loads[shard] = placement.Load{Generation: r.Below(1 << 62), Units: int(r.Below(1 << 31))}
	}
}
