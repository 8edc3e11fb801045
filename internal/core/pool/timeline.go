package pool

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A shard that begins a new timeline may have lost gives, as after a restore or an override. It then has tokens
// again that another shard has taken, and perhaps spent. So the pool is in doubt, and nothing is spent, until
// every member of every shard has reported that it has put back all that it took without a give (ungiven.go).
//
// Such a report names the timelines that it was checked against, so an earlier one proves nothing. The shard's book
// remembers the doubt until its log confirms the timeline, so a restart neither ends the wait nor begins it again.
// Meanwhile tokens go only to accounts that know of the doubt: the others can spend only what they had.

// SetTimeline names the timeline that the applied entries are on.
func (a *Account) SetTimeline(id uint32) { a.timeline = id }

// Doubt is called after the Begin of a view that may lack entries which were committed before it.
func (a *Account) Doubt() { a.applied.doubted, a.ahead.doubted = true, true }

// inDoubt reports whether some tokens may exist twice.
func (a *Account) inDoubt(board *Board) bool {
	return (a.ahead.doubted || board.doubted.Load() != 0) && !board.allChecked(a.self.Shard, a.timeline)
}

func (a *Account) confirmTimeline(t *turn) {
	if a.ahead.doubted && !t.inDoubt {
		t.ops = append(t.ops, Op{kind: opConfirm, Day: t.day})
	}
}

// ExpectOnly tells the board of a simulation which shards exist. It must be called first.
func (b *Board) ExpectOnly(shards []mesh.Shard) {
	for shard := range mesh.Shard(mesh.Shards) {
		b.absent[shard] = !slices.Contains(shards, shard)
	}
}

// allChecked reports whether every member of every shard has checked its takes against the board's timelines, which include the given one.
func (b *Board) allChecked(own mesh.Shard, timeline uint32) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	digest := b.digest()
	for shard := range mesh.Shard(mesh.Shards) {
		if !b.absent[shard] && !b.hasChecked(shard, digest) {
			return false
		}
	}
	return b.timelines[own] == timeline
}

func (b *Board) isOn(shard mesh.Shard, timeline uint32) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.timelines[shard] == timeline
}

// hasChecked needs the lock.
func (b *Board) hasChecked(shard mesh.Shard, digest uint64) bool {
	var members, checked mesh.SiteSet
	for site := range mesh.Everyone.All() {
		if r := &b.reports[Address{shard, site}.index()]; r.view == b.views[shard] && r.checked == digest {
			members, checked = r.members, checked.With(site)
		}
	}
	return members != 0 && members&^checked == 0
}

// digest names the timelines of all shards. It is never 0, and needs the lock.
func (b *Board) digest() (digest uint64) {
	const prime = 1099511628211
	for _, id := range &b.timelines {
		digest = (digest ^ uint64(id)) * prime
	}
	return digest<<1 | 1
}

func (b *Board) timelinesDigest() uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.digest()
}

// followView takes note of a report's view and timeline, and reports whether they are its shard's newest. It needs the lock.
func (b *Board) followView(r Report) bool {
	shard, begins := r.From.Shard, false
	if r.view > b.views[shard] || b.overrides(r) {
		begins = r.timeline != b.timelines[shard]
		b.views[shard], b.timelines[shard] = r.view, r.timeline
		b.forgetLostGives(r)
	}
	if r.view != b.views[shard] || r.timeline != b.timelines[shard] {
		return false
	}
	if begins {
		b.forgetEnded(shard)
		b.losses.Add(1)
	}
	if bit := uint64(1) << shard; !r.doubted {
		b.doubted.And(^bit)
	} else if begins {
		b.doubted.Or(bit)
	}
	return true
}

// overrides reports whether an account has just begun a timeline, which counts even if the board has seen a later view.
// An override carries on from the views that its survivor knew, and the lost sites may have reported later ones.
func (b *Board) overrides(r Report) bool {
	old := &b.reports[r.From.index()]
	return r.doubted && r.timeline != b.timelines[r.From.Shard] && r.timeline != old.timeline && r.newer(old)
}
