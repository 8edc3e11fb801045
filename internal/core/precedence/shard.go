package precedence

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Shard is one replica's part of a Node. It keeps the replica's own bounds true, and remembers those of the other sites.
type Shard struct {
	node *Node
	id   mesh.Shard

	// The rest is guarded by the node's lock.
	position Position
	floor    Stamps              // by arbiter: the highest bound that has been given
	heard    [mesh.Sites][]Bound // oldest first
}

// Position is a replica at the end of a cycle.
type Position struct {
	View shardlog.Ballot
	Held mesh.Vector
	// Writes says that this replica is the one that writes its site's log in View. No other can promise anything about that.
	Writes bool

	InUse  bool         // a client here may soon look for other sites' edits
	InStep mesh.SiteSet // the sites that are known to hold all of this one's log
	Needs  Stamps       // by the site that is to give it: the least bound for which an entry waits, or zero
}

// maxHeard limits the bounds that wait for their entries.
const maxHeard = 8

// Shard returns the part of a new replica, which takes the place of any other with its first Report.
func (n *Node) Shard(id mesh.Shard) *Shard { return &Shard{node: n, id: id} }

// Close ends the replica's bounds.
func (s *Shard) Close() {
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	if s.node.shards[s.id] == s {
		s.node.shards[s.id] = nil
	}
}

// Stamp gives the stamps of a new entry, with which the log will end as given.
func (s *Shard) Stamp(now mesh.Instant, end End) (stamps Stamps) {
	n := s.node
	n.mu.Lock()
	defer n.mu.Unlock()
	// The node may give a bound before this cycle ends, and that must count the entry.
	if end.View == s.position.View {
		s.position.Held[n.site], s.position.InStep = end.Seq, 0
	}
	for arbiter := range n.others().All() {
		stamps[arbiter] = max(s.floor[arbiter], n.routes[arbiter][s.id].arrival(now))
	}
	return stamps
}

// Bound gives a bound to go with an update. The replica must write its site's log in its view.
func (s *Shard) Bound(now mesh.Instant, to mesh.Site) Stamp {
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	s.promise(to, s.node.routes[to][s.id].arrival(now))
	return s.floor[to]
}

func (s *Shard) promise(to mesh.Site, bound Stamp) { s.floor[to] = max(s.floor[to], bound) }

// Hear takes in a bound that came with an update.
func (s *Shard) Hear(from mesh.Site, bound Bound) {
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	s.hear(from, bound)
}

func (s *Shard) hear(from mesh.Site, bound Bound) {
	if bound.View != s.position.View {
		return
	}
	passed := s.passed(from, s.position.end(from))
	kept := slices.DeleteFunc(s.heard[from], func(m Bound) bool {
		return m.View != bound.View || m.Stamp < passed || m.Seq >= bound.Seq && m.Stamp <= bound.Stamp
	})
	s.heard[from] = append(kept[:min(len(kept), maxHeard-1)], bound)
}

// Passed gives, for each other site, a stamp below which all of its entries in a view are among those held.
func (s *Shard) Passed(view shardlog.Ballot, held mesh.Vector) (bounds Stamps) {
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	for site := range s.node.others().All() {
		bounds[site] = s.passed(site, End{view, held[site]})
	}
	return bounds
}

func (s *Shard) passed(site mesh.Site, held End) (bound Stamp) {
	for _, m := range s.heard[site] {
		if m.View == held.View && m.Seq <= held.Seq {
			bound = max(bound, m.Stamp)
		}
	}
	return bound
}

// Report ends a cycle. It reports whether a bound that the replica needs has come meanwhile.
func (s *Shard) Report(p Position) (needsCycle bool) {
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	s.node.shards[s.id], s.position = s, p
	return s.needIsMet()
}

func (s *Shard) needIsMet() bool {
	for site := range s.node.others().All() {
		if need := s.position.Needs[site]; need != 0 && need <= s.passed(site, s.position.end(site)) {
			return true
		}
	}
	return false
}

func (p *Position) end(site mesh.Site) End { return End{p.View, p.Held[site]} }
