package policy

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// Standing is what a node's word counts for. For each other site, it has the shards whose replica
// at the node has caught up since it started, and has not pledged to do without that site.
type Standing [mesh.Sites]placement.Set

// quorum is this node and some of its peers: those that have saved a record, or those that have sent their lists.
type quorum struct {
	sites    [mesh.Sites]Standing
	allHosts bool // of all three sites are in it
}

// newQuorum asks standingOf whether each peer is a member.
func newQuorum(site mesh.Site, cluster Cluster, standingOf func(peer string) (Standing, bool)) quorum {
	q := quorum{allHosts: cluster.Placed == mesh.Everyone}
	q.sites[site] = cluster.Standing
	for _, peer := range cluster.Peers {
		standing, member := standingOf(peer.Name)
		if !member {
			q.allHosts = q.allHosts && !peer.Hosts
			continue
		}
		for other, shards := range standing {
			q.sites[peer.Site][other] |= shards
		}
	}
	return q
}

// shards is those that can commit nothing, now or after the loss of any one disk, without a node that has the word of a member.
// Replicas that are still starting may be on a bad disk, or have forgotten a pledge, so they count only if nobody is missing.
func (q quorum) shards() (shards placement.Set) {
	if q.allHosts {
		return placement.All
	}
	for a := range mesh.Sites {
		for b := range a {
			shards |= q.sites[a][b] & q.sites[b][a]
		}
	}
	return shards
}

// confirms reports whether a record that the members have saved will precede every later edit of every shard.
func (q quorum) confirms() bool { return q.shards() == placement.All }

// vouches reports whether the members' lists have every confirmed record. One shard is enough, since a confirmation covers them all.
func (q quorum) vouches() bool { return q.shards() != 0 }
