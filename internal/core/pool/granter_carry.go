package pool

import "quillmesh.dev/quillmesh/internal/mesh"

// A round is complete only when every shard has reported, and one may be unable to for a long time. But a granter that completed an
// earlier round still has a bound on what that shard will ever draw, unless another granter has granted since. So it carries
// that bound into the new round until the shard reports, and goes on granting to the others.
//
// No other granter can grant before it has counted this one's own account. So the proof is that this account has joined only its
// own rounds since the complete one, up to a promise that is committed. Nothing is recalled or refused before the round is complete.

// A carry is what a round has taken over.
type carry struct {
	root       round                         // The last that was complete, or 0.
	capChanges uint64                        // As of that one.
	bounds     [mesh.Shards]map[capDay]int64 // Beyond those of the shard's accounts that have reported.
}

// carryFrom adds an earlier round's bounds to one that has just begun.
func (r *recount) carryFrom(old *recount) {
	if old.complete {
		old.carried = carry{root: old.round, capChanges: old.capChanges}
	}
	if old.carried.root == 0 || old.from > r.from {
		return
	}
	r.carried = carry{root: old.carried.root, capChanges: old.carried.capChanges}
	for on, f := range old.funds {
		for of := range f.bounds {
			r.addCarried(of.Shard, on, f.reach(of))
		}
	}
	for shard, bounds := range &old.carried.bounds {
		for on, tokens := range bounds {
			r.addCarried(mesh.Shard(shard), on, tokens)
		}
	}
}

func (r *recount) addCarried(shard mesh.Shard, on capDay, tokens int64) {
	if on.day < r.from {
		return
	}
	if r.carried.bounds[shard] == nil {
		r.carried.bounds[shard] = map[capDay]int64{}
	}
	r.carried.bounds[shard][on] += tokens
	r.fund(on).total += tokens
}

// dropCarried is for a shard whose figures are all in.
func (r *recount) dropCarried(shard mesh.Shard) {
	for on, tokens := range r.carried.bounds[shard] {
		if f := r.funds[on]; f != nil {
			f.total -= tokens
		}
	}
	r.carried.bounds[shard] = nil
}

// carries reports whether the granter may grant before the round is complete.
func (g *granter) carries(a *Account) bool {
	m := &a.joined
	return g.carried.root != 0 && m.round == g.round && m.ownSince != 0 && m.ownSince <= g.carried.root && g.reporters[LimitShard].Has(a.self.Site)
}
