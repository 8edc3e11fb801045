package placement

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Plan says where a site's shards ought to be, given the nodes that are willing to host.
// No two nodes differ by more than one shard, and no shard moves that need not.
// Every node that has the same table and the same list makes the same plan.
func (t *Table) Plan(site mesh.Site, willing []string) (plan [mesh.Shards]string) {
	if len(willing) == 0 {
		return plan
	}
	nodes := slices.Sorted(slices.Values(willing))
	room := t.shares(site, nodes)
	place := func(where func(mesh.Shard) string) {
		for shard := range All.Each() {
			if node := where(shard); plan[shard] == "" && room[node] > 0 {
				plan[shard] = node
				room[node]--
			}
		}
	}
	// Homes line up across sites of one size, so that a node shares shards with only two others.
	home := func(shard mesh.Shard) string { return nodes[int(shard)%len(nodes)] }
	host := func(shard mesh.Shard) string { return t.Host(site, shard) }
	place(func(shard mesh.Shard) string {
		if host(shard) != home(shard) {
			return ""
		}
		return host(shard)
	})
	place(host)
	place(home)
	place(func(mesh.Shard) string {
		return slices.MaxFunc(nodes, func(a, b string) int { return cmp.Compare(room[a], room[b]) })
	})
	return plan
}

// shares splits the shards evenly. The odd ones go to the nodes that already have too many.
func (t *Table) shares(site mesh.Site, nodes []string) map[string]int {
	even, odd := mesh.Shards/len(nodes), mesh.Shards%len(nodes)
	shares := make(map[string]int, len(nodes))
	for _, node := range nodes {
		shares[node] = even
		if odd > 0 && t.Hosted(site, node).Len() > even {
			shares[node]++
			odd--
		}
	}
	for _, node := range nodes {
		if odd > 0 && shares[node] == even {
			shares[node]++
			odd--
		}
	}
	return shares
}
