package backup

import (
	"fmt"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A restore of the whole cluster begins a branch of its history, and the store still has the time that was given up.
// A shard of one branch beside a shard of another could have spent the same tokens. And of two copies of one shard the later wins,
// but not if the other has been through an override.

// branches are those that began with the restores whose IDs lie between two. The first of all has the ID "".
type branches struct{ from, to string }

func (b branches) has(r *run) bool { return b.from <= r.Restore && r.Restore <= b.to }

// reach is the instant, no later than the given one, to which the cluster can be restored, and says whose copies take it there.
// Two sites have every part as it was then or later, and so one of them has each edit that had been acknowledged.
func (c *Catalog) reach(at int64, parts Parts) (among branches, reach int64, err error) {
	if c.diverged != nil {
		return among, 0, c.diverged
	}
	if at < c.horizon {
		return among, 0, fmt.Errorf("that time has expired: the earliest that is kept is %s", show(c.horizon))
	}
	among = c.branchAt(at, parts)
	if reach, err = c.reachAt(mesh.Sites-1, among, at, parts); err != nil {
		among.from = "" // Earlier copies make up the number, and lose to the branch's own.
		reach, err = c.reachAt(mesh.Sites-1, among, at, parts)
	}
	if c.needsTwins(at, parts, reach) {
		return among, 0, errTwins(c.twins, " The other two sites do not reach that time.")
	}
	return among, reach, err
}

// branchAt is the one whose copies of every part come nearest to a time.
func (c *Catalog) branchAt(at int64, parts Parts) (best branches) {
	byOne, byTwo := int64(-1), int64(-1)
	for _, id := range slices.Sorted(maps.Keys(c.until)) {
		next := branches{id, id}
		one, _ := c.reachAt(1, next, at, parts)
		two, _ := c.reachAt(2, next, at, parts)
		if one > byOne || two > byTwo {
			best, byOne, byTwo = next, one, two
		}
	}
	return best
}

// reachAt is the time, no later than the given one, that so many sites have reached with each part. With an error it is 0.
func (c *Catalog) reachAt(copies int, among branches, at int64, parts Parts) (int64, error) {
	reach, sites := at, c.Sites()
	for p := range partCount {
		if !parts[p] {
			continue
		}
		var times []int64
		for _, site := range sites {
			if s, found := c.choose(among, site, p, at); found {
				times = append(times, s.To.At)
			}
		}
		if len(times) < copies {
			return 0, fmt.Errorf("by that time %d of the sites had shipped a whole copy of %v, and a restore needs %d", len(times), p, copies)
		}
		slices.Sort(times)
		reach = min(reach, times[len(times)-copies])
	}
	return reach, nil
}
