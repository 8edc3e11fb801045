package backup

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A cluster is stopped before it is restored, so its branches follow one another, and are one lineage. A drill's runs beside its original.
// But so does a real restore beside sites that nobody could stop, and nothing in the store says which of two is the firm's. A person must,
// unless those sites were each alone, and so had stopped working.
// The restored disks keep that choice, and their runs repeat it, so that it is made once.

// ErrDiverged means that the store has copies of a cluster which ran side by side.
var ErrDiverged = errors.New("copies of this cluster have shipped side by side, as in a drill, and only you can tell which is the real one")

// firstLineage is what a person calls the branch that no restore began.
const firstLineage = "first"

// skew is how far the clock of a restore may be from those of the nodes that were stopped for it, in milliseconds.
const skew = 2000

// choice is the branches that a person has taken for the real ones, and those that were left out for them.
type choice struct {
	With    []string `json:"with,omitempty"`
	Without []string `json:"without,omitempty"`
}

// branch is the runs that follow one restore.
type branch struct {
	id   string
	runs []*run
	born int64
	choice
}

func (c *Catalog) branches() (all []*branch) {
	byID := map[string]*branch{}
	for _, r := range c.runs {
		if r.End.Segment == 0 {
			continue
		}
		b := byID[r.Restore]
		if b == nil {
			b = &branch{id: r.Restore, born: restoredAt(r.Restore)}
			byID[b.id] = b
		}
		if b.runs = append(b.runs, r); restoredAt(b.id) == math.MaxInt64 {
			b.born = min(b.born, r.began())
		}
		b.With, b.Without = append(b.With, r.Choice.With...), append(b.Without, r.Choice.Without...)
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		all = append(all, byID[id])
	}
	return all
}

// restoredAt is when the disks were made, which may be long before they shipped. The IDs of release 0.3 do not say.
func restoredAt(id string) int64 {
	if len(id) > 13 && id[0] == 't' {
		if at, err := strconv.ParseInt(id[1:13], 16, 64); err == nil {
			return at
		}
	}
	return math.MaxInt64
}

// wentOnFrom allows for a segment that was on its way.
func (r *run) wentOnFrom(segment uint64) bool { return r.End.Segment > segment+1 }

// extent is how far a run is taken to have gone: end.worked, or shipped.
type extent func(end) position

func shipped(e end) position { return e.position }

// outlived needs no clock: the other run saw this one as it began, and this one has gone on.
func (r *run) outlived(start *run, far extent) bool {
	saw, known := start.Saw[r.name]
	return known && far(r.End).Segment > saw+1
}

// sitesAfter counts the branch's sites that went on once a later one had begun.
func (b *branch) sitesAfter(later *branch, far extent) int {
	sites := map[string]bool{}
	for _, r := range b.runs {
		joined := slices.ContainsFunc(later.runs, func(next *run) bool { return next.Left == r.name })
		outlived := slices.ContainsFunc(later.runs, func(next *run) bool { return r.outlived(next, far) })
		if !joined && (outlived || r.believed(far(r.End).At)-skew > later.born) {
			sites[r.Site] = true
		}
	}
	return len(sites)
}

func (b *branch) isBeside(other *branch, far extent) bool {
	if b.id > other.id {
		b, other = other, b
	}
	return b != other && (b.sitesAfter(other, far) > 0 || b.hasSeen(other, far))
}

// hasSeen reports whether one of the branch's runs began once a later branch had shipped.
func (b *branch) hasSeen(later *branch, far extent) bool {
	return slices.ContainsFunc(b.runs, func(r *run) bool {
		return far(r.End).Segment > 0 && slices.ContainsFunc(later.runs, func(other *run) bool { return r.Saw[other.name] > 0 })
	})
}

