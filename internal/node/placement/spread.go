package placement

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	// spreadFrom is the load, in units, from which a site's shards are placed by their work, and no longer by their number.
	spreadFrom = 20
	// A node is left alone while it is within one part in tolerance of the mean.
	tolerance = 10
)

// work is what a shard costs its host. Its steps and messages cost about one unit, whatever they carry.
func (t *Table) work(shard mesh.Shard) int { return 1 + t.Loads[shard].Units }

// IsBusy reports whether the shards have so much load that Spread should place them, and not Plan.
func (t *Table) IsBusy() bool {
	units := 0
	for _, load := range t.Loads {
		units += load.Units
	}
	return units >= spreadFrom
}

// farBusier reports whether one node of a site has over half as much work again as another.
func (t *Table) farBusier(site mesh.Site, node, than string) bool {
	sum := func(node string) (work int) {
		for shard := range t.Hosted(site, node).Each() {
			work += t.work(shard)
		}
		return work
	}
	return 2*sum(node) > 3*sum(than)
}

// Spread is Plan for a busy site. A move copies a whole shard, so it makes few, and stops as soon as every node is near the mean.
// Handicaps has each node's Strain.Handicap.
func (t *Table) Spread(site mesh.Site, willing []string, handicaps map[string]int) [mesh.Shards]string {
	if len(willing) == 0 {
		return [mesh.Shards]string{}
	}
	s := spreading{Table: t, nodes: slices.Sorted(slices.Values(willing)), handicaps: handicaps, carried: make(map[string]int, len(willing))}
	var homeless []mesh.Shard
	for shard := range All.Each() {
		if host := t.Host(site, shard); slices.Contains(s.nodes, host) {
			s.put(shard, host)
		} else {
			homeless = append(homeless, shard)
		}
	}
	slices.SortStableFunc(homeless, func(a, b mesh.Shard) int { return cmp.Compare(t.work(b), t.work(a)) })
	for _, shard := range homeless {
		s.put(shard, slices.MinFunc(s.nodes, s.byWork))
	}
	// A node that can give nothing away has one shard that outweighs the rest. Those are then evened out without it.
	for among := slices.Clone(s.nodes); !s.isEven(among); {
		from, to := slices.MaxFunc(among, s.byWork), slices.MinFunc(among, s.byWork)
		if shard, found := s.bestToMove(from, to); found {
			s.carried[from] -= s.workAt(from, shard)
			s.put(shard, to)
		} else {
			among = slices.DeleteFunc(among, func(node string) bool { return node == from })
		}
	}
	return s.plan
}

// spreading is a plan in the making.
type spreading struct {
	*Table
	nodes     []string
	handicaps map[string]int
	plan      [mesh.Shards]string
	carried   map[string]int // sums of workAt
}

func (s *spreading) workAt(node string, shard mesh.Shard) int {
	return s.work(shard) * (handicapSteps + min(s.handicaps[node], handicapSteps))
}

func (s *spreading) put(shard mesh.Shard, node string) {
	s.plan[shard] = node
	s.carried[node] += s.workAt(node, shard)
}

func (s *spreading) byWork(a, b string) int { return cmp.Compare(s.carried[a], s.carried[b]) }

func (s *spreading) isEven(nodes []string) bool {
	total := 0
	for _, node := range nodes {
		total += s.carried[node]
	}
	return !slices.ContainsFunc(nodes, func(node string) bool { return tolerance*abs(s.carried[node]*len(nodes)-total) > total })
}

// bestToMove picks among the shards that would leave both nodes with less than the fuller has now. So the moves end.
// It prefers one that goes home without overshooting, then the one that evens them best, and then the lighter.
func (s *spreading) bestToMove(from, to string) (best mesh.Shard, found bool) {
	gap := s.carried[from] - s.carried[to]
	cost := func(shard mesh.Shard) []int {
		left, away := gap-s.workAt(from, shard)-s.workAt(to, shard), 1
		if homeOf(shard, s.nodes) == to && left >= 0 {
			away = 0
		}
		return []int{away, abs(left), s.work(shard)}
	}
	for shard := range All.Each() {
		if s.plan[shard] == from && s.workAt(to, shard) < gap && (!found || slices.Compare(cost(shard), cost(best)) < 0) {
			best, found = shard, true
		}
	}
	return best, found
}

func abs(n int) int { return max(n, -n) }
