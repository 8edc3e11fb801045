package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/node/backup/objects"
)

// Catalog is what a store has of one cluster.
type Catalog struct {
	runs        []*run
	foreign     []*run // of other clusters
	remnants    []*run
	horizons    []string // the names of their records
	countedFrom int64    // the time that the horizon was counted back from, if that is known
	horizon     int64    // earlier times have been given up
	all         [partCount][]located
	kept        [partCount][]located

	until     map[string]int64 // the branches of the lineage that is followed, and how far each belongs to it
	choice    choice
	timelines [partCount][]timeline // of that lineage, in order
	twins     map[branchSite]twins
	diverged  error // nothing can be restored until a person has chosen
}

// located is a stretch whose end is filled in.
type located struct {
	stretch
	run *run
}

// Load reads no piece, and needs no key. The cluster's ID may be 0 if the store has only one.
func Load(ctx context.Context, from objects.Store, cluster uint64) (*Catalog, error) {
	return load(ctx, from, cluster, nil)
}

func load(ctx context.Context, from objects.Store, cluster uint64, settled map[string]*run) (*Catalog, error) {
	runs, names, err := loadRuns(ctx, from, settled)
	if err != nil {
		return nil, err
	}
	c := &Catalog{remnants: filter(runs, func(r *run) bool { return r.isRemnant })}
	runs = filter(runs, func(r *run) bool { return !r.isRemnant })
	if cluster == 0 {
		if cluster, err = onlyCluster(runs); err != nil {
			return nil, err
		}
	}
	c.runs, c.foreign = filter(runs, func(r *run) bool { return r.Cluster == cluster }), filter(runs, func(r *run) bool { return r.Cluster != cluster })
	if len(c.runs) == 0 {
		return nil, errNothing
	}
	for _, r := range c.runs {
		for _, s := range r.Stretches {
			if s.To.Segment == 0 {
				s.To, s.tail = r.End.position, r.End.tailOf(s.Part)
			}
			s.To.At = r.forExpiry(s.To.At)
			c.all[s.Part] = append(c.all[s.Part], located{s, r})
		}
	}
	if err := c.loadHorizon(ctx, from, cluster, names); err != nil {
		return nil, err
	}
	_ = c.Follow() // A plan reports it.
	return c, nil
}

var errNothing = errors.New("the store has no backup of that cluster")

func onlyCluster(runs []*run) (uint64, error) {
	ends := map[uint64]int64{}
	for _, r := range runs {
		ends[r.Cluster] = max(ends[r.Cluster], r.End.At)
	}
	var found []string
	for _, id := range slices.Sorted(maps.Keys(ends)) {
		if len(ends) == 1 {
			return id, nil
		}
		found = append(found, fmt.Sprintf("%016x, until %s", id, show(ends[id])))
	}
	if len(found) == 0 {
		return 0, errors.New("the store has no backup")
	}
	return 0, fmt.Errorf("the store has backups of several clusters: choose one with --cluster-id (%s)", strings.Join(found, "; "))
}

func show(at int64) string { return timeOf(at).Format("2006-01-02T15:04:05.000Z07:00") }

func (c *Catalog) moveHorizon(to int64) {
	c.horizon = to
	for p, all := range c.all {
		reached := map[string]int64{} // by each site, from the horizon
		for _, s := range all {
			if s.From.At <= to {
				reached[s.run.Site] = max(reached[s.run.Site], s.reach())
			}
		}
		byTwo := secondLatest(reached)
		// One that ended before the horizon is still needed if its site has nothing later for that time, unless the other two sites have.
		c.kept[p] = slices.DeleteFunc(slices.Clone(all), func(s located) bool {
			return s.To.At < to && s.To.At < max(reached[s.run.Site], byTwo)
		})
	}
}

// secondLatest is the time that two sites have reached, or 0.
func secondLatest(bySite map[string]int64) int64 {
	times := append([]int64{0, 0}, slices.Sorted(maps.Values(bySite))...)
	return times[len(times)-2]
}

// floor is a run's first segment that is still needed, or 0 if the whole run has expired.
func (c *Catalog) floor(r *run) uint64 {
	floor, needed := max(r.End.Segment, 1), r.forExpiry(r.End.At) >= c.horizon
	if r.Building != 0 && needed {
		floor = r.Building
	}
	for _, kept := range c.kept {
		for _, s := range kept {
			if s.run == r {
				floor, needed = min(floor, s.Base.Segment), true
			}
		}
	}
	if !needed {
		return 0
	}
	return floor
}

// run returns nil if there is none of that name.
func (c *Catalog) run(name string) *run {
	if i := slices.IndexFunc(c.runs, func(r *run) bool { return r.name == name }); i >= 0 {
		return c.runs[i]
	}
	return nil
}

// Sites lists those that have shipped anything, in order.
func (c *Catalog) Sites() (sites []string) {
	for _, r := range c.runs {
		sites = append(sites, r.Site)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// AllSites also has those that only the other sites' runs name.
func (c *Catalog) AllSites() []string {
	for _, r := range c.runs {
		if r.Sites != nil {
			return r.Sites
		}
	}
	return c.Sites()
}

// Pool is the same in all of a cluster's runs.
func (c *Catalog) Pool() Pool { return c.runs[0].Pool }
