package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
)

// WritesWait says that some shards take no edits at this site, nor through another.
type WritesWait struct {
	Shards int      `json:"shards"`
	For    []string `json:"for,omitempty" jsonschema:"the silent nodes, as SITE/NODE, and the sites on empty or old disks"`
	// PaidEditsStopped is true if no tokens are spent in any shard.
	PaidEditsStopped bool         `json:"paid_edits_stopped"`
	Override         OverrideCost `json:"override"`
}

// OverrideCost is what an override would give up, as things stand.
type OverrideCost struct {
	Risk  Risk     `json:"risk" jsonschema:"none: these sites have every acknowledged edit; conditional: they have, unless one is on an old disk, has been replaced, or was left out by an earlier override; loss: edits that only these sites had are lost"`
	Sites []string `json:"sites,omitempty"`
}

// Risk is the kind of a view.OverrideCost.
type Risk string

const (
	NoRisk      Risk = "none"
	Conditional Risk = "conditional"
	Loss        Risk = "loss"
)

var risks = []Risk{NoRisk, Conditional, Loss}

// ShardWait is said of a shard that takes no edits at this site.
type ShardWait struct {
	// Lasts is false for a view change, and for a shard whose requests another site takes.
	Lasts    bool         `json:"lasts"`
	For      []string     `json:"for,omitempty"`
	Override OverrideCost `json:"override"`
}

// lastsFrom is the staleness from which a shard is not merely changing its view.
const lastsFrom = 1500 * time.Millisecond

// describeWait gives nil unless a shard waits.
func (n *Node) describeWait(s *ShardStatus, layout *directory.Layout) *ShardWait {
	shard, now := mesh.Shard(s.Shard), n.clock.Now()
	if s.Waiting == "" || !layout.Table.Founded.Has(shard) {
		return nil
	}
	wait := &ShardWait{For: slices.Clone(s.BadDisks), Lasts: s.StalenessMS >= lastsFrom.Milliseconds() && !n.hasHostElsewhere(shard)}
	survivors := n.directory.Survivors(shard, layout, n.replicas.Current(shard) != nil)
	for site, survivor := range survivors {
		if host := layout.Hosts[site][shard]; survivor == nil && host != nil && (!host.Up(now) || host.News().Failing) {
			wait.For = append(wait.For, host.ID)
		}
	}
	switch cost := view.CostOfOverride(survivors, layout.Table.Forks[shard]); {
	case cost.Covering != 0:
		wait.Override = OverrideCost{NoRisk, n.directory.SiteNames(cost.Covering)}
	case cost.Unproven != 0:
		wait.Override = OverrideCost{Conditional, n.directory.SiteNames(cost.Unproven)}
	default:
		wait.Override = OverrideCost{Loss, n.directory.SiteNames(cost.Lacking)}
	}
	return wait
}

// writesWait sums some shards up, and gives nil unless a wait lasts. An override acts on every shard that waits, so it has the worst of their costs.
func (n *Node) writesWait(shards []ShardStatus) *WritesWait {
	sum := sumOfWaits(shards)
	if sum != nil {
		sum.PaidEditsStopped = sum.Shards == mesh.Shards || n.board.InDoubt(n.clock.Today())
	}
	return sum
}

func sumOfWaits(shards []ShardStatus) *WritesWait {
	sum := &WritesWait{Override: OverrideCost{Risk: NoRisk}}
	for _, s := range shards {
		if s.Waiting == "" {
			continue
		}
		cost := OverrideCost{Risk: Loss} // A node of release 0.3 does not say.
		if s.Wait != nil {
			cost = s.Wait.Override
		}
		if cost.Risk == sum.Override.Risk {
			sum.Override.Sites = union(sum.Override.Sites, cost.Sites)
		} else if slices.Index(risks, cost.Risk) > slices.Index(risks, sum.Override.Risk) {
			sum.Override = cost
		}
		if s.Wait != nil && s.Wait.Lasts {
			sum.Shards, sum.For = sum.Shards+1, union(sum.For, s.Wait.For)
		}
	}
	if sum.Shards == 0 {
		return nil
	}
	return sum
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func (w *WritesWait) sentences() []string {
	if w == nil {
		return nil
	}
	whom, paid := "", "Paid edits go on in the others."
	if len(w.For) > 0 {
		whom = ", for " + strings.Join(w.For, " and ")
	}
	if w.PaidEditsStopped {
		paid = "Paid edits have stopped in every shard."
	}
	return []string{fmt.Sprintf("Writes wait in %d of %d shards at this site%s. %s", w.Shards, mesh.Shards, whom, paid), w.Override.String()}
}

func (c OverrideCost) String() string {
	sites := strings.Join(c.Sites, " and ")
	switch {
	case c.Risk == NoRisk:
		return fmt.Sprintf("An override would lose no edit: every acknowledged one is at %s, whose replicas have kept running.", sites)
	case c.Risk == Conditional:
		return fmt.Sprintf("An override would lose no edit if every node of %s is on the disk that it last used, with no earlier copy put back, "+
			"none that is silent has taken over, and no earlier override has left it out. "+
			"Otherwise it loses the edits that were acknowledged since with a silent site, and that reached no other.", sites)
	case sites == "":
		return "An override may lose acknowledged edits."
	}
	return fmt.Sprintf("An override would lose any acknowledged edit that only %s had. Those sites are silent, or on disks that are empty, old or still being filled.", sites)
}
