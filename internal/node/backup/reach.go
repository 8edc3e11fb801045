package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A restore of the whole cluster begins a branch of its history, and the store still has the time that was given up.
// A shard of one branch beside a shard of another could have spent the same tokens. So could shards from either side of any fork that gave something up.

// branches are those that began with the restores whose IDs lie between two. The first of all has the ID "".
type branches struct{ from, to string }

func (b branches) has(r *run) bool { return b.from <= r.Restore && r.Restore <= b.to }

// selection is the copies that restore the cluster. Every site's restore comes to the same one.
type selection struct {
	among branches
	// at is the time that was asked for, or the last before a fork beyond which too little has been shipped.
	at int64
	// reach is the instant, no later than at, up to which two sites have every part.
	reach     int64
	copies    [partCount]copies
	histories [partCount]history
	leftOut   []string // the sites of which nothing is used, since an override went on without their disks
}

// selectCopies also gives a selection with an error, so that each site's copies can be described.
func (c *Catalog) selectCopies(at int64, parts Parts) (s selection, err error) {
	if c.diverged != nil {
		return s, c.diverged
	}
	if at < c.horizon {
		return s, fmt.Errorf("that time has expired: the earliest that is kept is %s", show(c.horizon))
	}
	for s.at = at; ; {
		s.among = c.branchAt(s.at, parts)
		if s.reach, err = c.reachAt(enough, s.among, s.at, parts); err != nil {
			s.among.from = "" // Earlier copies make up the number, and lose to the branch's own.
			s.reach, err = c.reachAt(enough, s.among, s.at, parts)
		}
		fork := c.keepToOneHistory(&s, parts)
		if fork == 0 || err != nil {
			break
		}
		s.at = fork - 1
	}
	if c.needsTwins(at, parts, s.reach) {
		return s, errTwins(c.twins, " The other two sites do not reach that time.")
	}
	return s, err
}

// keepToOneHistory fills in the copies. A fork that gave something up is crossed by every part or by none.
// So if two sites have not shipped every part since, this gives the time of that fork, and otherwise 0.
func (c *Catalog) keepToOneHistory(s *selection, parts Parts) (uncrossed int64) {
	var forks []int64
	var lastLoss, overriddenAt int64
	if parts[Own] {
		overriddenAt = c.lastOverride(s.among.to, s.at)
		s.leftOut = c.leftOut(c.copiesOf(s.among, Own, s.at), overriddenAt)
	}
	for p := range partCount {
		if !parts[p] {
			continue
		}
		all := c.copiesOf(s.among, p, s.at)
		s.copies[p], s.histories[p] = c.inOneHistory(all)
		forkedAt, gaveUp := c.lastFork(p, s.at)
		if forks = append(forks, forkedAt); gaveUp || len(s.copies[p]) < len(all) {
			lastLoss = max(lastLoss, forkedAt)
		}
		hadEnough := len(s.copies[p]) >= enough
		s.copies[p] = filter(s.copies[p], func(one located) bool { return !slices.Contains(s.leftOut, one.run.Site) })
		if len(s.copies[p]) >= enough {
			s.reach = min(s.reach, s.copies[p].reach(enough))
		} else if hadEnough {
			uncrossed = max(uncrossed, overriddenAt, forkedAt)
		} else if len(all) >= enough {
			uncrossed = max(uncrossed, cmp.Or(forkedAt, slices.MaxFunc(all, func(a, b located) int { return cmp.Compare(a.From.At, b.From.At) }).From.At))
		}
	}
	if len(s.leftOut) > 0 && s.reach < overriddenAt { // The sites that were left out may take an earlier time further.
		return overriddenAt
	}
	if lastLoss > s.reach { // The shards take one fork at different moments, and some may have lost nothing by it.
		return slices.Min(filter(forks, func(at int64) bool { return at > s.reach }))
	}
	return uncrossed
}

// branchAt is the one whose copies of every part come nearest to a time.
func (c *Catalog) branchAt(at int64, parts Parts) (best branches) {
	ids := slices.Sorted(maps.Keys(c.until))
	if len(ids) == 1 {
		return branches{ids[0], ids[0]}
	}
	byOne, byTwo := int64(-1), int64(-1)
	for _, id := range ids {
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
func (c *Catalog) reachAt(sites int, among branches, at int64, parts Parts) (int64, error) {
	reach := at
	for p := range partCount {
		if !parts[p] {
			continue
		}
		found := c.copiesOf(among, p, at)
		if len(found) < sites {
			return 0, fmt.Errorf("by that time %d of the sites had shipped a whole copy of %v, and a restore needs %d", len(found), p, sites)
		}
		reach = min(reach, found.reach(sites))
	}
	return reach, nil
}

// reach is the time that so many of the copies have reached.
func (all copies) reach(sites int) int64 {
	var times []int64
	for _, s := range all {
		times = append(times, s.reach())
	}
	slices.Sort(times)
	return times[len(times)-sites]
}

// reach is the time up to which a stretch has all that its site took part in.
func (s located) reach() int64 {
	if s.Worked != 0 {
		return min(s.To.At, s.Worked)
	}
	return s.To.At
}

// copiesOf finds for each site the stretch that takes a part nearest to a time, and of two such the one with less to replay.
func (c *Catalog) copiesOf(among branches, p Part, at int64) (best copies) {
	merit := func(s located) []int64 { return []int64{min(s.reach(), at), min(s.To.At, at), s.Base.At} }
	for _, s := range c.kept[p] {
		until := c.believedUntil(s.run, p)
		if !among.has(s.run) || s.From.At > min(at, until) || c.isUnproven(s) {
			continue
		}
		s.To.At = min(s.run.believed(s.To.At), until)
		if i := slices.IndexFunc(best, func(other located) bool { return other.run.Site == s.run.Site }); i < 0 {
			best = append(best, s)
		} else if slices.Compare(merit(s), merit(best[i])) > 0 {
			best[i] = s
		}
	}
	return best
}

func (all copies) of(site string) (_ located, found bool) {
	if i := slices.IndexFunc(all, func(s located) bool { return s.run.Site == site }); i >= 0 {
		return all[i], true
	}
	return located{}, false
}
