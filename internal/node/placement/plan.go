package placement

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Plan says where a site's shards ought to be, given the nodes that are willing to host.
// Busy shards are kept apart, the quiet ones even out the nodes' weights, and no shard moves that need not.
// Every node that has the same table and the same list makes the same plan.
func (t *Table) Plan(site mesh.Site, willing []string) (plan [mesh.Shards]string) {
	if len(willing) == 0 {
		return plan
	}
	nodes := slices.Sorted(slices.Values(willing))
	room := t.shares(site, nodes, t.placeBusy(site, nodes, &plan))
	place := func(where func(mesh.Shard) string) {
		for shard := range All.Each() {
			if node := where(shard); plan[shard] == "" && room[node] > 0 {
				plan[shard] = node
				room[node]--
			}
		}
	}
	home := func(shard mesh.Shard) string { return homeOf(shard, nodes) }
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

// homeOf takes sorted nodes. Homes line up across sites of one size, so that a node shares shards with only two others.
func homeOf(shard mesh.Shard, nodes []string) string { return nodes[int(shard)%len(nodes)] }

// placeBusy plans the busy shards, and returns what each node carries of them.
// One leaves its host only if that has more than its share, and another would be better off than it was.
func (t *Table) placeBusy(site mesh.Site, nodes []string, plan *[mesh.Shards]string) map[string]int {
	busy, total := slices.Collect(t.busy().Each()), 0
	for shard := range All.Each() {
		total += t.weight(shard)
	}
	slices.SortStableFunc(busy, func(a, b mesh.Shard) int { return cmp.Compare(t.weight(b), t.weight(a)) })
	carried := make(map[string]int, len(nodes))
	put := func(shard mesh.Shard, node string) {
		plan[shard] = node
		carried[node] += t.weight(shard)
	}
	byWeight := func(a, b string) int { return cmp.Compare(carried[a], carried[b]) }
	for _, shard := range busy {
		if host := t.Host(site, shard); slices.Contains(nodes, host) {
			put(shard, host)
		}
	}
	// A shard that has lost its host slows the others at its new node, so it goes where they have the fewest edits.
	units := t.unitsByHost(site)
	for _, shard := range busy {
		if plan[shard] == "" {
			put(shard, slices.MinFunc(nodes, func(a, b string) int { return cmp.Or(byWeight(a, b), cmp.Compare(units[a], units[b])) }))
		}
	}
	for moved := true; moved; {
		moved = false
		for _, shard := range slices.Backward(busy) { // The lighter one is the cheaper to move.
			from, to := plan[shard], slices.MinFunc(nodes, byWeight)
			if carried[from]*len(nodes) > total && carried[to]+t.weight(shard) < carried[from] {
				carried[from] -= t.weight(shard)
				put(shard, to)
				moved = true
			}
		}
	}
	return carried
}

// shares deals out room for the quiet shards, each time to the node that carries least.
// Among equals, one that already has such a shard comes first.
func (t *Table) shares(site mesh.Site, nodes []string, carried map[string]int) map[string]int {
	quiet := All &^ t.busy()
	shares, hosted := make(map[string]int, len(nodes)), make(map[string]int, len(nodes))
	for shard := range quiet.Each() {
		hosted[t.Host(site, shard)]++
	}
	costs := make([]int, len(nodes))
	price := func(i int) {
		costs[i] = 2 * (carried[nodes[i]] + shares[nodes[i]])
		if shares[nodes[i]] >= hosted[nodes[i]] {
			costs[i]++
		}
	}
	for i := range nodes {
		price(i)
	}
	for range quiet.Len() {
		i := slices.Index(costs, slices.Min(costs))
		shares[nodes[i]]++
		price(i)
	}
	return shares
}
