package pool

import (
	"cmp"
	"sync"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Board holds the newest report of every account, as one node has heard them.
// It is safe for concurrent use.
type Board struct {
	// Tally is of this node's own replicas alone.
	Tally Tally
	// Caps are kept up to date by the node.
	Caps Caps

	site     mesh.Site
	founding int64
	day      atomic.Int64
	arrivals [mesh.Shards]atomic.Uint64 // Counts the changes to each shard's part of inbox.
	losses   atomic.Uint64              // Counts the times that a counter in inbox has gone down, or a timeline has begun.
	doubted  atomic.Uint64              // A bit for each shard whose timeline is not known to be confirmed.
	absent   [mesh.Shards]bool

	limitHostsHeard atomic.Pointer[mesh.Instant] // nil if the node does not say.

	mu        sync.Mutex
	reports   [accounts]Report
	inbox     [spans][mesh.Shards][accounts]int64 // The counters in each shard's favour, indexed like moved.taken.
	views     [mesh.Shards]uint64                 // The newest view that each shard's reports have named.
	timelines [mesh.Shards]uint32                 // Of those views.
	doubts    [mesh.Shards]doubtedDays
	opened    dateSet                 // Has every date that any report has named as opened.
	ended     [mesh.Shards]endedInbox // The same, for earlier days that had the board's date.
	outlook   outlook
	fresh     bool // outlook is of these reports.
}

// NewBoard returns an empty board for a node at the given site. limit is the founding limit.
func NewBoard(site mesh.Site, limit int64) *Board { return &Board{site: site, founding: limit} }

// Merge posts a report, from this node or any other, in any order. It returns
// whether the report was news. Post this node's own as soon as they change.
func (b *Board) Merge(r Report) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if r.Day > b.Day() {
		b.day.Store(int64(r.Day))
		b.inbox[today] = [mesh.Shards][accounts]int64{}
		clear(b.ended[:])
	}
	newest := b.followView(r)
	if newest {
		b.count(later, r)
		if r.Day == b.Day() {
			b.count(today, r)
			b.countEnded(r)
		}
	}
	old := &b.reports[r.From.index()]
	if r.opened != old.opened {
		b.opened = cover(append(b.opened.ranges(), r.opened.ranges()...), b.Day().Date())
	}
	if givenUp := newest && old.timeline != r.timeline; !givenUp && !r.newer(old) {
		return false
	}
	b.announceAdvance(old, &r)
	*old, b.fresh = r, false
	return true
}

// count believes any site's report, however old: within a view, applied gives never vanish.
func (b *Board) count(s span, r Report) {
	for _, c := range r.given[s] {
		total := &b.inbox[s][c.peer.Shard][Address{r.From.Shard, c.peer.Site}.index()]
		if c.total > *total {
			*total = c.total
			b.arrivals[c.peer.Shard].Add(1)
		}
	}
}

// Day is the newest day that any account is known to have used.
func (b *Board) Day() Day { return Day(b.day.Load()) }

func (b *Board) openedDates() dateSet {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.opened
}

// Report returns an account's newest report, if it has been heard from.
func (b *Board) Report(of Address) (Report, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.reports[of.index()], b.reports[of.index()].seq > 0
}

// Reports returns the newest report of each account that has been heard from.
func (b *Board) Reports() (reports []Report) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.reports {
		if b.reports[i].seq > 0 {
			reports = append(reports, b.reports[i])
		}
	}
	return reports
}

// Totals sums a day over this site's replicas. It is false if one of them has
// not reported, or has last reported on another date and may have spent on this one: then sum [Account.Totals] instead.
func (b *Board) Totals(day Day) (t Totals, complete bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	t, complete = b.totals(day)
	return t.Bounded(), complete
}

func (b *Board) totals(day Day) (t Totals, complete bool) {
	t.Limit, complete = b.limit(day), true
	for shard := range mesh.Shard(mesh.Shards) {
		r := &b.reports[Address{shard, b.site}.index()]
		complete = complete && r.tellsOf(day)
		t.Add(r.totals(day))
	}
	return t, complete
}

// tellsOf reports whether the report has its shard's totals for the day's date.
func (r *Report) tellsOf(day Day) bool {
	if r.seq == 0 || r.Day > day {
		return false
	}
	return r.Day.Date() == day.Date() || !r.opened.has(day.Date())
}

func (r *Report) totals(day Day) Totals {
	if r.Day.Date() != day.Date() {
		return Totals{}
	}
	return Totals{Spent: sum(r.spent), Held: r.held, BySite: r.spent}
}

// Limit is the pool's limit, as last reported.
func (b *Board) Limit() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.limit(b.Day())
}

// limitReport is the report that has the latest change of the limit, of those that no override has given up. It needs the lock.
func (b *Board) limitReport() *Report {
	latest := &noReport
	for site := range mesh.Everyone.All() {
		r := &b.reports[Address{LimitShard, site}.index()]
		if r.timeline == b.timelines[LimitShard] && (latest.seq == 0 || cmp.Or(cmp.Compare(r.changes, latest.changes), cmp.Compare(r.Day, latest.Day)) > 0) {
			latest = r
		}
	}
	return latest
}

var noReport Report

// limit is the latest that any site has reported.
func (b *Board) limit(day Day) int64 {
	latest := b.limitReport()
	switch {
	case latest.changes == 0:
		return b.founding
	case day > latest.Day && day.Date() != latest.Day.Date():
		return latest.standingLimit
	}
	return latest.limit
}

// totalsWith is totals, with one shard's part given first-hand.
func (b *Board) totalsWith(day Day, shard mesh.Shard, part Totals) Totals {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := b.survey(day).totals
	posted := b.reports[Address{shard, b.site}.index()].totals(day)
	return Totals{Limit: t.Limit, Spent: t.Spent - posted.Spent + part.Spent, Held: t.Held - posted.Held + part.Held}
}

// counters returns the totals given to a shard. It is false if the board has
// moved past the day: tokens given for the days after that must not be taken for this one's.
func (b *Board) counters(shard mesh.Shard, day Day) (totals [spans][accounts]int64, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	totals[later] = b.inbox[later][shard]
	if day == b.Day() {
		totals[today] = b.inbox[today][shard]
	}
	return totals, day >= b.Day()
}

// reachable reports whether an account can be expected to answer an ask. This
// site's replica of its shard is the judge, and the other two judge that one.
func (b *Board) reachable(at Address) bool {
	if !b.reports[at.index()].active {
		return false
	}
	if own := &b.reports[Address{at.Shard, b.site}.index()]; at.Site != b.site {
		return own.seq == 0 || own.present.Has(at.Site)
	}
	for site := range mesh.Everyone.Without(b.site).All() {
		if r := &b.reports[Address{at.Shard, site}.index()]; r.seq == 0 || r.present.Has(at.Site) {
			return true
		}
	}
	return false
}
