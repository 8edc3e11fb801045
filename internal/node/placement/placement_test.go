package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func follow(t *Table, nodes []string) (moved int) {
	for shard, node := range t.Plan(0, nodes) {
		if t.Host(0, mesh.Shard(shard)) != node {
			t.Give(0, mesh.Shard(shard), node)
			moved++
		}
	}
	return moved
}

func TestPlansAreEvenAndMoveOnlyWhatTheyMust(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, nodes := &Table{}, []string{"first"}
	follow(table, nodes)
	for step := range 2000 {
		var must int
		if i := random.IntN(80); i < len(nodes) && len(nodes) > 1 {
			must = table.Hosted(0, nodes[i]).Len()
			nodes = slices.Delete(nodes, i, i+1)
		} else {
			nodes = append(nodes, fmt.Sprint(random.Uint64()))
			must = mesh.Shards / len(nodes)
		}
		if moved := follow(table, nodes); moved != must {
			t.Fatalf("step %d, %d nodes: moved %d shards, want %d", step, len(nodes), moved, must)
		}
		for _, node := range nodes {
			if over := table.Hosted(0, node).Len() - mesh.Shards/len(nodes); over < 0 || over > 1 {
				t.Fatalf("step %d: a node has %d more than its share", step, over)
			}
		}
	}
}

func TestTheHottestShardGetsANodeToItself(t *testing.T) {
	table, nodes := &Table{}, strings.Split("abcdefghijklmnop", "")
	follow(table, nodes)
	table.Loads[0].Units, table.Loads[16].Units = 5*shardUnits, 2*shardUnits
	if moved := follow(table, nodes); table.Hosted(0, "a") != 1 || moved > 6 {
		t.Errorf("moved %d shards, and left %b with the hottest", moved, table.Hosted(0, "a"))
	}
}

func TestADeadNodesBusyShardGoesToTheQuietestNode(t *testing.T) {
	table, nodes := &Table{}, strings.Split("abcdefghijklmnop", "")
	follow(table, nodes)
	for shard := range table.Loads {
		table.Loads[shard].Units = 3
	}
	table.Loads[0].Units, table.Loads[9].Units = 5*shardUnits, 1
	quietest := table.Host(0, 9)
	if follow(table, nodes[1:]); table.Host(0, 0) != quietest {
		t.Errorf("it went to %s, not to %s", table.Host(0, 0), quietest)
	}
}

func TestPlansByLoadComeToRest(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	table := &Table{}
	for step := range 2000 {
		nodes := strings.Split("abcdefghijklmnopqrst", "")[random.IntN(3) : 3+step/120]
		table.Loads[random.IntN(mesh.Shards)].Units = max(0, random.IntN(30)-20)*shardUnits + step%shardUnits
		// Moves are made one at a time, in any order, and the plan is made again after each.
		for moves := 0; ; moves++ {
			plan, order := table.Plan(0, nodes), random.Perm(mesh.Shards)
			i := slices.IndexFunc(order, func(shard int) bool { return table.Host(0, mesh.Shard(shard)) != plan[shard] })
			if i < 0 {
				break
			}
			if table.Give(0, mesh.Shard(order[i]), plan[order[i]]); plan[order[i]] == "" || moves > 2*mesh.Shards {
				t.Fatalf("step %d: after %d moves the plan is %q", step, moves, plan)
			}
		}
	}
}

func TestALoadRisesSoonAndFallsLate(t *testing.T) {
	var table Table
	var meter Meter
	now, applied := mesh.Instant(time.Hour), uint64(0)
	after := func(d time.Duration, rate uint64) int {
		for range d / time.Second {
			now, applied = now.Add(time.Second), applied+rate
			meter.Read(&table, 7, now, applied)
		}
		return table.weight(7) - 1
	}
	got := []int{after(time.Minute, 2000), after(time.Second, 1e6), after(time.Minute, 0),
		after(10*time.Second, 11_000), after(time.Hour, 6000), after(4*time.Minute, 0), after(2*time.Minute, 0)}
	if want := []int{0, 0, 0, 4, 4, 4, 0}; !slices.Equal(got, want) {
		t.Errorf("the loads were %v, want %v", got, want)
	}
}

func TestTablesAgreeWhicheverWayTheyMerge(t *testing.T) {
	a, b := Table{Founded: 1, ClusterID: 7}, Table{Founded: 2}
	a.Give(0, 0, "v1")
	b.Give(0, 0, "v2")
	b.Give(1, 5, "k1")
	a.Loads[3], b.Loads[3] = Load{1, 4}, Load{1, 2}
	ab, ba := a, b
	ab.Merge(&b)
	ba.Merge(&a)
	if ab != ba || ab.Founded != 3 || ab.Host(1, 5) != "k1" {
		t.Errorf("merged to %v and %v", ab, ba)
	}
	foreign := Table{ClusterID: 9}
	foreign.Give(2, 0, "n1")
	if ab.Merge(&foreign); ab != ba {
		t.Error("took another cluster's claims")
	}
}

