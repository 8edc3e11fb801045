package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// comeToRest makes moves one at a time, in any order, and makes the plan again after each.
func comeToRest(t *testing.T, table *Table, random *rand.Rand, plan func() [mesh.Shards]string) (moves int) {
	for ; ; moves++ {
		planned, order := plan(), random.Perm(mesh.Shards)
		i := slices.IndexFunc(order, func(shard int) bool { return table.Host(0, mesh.Shard(shard)) != planned[shard] })
		if i < 0 {
			return moves
		}
		if table.Give(0, mesh.Shard(order[i]), planned[order[i]]); planned[order[i]] == "" || moves > 2*mesh.Shards {
			t.Fatalf("after %d moves the plan is %q", moves, planned)
		}
	}
}

func TestSpreadsComeToRestWithNoNodeFarAboveAnother(t *testing.T) {
	random, table := rand.New(rand.NewPCG(5, 6)), &Table{}
	for step := range 1000 {
		nodes := strings.Split("abcdefghijklmnopqrst", "")[random.IntN(3) : 3+step/60]
		table.Loads[random.IntN(mesh.Shards)].Units = random.IntN(3) + max(0, random.IntN(400)-360)
		comeToRest(t, table, random, func() [mesh.Shards]string { return table.Spread(0, nodes, nil) })
		carried, lightest, total := map[string]int{}, map[string]int{}, 0
		for shard := range All.Each() {
			host, work := table.Host(0, shard), table.work(shard)
			if carried[host] == 0 || work < lightest[host] {
				lightest[host] = work
			}
			carried[host], total = carried[host]+work, total+work
		}
		least := carried[slices.MinFunc(nodes, func(a, b string) int { return carried[a] - carried[b] })]
		for _, node := range nodes {
			if tolerance*(carried[node]*len(nodes)-total) > total && carried[node]-least > lightest[node] {
				t.Fatalf("step %d: %s is far above the mean, and could give a shard away: %v", step, node, carried)
			}
		}
	}
}

// The load is Firm's: Zipf's law over documents with its names.
func TestAFirmsLoadIsEvenedOutByAFewMoves(t *testing.T) {
	for _, c := range []struct{ documents, rate int }{{2500, 25_000}, {2500, 60_000}, {10_000, 50_000}, {10_000, 100_000}} {
		var shares [mesh.Shards]float64
		sum := 0.0
		for i := range c.documents {
			shares[mesh.ShardOf(strings.TrimSuffix(fmt.Sprint("bench-", i), "-0"))] += 1 / float64(i+1)
			sum += 1 / float64(i+1)
		}
		after := func(plan func(*Table, mesh.Site, []string) [mesh.Shards]string) (busiest string, overMean float64, moves int) {
			table, nodes, carried := &Table{}, []string{"1", "2", "3", "4"}, map[string]float64{}
			follow(table, nodes)
			for shard, share := range shares {
				table.Loads[shard].Units = int(share / sum * float64(c.rate) / loadUnit)
			}
			moves = comeToRest(t, table, rand.New(rand.NewPCG(1, 1)), func() [mesh.Shards]string { return plan(table, 0, nodes) })
			for shard, share := range shares {
				host := table.Host(0, mesh.Shard(shard))
				if carried[host] += share / sum * 4; carried[host] > carried[busiest] {
					busiest = host
				}
			}
			return busiest, carried[busiest], moves
		}
		first, before, movesBefore := after((*Table).Plan)
		_, now, moves := after(func(t *Table, site mesh.Site, nodes []string) [mesh.Shards]string { return t.Spread(site, nodes, nil) })
		t.Logf("%+v: by number, node %s has %.2f of the mean after %d moves; by work, the busiest has %.2f after %d", c, first, before, movesBefore, now, moves)
		if now > 1.25 || now >= before || moves > 6 {
			t.Errorf("%+v: the busiest node has %.2f of the mean after %d moves, and had %.2f", c, now, moves, before)
		}
	}
}

func TestASmallChangeOfLoadMovesNothing(t *testing.T) {
	table, nodes := &Table{}, []string{"a", "b", "c", "d"}
	follow(table, nodes)
	before := table.Plan(0, nodes)
	for shard := range table.Loads {
		table.Loads[shard].Units = 2
	}
	if table.Loads[0].Units = 8; table.Spread(0, nodes, nil) != before {
		t.Error("a node that has 9% more than the mean gives a shard away")
	}
	if table.Loads[0].Units = 10; table.Spread(0, nodes, nil) == before {
		t.Error("a node that has 12% more than the mean keeps all its shards")
	}
}

func TestASlowNodeGetsLessAndTheMovesEnd(t *testing.T) {
	random, table, nodes := rand.New(rand.NewPCG(7, 8)), &Table{}, []string{"a", "b", "c", "d"}
	for step := range 500 {
		table.Loads[random.IntN(mesh.Shards)].Units = random.IntN(3)
		handicaps := map[string]int{nodes[step%4]: random.IntN(handicapSteps + 1), nodes[random.IntN(4)]: random.IntN(2)}
		comeToRest(t, table, random, func() [mesh.Shards]string { return table.Spread(0, nodes, handicaps) })
		var times []int
		for _, node := range nodes {
			work := 0
			for shard := range table.Hosted(0, node).Each() {
				work += table.work(shard)
			}
			times = append(times, work*(handicapSteps+handicaps[node]))
		}
		if 4*slices.Max(times) > 5*slices.Min(times) {
			t.Fatalf("step %d: with handicaps of %v, the nodes take %v", step, handicaps, times)
		}
	}
}
