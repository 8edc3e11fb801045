package pool

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Report is what an account tells every node's board. It is never changed once made.
type Report struct {
	figures
	seq   uint64           // Follows the process's clock, so that it goes on rising when a snapshot replaces the account.
	given [spans][]counter // Applied gives, and so committed.

	givenBefore []endedCounter // The same, on earlier days that had the report's date.
}

type figures struct {
	From  Address
	Day   Day   // The newest day that the account has used.
	Quota int64 // What it may still spend on that day.
	Rate  int64 // The tokens a second that it has spent lately.

	epoch         uint64
	live          bool
	present       mesh.SiteSet // The sites in the roster that it hears.
	later         int64        // Its quota for each date that is not yet opened.
	ticket        int64        // Not 0 while requests wait.
	spent         [mesh.Sites]int64
	held          int64
	limit         int64
	standingLimit int64
	opened        dateSet // Has every date that the applied ops have opened or excepted.
	changes       uint64
	raising       bool
}

// Report returns the account's state, and whether that has changed since the
// last call. An idle account's does not change, even from day to day, unless the clocks have ever gone back.
func (a *Account) Report() (r Report, changed bool) {
	b, day := a.applied, a.ahead.day
	if a.steeredOn.Rewinds() > 0 {
		day = max(day, a.steeredOn) // Its date may have been open before, so boards cannot take it to be unspent.
	}
	t := b.history.totals(day.Date())
	f := figures{
		From: a.self, Day: day, Quota: a.ahead.quota(a.self.Site, today, day), Rate: a.demand.rounded(),
		epoch: b.epoch, live: a.live, present: a.present & b.roster,
		later: a.ahead.quota(a.self.Site, later, day), ticket: a.ticket,
		spent: t.BySite, held: t.Held, limit: b.history.limit(day), changes: b.history.changes, raising: a.raising(day),
		standingLimit: b.history.standingLimit(), opened: b.opened(),
	}
	if a.report.seq > 0 && f == a.report.figures && !a.gave {
		return a.report, false
	}
	r = Report{figures: f, seq: max(a.report.seq+1, a.steeredAt), given: a.report.given, givenBefore: a.report.givenBefore}
	if a.gave || day != a.report.Day {
		r.given = [spans][]counter{later: listCounters(&b.moved[later].given)}
		r.givenBefore = b.givenBefore(day)
		if b.day == day {
			r.given[today] = listCounters(&b.moved[today].given)
		}
	}
	a.report, a.gave = r, false
	return r, true
}

// Equal reports whether two reports are the same.
func (r Report) Equal(o Report) bool {
	return r.figures == o.figures && r.seq == o.seq && slices.Equal(r.givenBefore, o.givenBefore) &&
		slices.Equal(r.given[today], o.given[today]) && slices.Equal(r.given[later], o.given[later])
}

// Routine reports whether r tells only of more spending than an earlier report did.
// While the pool is [Board.Ample], nobody waits to hear that.
func (r Report) Routine(earlier Report) bool {
	r.Quota, r.Rate, r.spent, r.held, r.seq = earlier.Quota, earlier.Rate, earlier.spent, earlier.held, earlier.seq
	return r.Equal(earlier)
}

// newer orders the reports of one account. A process that restarts, or takes
// over from another, writes only in a new epoch, and only one writes in each.
func (r *Report) newer(o *Report) bool {
	if r.epoch == o.epoch && r.live != o.live {
		return r.live
	}
	return cmp.Or(cmp.Compare(r.epoch, o.epoch), cmp.Compare(r.seq, o.seq)) > 0
}

// quota is what the account has of a span, as of a day.
func (r *Report) quota(s span, day Day) int64 {
	if s == later || (day > r.Day && day.Date() != r.Day.Date()) {
		return r.later
	}
	return r.Quota
}

// Encode takes about 60 bytes, and 5 for each account that the shard has given to today.
func (r Report) Encode(w *wire.Writer) {
	r.From.encode(w)
	w.Uint(uint64(r.Day))
	w.Int(r.Quota)
	w.Uint(uint64(r.Rate))
	w.Uint(r.epoch)
	w.Bool(r.live)
	w.Byte(byte(r.present))
	w.Int(r.later)
	w.Int(r.ticket)
	encodeBySite(w, r.spent)
	w.Int(r.held)
	w.Int(r.limit)
	w.Uint(r.changes)
	w.Bool(r.raising)
	w.Int(r.standingLimit)
	r.opened.encode(w)
	w.Uint(r.seq)
	encodeCounters(w, r.given[today])
	encodeCounters(w, r.given[later])
	encodeEndedCounters(w, r.givenBefore)
}

// DecodeReport reads what Encode wrote. The caller checks r.Err.
func DecodeReport(r *wire.Reader) Report {
	f := figures{
		From: decodeAddress(r), Day: Day(decodeAmount(r)), Quota: r.Int(), Rate: decodeAmount(r),
		epoch: r.Uint(), live: r.Bool(), present: r.SiteSet(), later: r.Int(), ticket: r.Int(),
		spent: decodeBySite(r), held: r.Int(), limit: r.Int(), changes: r.Uint(), raising: r.Bool(),
		standingLimit: r.Int(), opened: decodeDateSet(r),
	}
	return Report{f, r.Uint(), [spans][]counter{decodeCounters(r), decodeCounters(r)}, decodeEndedCounters(r)}
}
