package node

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A member that has gone silent may hold entries that nobody has heard of. They are committed if it returns before it has been dropped.

// silentMembers is the other sites in a shard's view whose hosts do not answer.
func (n *Runtime) silentMembers(shard mesh.Shard) (silent mesh.SiteSet) {
	layout, now := n.directory.Layout(), n.clock.Now()
	for site := range n.directory.OwnStatus(shard).Members.Without(n.site).All() {
		if host := layout.Hosts[site][shard]; host == nil || !host.Up(now) {
			silent = silent.With(site)
		}
	}
	return silent
}

func (n *Runtime) dropSilent() {
	for shard := range n.directory.Layout().Mine.Each() {
		n.dropSilentFrom(shard)
	}
}

func (n *Runtime) dropSilentFrom(shard mesh.Shard) (hasAny bool) {
	h := n.replicas.Current(shard)
	if hasAny = h != nil && n.silentMembers(shard) != 0; hasAny {
		h.Do((*replica.Replica).DropSilent)
	}
	return hasAny
}

// dropWithin is time enough to drop a site that is silent. One that lasts longer is still heard, so its entries are arriving.
const dropWithin = 2 * time.Second

// OutwaitSilent precedes a change that replaces earlier ones, so that none which its client gave up at a silent site can follow it.
func (n *Runtime) OutwaitSilent(ctx context.Context, doc string) {
	for due := time.Now().Add(dropWithin); n.dropSilentFrom(mesh.ShardOf(doc)) && Ended(ctx) == nil && time.Now().Before(due); {
		time.Sleep(wayCheck)
	}
}
