package directory

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// overheard keeps the table of the last ping.
type overheard struct {
	Environment
	table *placement.Table
}

func (*overheard) Now() mesh.Instant { return 1 }
func (*overheard) TableChanged()     {}

func (o *overheard) SendPing(_ *Peer, message []byte) {
	_, g, _ := decodePing(message)
	o.table = g.table
}

func TestANodeTellsOfItsOwnClaimOnlyOnceThatIsSaved(t *testing.T) {
	nodes, env := []cluster.Node{{Site: "a", Name: "1"}, {Site: "b", Name: "1"}, {Site: "c", Name: "1"}}, new(overheard)
	d := New(Config{Cluster: cluster.Cluster{Nodes: nodes}, Self: nodes[0], Run: 1, Table: &placement.Table{Founded: placement.All}}, env)
	d.Amend(func(t *placement.Table) { t.Give(0, 0, "1") })
	for _, want := range []string{"", "1"} {
		if d.ProbeAll(); env.table.Host(0, 0) != want {
			t.Errorf("it tells of the host %q, and not %q", env.table.Host(0, 0), want)
		}
		d.NoteSaved(d.Layout())
	}
}
