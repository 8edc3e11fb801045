package pool

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A shard that begins a new timeline may have lost gives, as after a restore or an override. It then has tokens
// again that another shard has taken, and perhaps spent. So the pool is in doubt, and nothing is spent, until
// every member of every shard has reported that it has put back all that it took without a give (ungiven.go).
//
// Such a report names the timelines and the day that it was checked for, so no other proves anything. The shard's book
// remembers the doubt until its log confirms the timeline, so a restart neither ends the wait nor begins it again.
// Meanwhile tokens go only to accounts that know of the doubt: the others can spend only what they had.
//
// A check covers today's date and those not yet opened. So the doubt returns whenever one of the others is opened again.
// If a shard has by then forgotten what it took on that date (forgotten.go), the doubt lasts for the whole day.

// A confirmation is what a shard's latest opConfirm said.
type confirmation struct {
	day    Day
	opened dateSet // By any shard, until the timeline was first confirmed.
}

func (b *book) confirm(op Op) {
	b.doubted = false
	if cmp.Or(cmp.Compare(op.Day, b.confirmed.day), cmp.Compare(op.except, b.confirmed.opened)) > 0 {
		b.confirmed = confirmation{op.Day, op.except}
	}
}

// doubts reports whether the shard may have tokens for a day that it has also given away.
func (b *book) doubts(day Day) bool {
	return b.doubted || day.Rewinds() > 0 && day > b.confirmed.day && b.confirmed.opened.has(day.Date())
}

// SetTimeline names the timeline that the applied entries are on.
func (a *Account) SetTimeline(id uint32) { a.timeline = id }

// Doubt is called after the Begin of a view that may lack entries which were committed before it.
func (a *Account) Doubt() { a.applied.doubted, a.ahead.doubted = true, true }

// inDoubt reports whether some of a day's tokens may exist twice.
func (a *Account) inDoubt(board *Board, day Day) bool {
	return (a.ahead.doubts(day) || board.doubted.Load() != 0) && !board.allChecked(a.self.Shard, a.timeline, day)
}

// InDoubt reports whether nothing is spent anywhere, because some shard has yet to check its takes.
func (b *Board) InDoubt(day Day) bool {
	b.mu.Lock()
	timeline := b.timelines[0]
	b.mu.Unlock()
	return b.doubted.Load() != 0 && !b.allChecked(0, timeline, day)
}

func (a *Account) confirmTimeline(t *cycle) {
	if !a.ahead.doubts(t.day) || t.inDoubt {
		return
	}
	opened := a.ahead.confirmed.opened // The dates opened since then have lost nothing.
	if a.ahead.doubted {
		opened = a.excepted(t.Board, t.day)
	}
	t.ops = append(t.ops, Op{kind: opConfirm, Day: t.day, except: opened})
}

// ExpectOnly tells the board of a simulation which shards exist. It must be called first.
func (b *Board) ExpectOnly(shards []mesh.Shard) {
	for shard := range mesh.Shard(mesh.Shards) {
		b.absent[shard] = !slices.Contains(shards, shard)
	}
}

// allChecked reports whether every member of every shard has checked a day's takes against the board's timelines, which include the given one.
func (b *Board) allChecked(own mesh.Shard, timeline uint32, day Day) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	digest := b.digest(day)
	hasChecked := func(r *Report) bool { return r.checked == digest }
	for shard := range mesh.Shard(mesh.Shards) {
		if !b.absent[shard] && !b.allMembers(shard, hasChecked) {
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

// isCurrent reports whether a report is of its shard's newest view. It needs the lock.
func (b *Board) isCurrent(r *Report) bool {
	return r.view == b.views[r.From.Shard] && r.timeline == b.timelines[r.From.Shard]
}

// allMembers reports whether something holds of the report of every member of a shard's newest view. It needs the lock.
func (b *Board) allMembers(shard mesh.Shard, holds func(*Report) bool) bool {
	var members, found mesh.SiteSet
	for site := range mesh.Everyone.All() {
		if r := &b.reports[Address{shard, site}.index()]; b.isCurrent(r) && holds(r) {
			members, found = r.members, found.With(site)
		}
	}
	return members != 0 && members&^found == 0
}

// digest names a day and the timelines of all shards. It is never 0, and needs the lock.
func (b *Board) digest(day Day) uint64 {
	const prime = 1099511628211
	digest := uint64(day) * prime
	for _, id := range &b.timelines {
		digest = (digest ^ uint64(id)) * prime
	}
	return digest<<1 | 1
}

func (b *Board) timelinesDigest(day Day) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.digest(day)
}

// followView takes note of a report's view and timeline, and reports whether they are its shard's newest. It needs the lock.
func (b *Board) followView(r Report) bool {
	shard, begins := r.From.Shard, false
	if r.view > b.views[shard] || b.overrides(r) {
		begins = r.timeline != b.timelines[shard]
		b.views[shard], b.timelines[shard] = r.view, r.timeline
		b.forgetLostGives(r)
	}
	if !b.isCurrent(&r) {
		return false
	}
	if begins {
		b.forgetEnded(shard)
		b.doubts[shard] = doubtedDays{}
		b.losses.Add(1)
	}
	if bit := uint64(1) << shard; b.doubts[shard].note(r) {
		b.doubted.Or(bit)
	} else {
		b.doubted.And(^bit)
	}
	return true
}

// doubtedDays has the days before which a shard has been doubted, and has been confirmed, by its reports on one timeline.
type doubtedDays struct{ doubted, confirmed Day }

// note takes a report, in any order, and returns whether the shard is doubted.
func (d *doubtedDays) note(r Report) bool {
	if r.doubted {
		d.doubted = max(d.doubted, r.Day+1)
	} else {
		d.confirmed = max(d.confirmed, r.Day+1)
	}
	return d.doubted > d.confirmed
}

// overrides reports whether an account has just begun a timeline, which counts even if the board has seen a later view.
// An override carries on from the views that its survivor knew, and the lost sites may have reported later ones.
func (b *Board) overrides(r Report) bool {
	old := &b.reports[r.From.index()]
	return r.doubted && r.timeline != b.timelines[r.From.Shard] && r.timeline != old.timeline && r.newer(old)
}