// silentSince marks a remote host that is never heard from again.
const silentSince = mesh.Instant(time.Hour - time.Millisecond)

// takes says how long v2 waits before it takes shard 0 from v1.
func takes(a, b RemoteHost, forced bool) (after time.Duration) {
	table, mover := &Table{}, &Mover{Self: "v2"}
	table.Give(0, 0, "v1")
	inputs := &Inputs{Plan: [mesh.Shards]string{"v2"}, Forced: forced, RemoteHosts: [mesh.Shards][2]RemoteHost{{a, b}}}
	for ; after < time.Minute && table.Host(0, 0) == "v1"; after += time.Second {
		inputs.Now = mesh.Instant(time.Hour + after)
		for i := range 2 {
			if w := &inputs.RemoteHosts[0][i]; w.Asked != 0 && w.Asked != silentSince {
				w.Asked = inputs.Now
			}
		}
		mover.Step(table, inputs)
	}
	return after - time.Second
}

// Just after a restart of everything, a node may think itself alone at its site.
func TestNothingIsCopiedUntilTheOtherSitesAreSound(t *testing.T) {
	table, mover := &Table{}, &Mover{Self: "v2"}
	table.Give(0, 0, "v1")
	inputs := &Inputs{Now: mesh.Instant(time.Hour), Plan: [mesh.Shards]string{"v2"}}
	for i := range 2 {
		if mover.Step(table, inputs); mover.Learning != 0 {
			t.Fatalf("a copy began with %d other sites sound", i)
		}
		inputs.RemoteHosts[0][i] = RemoteHost{Asked: 1, Sound: true}
	}
	if mover.Step(table, inputs); !mover.Learning.Has(0) {
		t.Error("no copy began")
	}
}

func TestWhenADeadNodesShardIsTaken(t *testing.T) {
	const never = 59 * time.Second
	misses := RemoteHost{Asked: 1, Sound: true, Misses: true}
	for name, c := range map[string]struct {
		other  RemoteHost
		forced bool
		want   time.Duration
	}{
		"both sites miss it":        {misses, false, takeAfter},
		"one still hears it":        {RemoteHost{Asked: 1, Sound: true}, true, never},
		"one is down too":           {RemoteHost{}, false, never},
		"one is down for good":      {RemoteHost{}, true, takeAfter},
		"one has only just started": {RemoteHost{Asked: 1, Misses: true}, false, never},
		"one has just failed":       {RemoteHost{Asked: silentSince, Sound: true, Misses: true}, false, never},
		"one is moving":             {RemoteHost{Asked: 1, Sound: true, Leaving: true, Misses: true}, false, never},
	} {
		if got := takes(misses, c.other, c.forced); got != c.want {
			t.Errorf("%s: taken after %v, want %v", name, got, c.want)
		}
	}
}

func TestShardIsTakenOnOneSitesWordOnlyIfTheThirdIsRetired(t *testing.T) {
	const never = 59 * time.Second
	partner := RemoteHost{Asked: 1, Sound: true, Misses: true, Covers: true}
	if got := takes(partner, RemoteHost{}, false); got != never {
		t.Errorf("it was taken after %v, before the retirement was on the new node's disk", got)
	}
	partner.Learned = true
	for _, retired := range []RemoteHost{{}, {Asked: 1, Misses: true}} {
		if got := takes(retired, partner, false); got != takeAfter {
			t.Errorf("beside %+v it was taken after %v", retired, got)
		}
	}
}

// neighbour is a node that is planned to have shard 0, which "old" hosts.
type neighbour struct {
	Mover
	Inputs
	table Table
}

func newNeighbour() *neighbour {
	n := &neighbour{Mover: Mover{Self: "new"}, Inputs: Inputs{Now: mesh.Instant(time.Hour), Plan: [mesh.Shards]string{"new"}}}
	n.table.Give(0, 0, "old")
	return n
}

// hear takes a few steps on fresh news from both other sites, and returns the host.
func (n *neighbour) hear(news RemoteHost) string {
	for range 3 {
		n.Now++
		news.Asked = n.Now
		n.RemoteHosts[0] = [2]RemoteHost{news, news}
		n.Step(&n.table, &n.Inputs)
	}
	return n.table.Host(0, 0)
}

func TestSitesThatMissEachOtherTooDoNotHastenATakeover(t *testing.T) {
	n := newNeighbour()
	n.Faltering = 1
	if n.hear(RemoteHost{Sound: true, Misses: true, Needs: true}) != "old" {
		t.Error("it was taken at once")
	}
	if n.hear(RemoteHost{Sound: true, Misses: true}) != "new" {
		t.Error("it was not taken once they worked together")
	}
}

