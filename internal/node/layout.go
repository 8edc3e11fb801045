package node

import (
	"hash/crc64"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/placement"
)

// layout is one state of the placement table, in the forms that requests and probes need. It never changes.
type layout struct {
	table   placement.Table
	encoded []byte
	digest  uint64
	// hosts is nil where the host is this node, or nobody.
	hosts     [mesh.Sites][mesh.Shards]*contact
	mine      placement.Set
	unclaimed [mesh.Sites]placement.Set
}

var digests = crc64.MakeTable(crc64.ECMA)

func (n *Node) newLayout(table *placement.Table) *layout {
	l := &layout{table: *table, encoded: table.Encode(), mine: table.Hosted(n.site, n.Name())}
	l.digest = crc64.Checksum(l.encoded, digests)
	for site := range mesh.Everyone.All() {
		l.unclaimed[site] = table.Hosted(site, "")
		for shard := range (placement.All &^ l.unclaimed[site]).Each() {
			l.hosts[site][shard] = n.contact(n.sites[site] + "/" + table.Host(site, shard))
		}
	}
	return l
}

// hostedBy is the shards that another node hosts.
func (l *layout) hostedBy(c *contact) (hosted placement.Set) {
	for shard, host := range &l.hosts[c.site] {
		if host == c {
			hosted = hosted.With(mesh.Shard(shard))
		}
	}
	return hosted
}

// amend changes the table, and reports whether that made a difference.
func (n *Node) amend(change func(*placement.Table)) bool {
	n.relaying.Lock()
	defer n.relaying.Unlock()
	before := n.layout.Load()
	table := before.table
	if change(&table); table == before.table {
		return false
	}
	n.layout.Store(n.newLayout(&table))
	signal(n.unsaved)
	return true
}
