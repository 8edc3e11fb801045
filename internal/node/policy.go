package node

import (
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/policy"
)

// Policy is this node's copy of the list of revocations, walls and shares.
func (n *Node) Policy() *policy.List { return n.policy }

func (n *Node) openPolicy(disk kv.Disk) (err error) {
	n.policy, err = policy.Open(policy.Config{
		Site:    n.site,
		Disk:    disk,
		Send:    func(to string, message []byte) { n.links.Send(to, topicPolicy, message) },
		Cluster: n.clusterForPolicy,
	})
	return err
}

// clusterForPolicy waits for no replica, since any of them may be stalled.
func (n *Node) clusterForPolicy() (cluster policy.Cluster) {
	layout, now := n.directory.Layout(), n.clock.Now()
	for _, c := range n.directory.Peers() {
		cluster.Peers = append(cluster.Peers, policy.Peer{
			Name: c.ID, Site: c.Site, Answering: c.Up(now), Hosts: layout.HostedBy(c) != 0,
		})
	}
	for site := range mesh.Everyone.All() {
		if layout.Unclaimed[site] == 0 {
			cluster.Placed = cluster.Placed.With(site)
		}
	}
	for shard := range layout.Mine.Each() {
		h, members := n.replicas.Current(shard), n.directory.OwnStatus(shard).Members
		if h != nil && h.Condition().Serving && members.Len() == 2 && members.Has(n.site) {
			cluster.Partners |= members.Without(n.site)
		}
	}
	return cluster
}
