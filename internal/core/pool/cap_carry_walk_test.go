package pool

import (
	"fmt"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// carryWalk makes and ends holds under a small cap, while sites come and go and one account misses the rounds.
// So grants rest on carried bounds for long, which the other walks seldom reach.
func carryWalk(seed uint64) error {
	m := newCapModel(seed)
	m.setCap(modelCaps[m.IntN(len(modelCaps))], 150)
	limit, anyAccount := m.changes[0].Limit, func() Address { return Address{mesh.Shard(m.IntN(capShards)), mesh.Site(m.IntN(mesh.Sites))} }
	var holds [capShards][]string
	var at Address
	for turn := 0; turn < 8 && m.failure == nil; turn++ {
		if turn%2 == 0 {
			at = anyAccount()
		}
		s := &m.shards[at.Shard]
		members := mesh.Everyone
		if m.deaf = nil; s.members == members {
			members = members.Without(at.Site)
		} else if m.IntN(4) > 0 {
			m.deaf = &Address{at.Shard, s.members.First()}
		}
		if m.changeView(at.Shard, members); m.IntN(4) == 0 {
			m.deaf = new(anyAccount())
		}
		for range 12 {
			for range 1 + m.IntN(3) {
				at.Site = mesh.Site(m.IntN(mesh.Sites))
				req := Request{Kind: Reserve, Hold: fmt.Sprint(m.holds + 1), Tokens: 1 + m.Int64N(limit/4), TTL: time.Hour, Spender: SpenderOf("d", "a")}
				if open := holds[at.Shard]; len(open) > 0 && m.IntN(3) > 0 {
					req.Kind, req.Hold, holds[at.Shard] = Release, open[0], open[1:]
				} else {
					m.holds, holds[at.Shard] = m.holds+1, append(open, req.Hold)
				}
				s.replicas[at.Site].waiting = append(s.replicas[at.Site].waiting, req.ArrivedAt(m.now.Add(1)))
			}
			for _, site := range m.Perm(mesh.Sites) { // None sees what the others log.
				m.serve(Address{at.Shard, mesh.Site(site)})
			}
			for range 1 + m.IntN(6) {
				m.beat(mesh.Everyone)
			}
		}
		for size := limit; size > 1 && turn%2 == 1; size /= 2 { // All take whatever room they have, without a word.
			for site := range members.All() {
				r := &s.replicas[site]
				m.holds++
				req := Request{Kind: Reserve, Hold: fmt.Sprint(m.holds), Tokens: size, TTL: time.Hour, Spender: SpenderOf("d", "a")}
				r.waiting, holds[at.Shard] = []Request{req.ArrivedAt(m.now.Add(1))}, append(holds[at.Shard], req.Hold)
				m.serve(Address{at.Shard, site})
				r.waiting = nil
			}
		}
		m.beat(mesh.Everyone)
	}
	if m.deaf = nil; m.failure == nil {
		m.drain()
	}
	return m.failure
}

func TestNoCarryPassesOrStrandsACap(t *testing.T) {
	t.Parallel()
	for seed := range *capWalks {
		if err := carryWalk(seed); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
