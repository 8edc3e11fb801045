package policy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// A restore may itself be given up, as a drill is. A disk from it has shares and lifts that the cluster never had,
// and cutoffs that would end those that it did have. Once merged, nothing tells them apart. So lists are kept apart:
//
//   - A list's lineage is the restores that it has been through.
//   - From a list of another lineage, a node takes only what shuts out. It holds back the rest.
//   - While it holds any back, its own list counts as whole only if its lineage has the best claim to be the cluster's.
//   - Otherwise it gives up its own for that one (adopt.go), as its replicas give up their timeline.
//
// This file weighs the claims. It has no effect in a cluster that has never been restored.

// lineage is what a list tells of its restores.
type lineage struct {
	restores []string // sorted
	used     []string // those that were confirmed, or that a change has followed
	complete bool
	givenUp  GivenUp
}

// lineage is the list's own. The caller holds the lock.
func (l *List) lineage() *lineage {
	own := &lineage{restores: slices.Sorted(maps.Keys(l.restores.isConfirmed)), complete: l.Complete()}
	own.givenUp = l.ownGivenUp()
	for _, id := range own.restores {
		if l.restores.isConfirmed[id] || l.cutoffs.lastFollowed >= id {
			own.used = append(own.used, id)
		}
	}
	return own
}

// isKin reports whether a peer's records may be merged.
// A blank list has only what others gave it. One of an earlier build tells no lineage, and merges every list itself.
func (l *List) isKin(a answer) bool {
	if a.lineage == nil || a.origin == blank {
		return true
	}
	own, theirs := l.lineage(), a.lineage
	// While one restore is being made, several nodes may each record it, and those records are no dispute.
	isUnderWay := func(id string) bool { return !slices.Contains(own.used, id) && slices.Contains(theirs.restores, id) }
	return slices.Equal(own.restores, theirs.restores) ||
		slices.Equal(own.used, theirs.used) && slices.ContainsFunc(own.restores, isUnderWay)
}

// A side is the nodes of one lineage that have answered a comparison.
type side struct {
	lineage *lineage
	answers map[string]answer // by peer
	isOwn   bool
}

// A claim is why a side's lineage should be the cluster's. A later one is better.
type claim int

const (
	noClaim        claim = iota
	hostsShards          // at one site
	twoSites             // as in a restore that has just been made
	hasServed            // a disk that stayed in use serves shards, so no restore of the whole cluster is under way
	twoSitesInUse        // every host of two sites is on such a disk, and so they have every confirmed record
	servesTogether       // two sites commit edits
)

func (l *List) claimOf(s side, cluster Cluster) claim {
	var hosting, lost mesh.SiteSet
	served := false
	count := func(site mesh.Site, hosts, isMember bool, a answer) {
		if hosts && isMember && a.origin != blank {
			hosting = hosting.With(site)
		}
		if hosts && (!isMember || a.origin != inUse) {
			lost = lost.With(site)
		}
		served = served || isMember && a.origin == inUse && a.standing != Standing{}
	}
	count(l.config.Site, cluster.Hosts, s.isOwn, answer{standing: cluster.Standing, origin: l.origin})
	for _, peer := range cluster.Peers {
		a, isMember := s.answers[peer.Name]
		count(peer.Site, peer.Hosts, isMember, a)
	}
	switch {
	case served && l.servesTogether(s, cluster):
		return servesTogether
	case (hosting &^ lost).Len() >= 2:
		return twoSitesInUse
	case served:
		return hasServed
	case hosting.Len() >= 2:
		return twoSites
	case hosting != 0:
		return hostsShards
	}
	return noClaim
}

// servesTogether counts the replicas of a node on a blank or restored disk for any side,
// since another site has refilled them.
func (l *List) servesTogether(s side, cluster Cluster) bool {
	if !s.isOwn && l.origin == inUse {
		cluster.Standing = Standing{}
	}
	cluster.Placed = 0 // That every host has answered does not show that any serves.
	standingOf := func(peer string) (Standing, bool) { return s.answers[peer].standing, true }
	return newQuorum(l.config.Site, cluster, standingOf).shards() != placement.Set(0)
}

// sidesAt sorts the answers to a comparison, and to later ones.
func (l *List) sidesAt(asked time.Duration, cluster Cluster) (own side, others []side, heardAllHosts bool) {
	own, heardAllHosts = side{l.lineage(), map[string]answer{}, true}, cluster.Placed == mesh.Everyone
	for _, peer := range cluster.Peers {
		a := l.answers[peer.Name]
		isItsSide := func(s side) bool { return slices.Equal(s.lineage.restores, a.lineage.restores) }
		switch {
		case a.asked < asked:
			heardAllHosts = heardAllHosts && !peer.Hosts
		case !a.isHeld:
			own.answers[peer.Name] = a
		case slices.ContainsFunc(others, isItsSide):
			others[slices.IndexFunc(others, isItsSide)].answers[peer.Name] = a
		default:
			others = append(others, side{a.lineage, map[string]answer{peer.Name: a}, false})
		}
	}
	return own, others, heardAllHosts
}

// prevails reports whether the answers to a comparison leave this list's lineage as the cluster's.
// If they show that it is not, the list asks for the one that it is to adopt or merge. The caller holds the lock.
func (l *List) prevails(asked time.Duration) bool {
	cluster := l.cluster()
	own, others, heardAllHosts := l.sidesAt(asked, cluster)
	if len(others) == 0 {
		return true
	}
	rival := slices.MaxFunc(others, func(a, b side) int { // Of equals, all nodes pick the same.
		byClaim := cmp.Compare(l.claimOf(a, cluster), l.claimOf(b, cluster))
		return cmp.Or(byClaim, slices.Compare(a.lineage.restores, b.lineage.restores))
	})
	ours, theirs := l.claimOf(own, cluster), l.claimOf(rival, cluster)
	isRivalAlone := !slices.ContainsFunc(others, func(s side) bool {
		return s.lineage != rival.lineage && l.claimOf(s, cluster) == theirs
	})
	switch {
	case !heardAllHosts && (ours == servesTogether) == (theirs == servesTogether): // Those still to answer may tip it.
	case ours > theirs:
		return true
	case theirs == twoSitesInUse && l.mayBeTheNewest(ours):
	case ours < theirs && isRivalAlone:
		l.want(rival.lineage, toAdopt)
	case ours == theirs && l.origin != blank: // A blank list has no claim to weigh, and adopts what comes of this.
		l.want(rival.lineage, toMerge)
	}
	return false
}

// mayBeTheNewest is for a list that two sites outvote, though they serve nothing. Their disks may be from before its restore,
// or its own from a drill, and only the shards, or an operator, can say which. Until then it must not put their list before its text.
// One that is complete and serves nothing does give way, since it would let people in as soon as its replicas were refilled.
func (l *List) mayBeTheNewest(ours claim) bool {
	return ours == hasServed || l.origin == inUse && !l.Complete()
}

// Rivals is the sites that answer with the list of another lineage, which neither side has given up yet.
func (l *List) Rivals() (sites mesh.SiteSet) {
	peers := l.cluster().Peers
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, peer := range peers {
		if peer.Answering && l.answers[peer.Name].isHeld {
			sites = sites.With(peer.Site)
		}
	}
	return sites
}
