package reconciler

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
)

// records grades this site's nodes, by name. A neighbour's work is to answer probes, and this node's is to take its steps.
// That alone moves no shard: the other sites must miss the work of the node's replica too.
type records map[string]*health.Record

func (rs records) of(name string) *health.Record {
	if rs[name] == nil {
		rs[name] = new(health.NewRecord(replica.Standard.Silence))
	}
	return rs[name]
}

// withoutFaltering leaves out the nodes that keep failing, unless there is no other.
func (rs records) withoutFaltering(names []string, now mesh.Instant) []string {
	steady := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return rs.of(name).Faltering(now) })
	if len(steady) == 0 {
		return names
	}
	return steady
}

// update is called in each step.
func (rs records) update(d *directory.Directory, now mesh.Instant) {
	own := rs.of(d.Name())
	own.Worked(0, now)
	for _, peer := range d.Peers() {
		if peer.Site != d.Site() || !peer.HasAnswered() {
			continue
		}
		if own.Arrears(now) >= replica.Standard.Silence {
			delete(rs, peer.Name) // The gaps were this node's own.
			continue
		}
		rs.of(peer.Name).Worked(peer.LastAnswer())
	}
}
