package reconciler

import "quillmesh.dev/quillmesh/internal/node/placement"

// orphaned finds the restored copies whose host in the restored table is a node that this one has neither been told of nor heard.
// Every node of a restored site has the same copy of each shard, so nothing is lost by not waiting for that node.
func (r *Reconciler[R]) orphaned(kept placement.Set) (shards placement.Set) {
	layout := r.directory.Layout()
	for shard := range (kept &^ layout.Mine).Each() {
		if host := layout.Neighbour(shard); r.slots[shard].stored.Restored && (host == nil || !host.Configured() && !host.HasAnswered()) {
			shards = shards.With(shard)
		}
	}
	return shards
}
