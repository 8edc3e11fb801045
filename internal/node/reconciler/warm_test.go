package reconciler

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// warmer is a reconciler's environment that records which links are warmed.
type warmer struct {
	Environment[Replica] // what else is called panics
	warmed               map[string]placement.Set
}

func (w *warmer) Now() mesh.Instant                             { return 1 }
func (w *warmer) Warm(to *directory.Peer, shards placement.Set) { w.warmed[to.ID] |= shards }

// Site b is about to hand its shards off, and what this site misses of their logs it will fetch from c.
func TestLinksAreWarmedAheadOfAnotherSitesHandoff(t *testing.T) {
	nodes := []cluster.Node{{Site: "a", Name: "1"}, {Site: "b", Name: "1"}, {Site: "c", Name: "1"}}
	var table placement.Table
	for shard := range placement.All.Each() {
		for site := range mesh.Everyone.All() {
			table.Give(site, shard, "1")
		}
	}
	d := directory.New(directory.Config{Cluster: cluster.Cluster{Nodes: nodes}, Self: nodes[0], Run: 1, Table: &table}, nil)
	env := &warmer{warmed: map[string]placement.Set{}}
	r := New[Replica](Config{Directory: d}, env)
	r.warmForHandoffs(d.Layout())
	if len(env.warmed) > 0 {
		t.Fatalf("with no handoff, it warms %v", env.warmed)
	}
	for shard := range placement.All.Each() {
		r.planner.inputs.RemoteHosts[shard][0].Leaving = true
	}
	r.warmForHandoffs(d.Layout())
	if env.warmed["c/1"] != placement.All {
		t.Fatalf("it warms %v", env.warmed)
	}
}
