package node

import (
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/policy"
)

// Policy is this node's copy of the list of revocations, walls and shares.
func (n *Runtime) Policy() *policy.List { return n.policy }

func (n *Node) openPolicy(disk kv.Disk) (err error) {
	n.policy, err = policy.Open(policy.Config{
		Site:       n.site,
		Disk:       disk,
		Format:     n.format,
		Send:       func(to string, message []byte) { n.links.Send(to, topicPolicy, message) },
		Cluster:    n.clusterForPolicy,
		DropSilent: n.dropSilent,
		Caps:       &n.board.Caps,
	})
	return err
}

// clusterForPolicy waits for no replica, since any of them may be stalled.
func (n *Node) clusterForPolicy() (cluster policy.Cluster) {
	layout, now := n.directory.Layout(), n.clock.Now()
	cluster.Hosts = layout.Mine != 0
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
		if h := n.replicas.Current(shard); h != nil && h.Condition().Serving {
			for site := range n.partnersFor(shard).All() {
				cluster.Standing[site] = cluster.Standing[site].With(shard)
			}
			for site := range (mesh.Everyone &^ n.silentMembers(shard)).All() {
				cluster.Clear[site] = cluster.Clear[site].With(shard)
			}
		}
	}
	return cluster
}

// partnersFor is the sites with which this node's replica of a shard may commit.
func (n *Node) partnersFor(shard mesh.Shard) mesh.SiteSet {
	switch status := n.directory.OwnStatus(shard); {
	case status.State.Pledge == 0:
		return mesh.Everyone.Without(n.site)
	case status.Members.Len() == 2: // They are those of the pledge, unless an operator has overridden that.
		return status.Members.Without(n.site)
	default:
		return status.State.Pledge.Without(n.site)
	}
}
