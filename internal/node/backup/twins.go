package backup

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// A copy whose directories were made by hand begins no branch. It shows only as two runs of one node side by side.
// At two sites a person must choose. At one, it may also be a process that lived on after it was replaced.
// Nothing says which of the two runs is real, nor which of the site's other runs are whose. So that site's shards and erasures
// count for nothing, and a person is asked only if the other two sites cannot do without them.

type branchSite struct{ branch, site string }

// twins are the runs of one site that worked side by side.
type twins struct {
	split int64 // the last instant before a second one began
	list  string
}

// findTwins fails if the branch has them at two sites.
func (c *Catalog) findTwins(b *branch) error {
	found := map[branchSite]twins{}
	for _, first := range b.runs {
		for _, second := range b.runs {
			if first.Site == second.Site && first.Node == second.Node && first.outlived(second, end.worked) {
				t, known := found[branchSite{b.id, first.Site}]
				if !known {
					t.split = math.MaxInt64
				}
				t.split = min(t.split, second.began()-1)
				t.list += fmt.Sprintf("\n  %s: %s shipped until %s, and %s began beside it", first.Node, first.name, show(first.End.At), second.name)
				found[branchSite{b.id, first.Site}] = t
			}
		}
	}
	if maps.Copy(c.twins, found); len(found) > 1 {
		return errTwins(found, "")
	}
	return nil
}

func errTwins(found map[branchSite]twins, stake string) error {
	var lists []string
	for _, t := range found {
		lists = append(lists, t.list)
	}
	slices.Sort(lists)
	return fmt.Errorf("%w.%s Move all the folders of the other out of the store:%s", ErrDiverged, stake, strings.Join(lists, ""))
}

func (c *Catalog) hasTwin(r *run) bool {
	_, found := c.twins[branchSite{r.Restore, r.Site}]
	return found
}

// believedUntil is how far a restore may take a part from a run. A site needs its own records to start, so those it has up to a split.
func (c *Catalog) believedUntil(r *run, p Part) int64 {
	switch t, found := c.twins[branchSite{r.Restore, r.Site}]; {
	case !found:
		return c.until[r.Restore]
	case p == Own:
		return min(c.until[r.Restore], t.split)
	}
	return 0
}

// Twins lists a site's runs that worked side by side, one a line. It is empty for most.
func (c *Catalog) Twins(site string) (list string) {
	for _, id := range slices.Sorted(maps.Keys(c.until)) {
		list += c.twins[branchSite{id, site}].list
	}
	return list
}

// needsTwins reports whether a restore would reach clearly further with the sites that have them.
func (c *Catalog) needsTwins(at int64, parts Parts, without int64) bool {
	if len(c.twins) == 0 {
		return false
	}
	trusting := *c
	trusting.twins = nil
	with, err := trusting.selectCopies(at, parts)
	return err == nil && with.reach > without+clockSlack // Sites that are lost together end some seconds apart.
}