func TestAShardIsGivenBackOnlyIfItHasDoneNoWorkSinceItMoved(t *testing.T) {
	for joined, want := range map[Set]string{0: "old", 1: "new"} {
		for _, failover := range []bool{true, false} {
			n := newNeighbour()
			n.Faltering = 1
			if n.hear(RemoteHost{Sound: true, Misses: failover}); !failover {
				n.table.Give(0, 0, "new")
			}
			n.Joined = joined
			n.hear(RemoteHost{})
			n.Joined, n.Refused = 0, 1
			if got := n.hear(RemoteHost{}); got != want {
				t.Errorf("joined: %d, failover: %v: the host is %s", joined, failover, got)
			}
		}
	}
}

func TestADisplacedNodeKeepsItsCopyUntilItHasLaterNews(t *testing.T) {
	n := newNeighbour()
	n.table.Give(0, 0, "new")
	n.hear(RemoteHost{Sound: true})
	n.table.Give(0, 0, "old")
	n.Now++
	if n.Step(&n.table, &n.Inputs); n.Learning != 0 {
		t.Error("it began a new copy")
	}
	if n.hear(RemoteHost{Sound: true}); n.Learning == 0 {
		t.Error("it never began one")
	}
}

// A site with a slow disk had been left out of the view. Its partner's replica then moved,
// and the third site, alone, was stale until the disk was quick again.
func TestNoHandoffWhileAnotherSiteNeedsTheReplica(t *testing.T) {
	table, mover := &Table{}, &Mover{Self: "old"}
	table.Give(0, 0, "old")
	inputs := &Inputs{Plan: [mesh.Shards]string{"new"}, Learned: 1}
	hostAfterAWhile := func(needs bool) string {
		for range 10 {
			inputs.Now++
			inputs.RemoteHosts[0] = [2]RemoteHost{{Asked: inputs.Now, Sound: true}, {Asked: inputs.Now, Sound: true, Needs: needs}}
			mover.Step(table, inputs)
			mover.Announced(inputs.Now)
		}
		return table.Host(0, 0)
	}
	if hostAfterAWhile(true) != "old" {
		t.Fatal("it was handed over while it was needed")
	}
	if hostAfterAWhile(false) != "new" {
		t.Error("it was never handed over")
	}
}

// All three sites want to hand over the same shard, and hear each other late.
func TestOneSiteHandsOverAtATime(t *testing.T) {
	const copying = 10 // steps from a handoff until the new replica is a full copy
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		table := &Table{}
		var movers [mesh.Sites]Mover
		var inputs [mesh.Sites]Inputs
		var handed [mesh.Sites]mesh.Instant
		for site := range mesh.Everyone.All() {
			table.Give(site, 0, "old")
			movers[site], inputs[site] = Mover{Site: site, Self: "old"}, Inputs{Plan: [mesh.Shards]string{"new"}, Learned: 1}
		}
		for now := mesh.Instant(100); now < 2000 && slices.Contains(handed[:], 0); now++ {
			full := func(site mesh.Site) bool { return now-handed[site] > copying }
			site, i := mesh.Site(random.IntN(3)), random.IntN(3)
			others := slices.Collect(mesh.Everyone.Without(site).All())
			if i < 2 {
				inputs[site].RemoteHosts[0][i] = RemoteHost{Asked: now, Sound: full(others[i]), Leaving: movers[others[i]].Leaving.Has(0)}
				continue
			}
			inputs[site].Now = now
			movers[site].Step(table, &inputs[site])
			if movers[site].Announced(now); handed[site] == 0 && table.Host(site, 0) == "new" {
				if handed[site] = now; !full(others[0]) || !full(others[1]) {
					t.Fatalf("seed %d: handoffs at %v", seed, handed)
				}
			}
		}
		if slices.Contains(handed[:], 0) {
			t.Fatalf("seed %d: stuck, with handoffs at %v", seed, handed)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add((&Table{Founded: All}).Encode())
	f.Add((&Table{Loads: [mesh.Shards]Load{{1, 2}}}).Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if table, err := Decode(b); err == nil {
			if again, err := Decode(table.Encode()); err != nil || *again != *table {
				t.Fatalf("%v came back as %v, %v", table, again, err)
			}
		}
	})
}

// Claims are renewed by the wall clock after each restore, and it was an hour slow at the second.
func TestAWorkingHostOutbidsTheTablesOfATimeThatWasGivenUpButNoFailover(t *testing.T) {
	var givenUp, current Table
	givenUp.Renew(0, 0, 2*3_600_000)
	current.Give(0, 0, "now")
	current.Renew(0, 0, 3_600_000)
	hostAfter := func(other *Table) string {
		working := current.Claims[0][0]
		current.Merge(other)
		current.Defend(0, 0, working)
		return current.Host(0, 0)
	}
	for range 5 {
		if givenUp.Give(0, 0, "then"); hostAfter(&givenUp) != "now" {
			t.Fatal("the shard has moved back")
		}
	}
	neighbours := current
	if neighbours.Give(0, 0, "next"); hostAfter(&neighbours) != "next" {
		t.Error("a neighbour cannot take the shard")
	}
}
