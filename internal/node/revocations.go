package node

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/revocation"
)

// Revocations is this node's copy of the list of revoked credentials.
func (n *Node) Revocations() *revocation.List { return n.revocations }

func (n *Node) openRevocations() (err error) {
	n.revocations, err = revocation.Open(revocation.Config{
		Site:    n.site,
		Disk:    n.disk,
		Send:    func(to string, message []byte) { n.links.Send(to, topicRevocations, message) },
		Cluster: n.clusterForRevocations,
	})
	return err
}

func (n *Node) keepRevocations() { n.revocations.Run(n.life) }

// clusterForRevocations waits for no replica, since any of them may be stalled.
func (n *Node) clusterForRevocations() (cluster revocation.Cluster) {
	layout, now := n.layout.Load(), n.now()
	for _, c := range n.contacts.all() {
		cluster.Peers = append(cluster.Peers, revocation.Peer{
			Name: c.id, Site: c.site, Answering: c.answering(now), Hosts: layout.hostedBy(c) != 0,
		})
	}
	for site := range mesh.Everyone.All() {
		if layout.unclaimed[site] == 0 {
			cluster.Placed = cluster.Placed.With(site)
		}
	}
	for shard := range layout.mine.Each() {
		h, roster := n.hosts[shard].Load(), n.ownStatus(shard).Members
		if h != nil && h.Condition().Serving && roster.Len() == 2 && roster.Has(n.site) {
			cluster.Partners |= roster.Without(n.site)
		}
	}
	return cluster
}
