package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// One node of a site lags, by too little to be stale. Tokens come free in one of its shards, and are spent in its neighbour's.
func TestALaggingShardNeverPutsThePoolOverItsLimit(t *testing.T) {
	t.Parallel()
	const limit = 1_000_000
	config := sized(t, 2, 1, 1)
	config.PoolLimit = limit
	cluster := labtest.Start(t, config)
	site, ctx := cluster.Site(lab.Varnholm), within(t, patience)
	placed := settle(t, site...)
	if site[0].Name != placed[pool.LimitShard] {
		site = lab.Group{site[1], site[0]}
	}
	elsewhere, prompt := connect(t, cluster.Site(lab.KestrelBay)...), connect(t, site[1])
	var docs [2]string
	for i := 0; slices.Contains(docs[:], ""); i++ {
		doc := fmt.Sprint("deed-", i)
		docs[slices.IndexFunc(site, func(n *lab.Node) bool { return n.Name == placed[mesh.ShardOf(doc)] })] = doc
	}
	_, err := elsewhere.Create(ctx, docs[0])
	must(t, err)
	base, err := elsewhere.Create(ctx, docs[1])
	must(t, err)
	spend := func(tokens int64) {
		_, err := elsewhere.Edit(ctx, docs[1], client.Edit{Base: base, Tokens: tokens, Patches: []client.Patch{{Insert: "x"}}})
		must(t, err)
	}
	comesTo := func(want client.Pool) {
		t.Helper()
		eventually(t, func() error {
			got, err := prompt.Pool(ctx, "")
			if got.Spent+got.Held > got.Limit {
				t.Errorf("over the limit: %+v", got)
			}
			got.Day = ""
			return complain(got != want, "the pool is %+v, not %+v: %v", got, want, err)
		})
	}

	hold, err := elsewhere.Reserve(ctx, docs[0], limit, time.Minute)
	must(t, err)
	comesTo(client.Pool{Limit: limit, Held: limit})
	cluster.Slow(site[:1], cluster.Except(site), 300*time.Millisecond)
	must(t, elsewhere.Release(ctx, docs[0], hold.Reservation))
	spend(limit / 2)
	comesTo(client.Pool{Limit: limit, Spent: limit / 2})

	must(t, elsewhere.SetLimit(ctx, 10*limit))
	spend(limit)
	comesTo(client.Pool{Limit: 10 * limit, Spent: 3 * limit / 2})
}