// Follow takes the lineages that a person has named for the real ones. With none it fails if there is a choice to make.
// A plan, and a summary, then have nothing of the others: neither their copies nor their erasures.
func (c *Catalog) Follow(names ...string) error {
	all := c.branches()
	var made choice
	for _, name := range names {
		i := slices.IndexFunc(all, func(b *branch) bool { return b.name() == name })
		if i < 0 {
			return fmt.Errorf("the store has no lineage %.40q. It has:%s", name, describe(all))
		}
		made.With = append(made.With, all[i].id)
	}
	isChosen := func(b *branch) bool { return slices.Contains(made.With, b.id) }
	// Of two side by side, the later is left out if the earlier alone is chosen. If the later is, it has the earlier for its past.
	kept := filter(all, func(b *branch) bool {
		return isChosen(b) || !slices.ContainsFunc(all, func(chosen *branch) bool {
			return isChosen(chosen) && chosen.id < b.id && (chosen.isBeside(b, shipped) || slices.Contains(b.Without, chosen.id))
		})
	})
	rivals := func(b *branch) bool {
		return slices.ContainsFunc(kept, func(other *branch) bool { return b.isBeside(other, end.worked) && !isChosen(later(b, other)) })
	}
	for _, b := range slices.Backward(all) {
		if slices.Contains(kept, b) && !rivals(b) { // A drill's choice must not count.
			isNew := func(id string) bool { return id < b.id && !slices.Contains(made.Without, id) }
			made.With = append(made.With, filter(b.With, isNew)...)
			made.Without = append(made.Without, filter(b.Without, isNew)...)
			kept = slices.DeleteFunc(kept, func(b *branch) bool { return !isChosen(b) && slices.Contains(made.Without, b.id) })
		}
	}
	c.until, c.choice, c.diverged = map[string]int64{}, choice{With: slices.Compact(slices.Sorted(slices.Values(made.With)))}, nil
	c.twins = map[branchSite]twins{}
	for _, b := range all {
		if !slices.Contains(kept, b) {
			c.choice.Without = append(c.choice.Without, b.id)
			continue
		}
		c.until[b.id] = math.MaxInt64
		for _, next := range kept {
			if b.id < next.id && b.isBeside(next, shipped) {
				c.until[b.id] = min(c.until[b.id], next.born)
			}
		}
		c.diverged = errors.Join(c.diverged, c.findTwins(b))
	}
	if open := filter(kept, rivals); len(open) > 0 {
		c.diverged = fmt.Errorf("%w. Add --lineage with its name, the same at every site:%s", ErrDiverged, describe(open))
	}
	c.rankTimelines()
	return c.diverged
}

func later(a, b *branch) *branch {
	if a.id > b.id {
		return a
	}
	return b
}

func filter[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !keep(x) })
}

func (b *branch) name() string {
	if b.id == "" {
		return firstLineage
	}
	return b.id
}

func describe(branches []*branch) string {
	var list strings.Builder
	for _, b := range branches {
		began, sites, until := "never restored", map[string]bool{}, int64(0)
		if b.id != "" {
			began = "restored at " + show(b.born)
		}
		for _, r := range b.runs {
			sites[r.Site], until = true, max(until, r.believed(r.End.At))
		}
		fmt.Fprintf(&list, "\n  %s: %s, shipped by %s until %s", b.name(), began, strings.Join(slices.Sorted(maps.Keys(sites)), ", "), show(until))
	}
	return list.String()
}

// mayBeADrill reports whether a branch began while two sites of another went on. It must not expire that one's last copies.
func (c *Catalog) mayBeADrill(id string) bool {
	all := c.branches()
	own := slices.IndexFunc(all, func(b *branch) bool { return b.id == id })
	return own > 0 && slices.ContainsFunc(all[:own], func(b *branch) bool {
		return b.sitesAfter(all[own], end.worked) > 1 && !slices.Contains(all[own].Without, b.id)
	})
}

// witness gives a new run what it needs to tell later which others went on beside it.
func (c *Catalog) witness(next *run) {
	next.Saw = map[string]uint64{}
	for _, r := range c.runs {
		if r.End.Segment > 0 && (r.Restore != next.Restore || r.Site == next.Site && r.Node == next.Node) {
			next.Saw[r.name] = r.End.Segment
		}
	}
}

const runDate = "20060102T150405"

// began is in the run's name, to the second.
func (r *run) began() int64 {
	date, _, _ := strings.Cut(strings.TrimPrefix(r.name, runPrefix), "-")
	at, err := time.Parse(runDate, date)
	if err != nil {
		return r.End.At
	}
	return at.UnixMilli()
}
