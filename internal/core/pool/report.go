package pool

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Report is what an account tells every node's board. It is never changed once made.
type Report struct {
	figures
	seq   uint64           // Follows the process's clock, so that it goes on rising when a snapshot replaces the account.
	given [spans][]counter // Applied gives, and so committed.

	givenBefore    []endedCounter // The same, on earlier days that had the report's date.
	givenInAdvance []counter      // The part of given[later] that is good for the report's date.
	balances       []balance      // Of the dates that a doubted shard must add up, in order.
}

type figures struct {
	From  Address
	Day   Day   // The newest day that the account has used.
	Quota int64 // What it may still spend on that day.
	Rate  int64 // The tokens a second that it has spent lately.

	view          uint64
	members       mesh.SiteSet
	timeline      uint32
	doubted       bool   // The shard has yet to confirm that timeline.
	checked       uint64 // The digest of the timelines against which it last found a give for all that it has taken.
	active        bool
	present       mesh.SiteSet // The members that it hears.
	later         int64        // Its quota for each date that is not yet opened.
	ticket        int64        // Not 0 while requests wait.
	spent         [mesh.Sites]int64
	held          int64
	limit         int64
	standingLimit int64
	limitDay      Day     // No change of the limit that the report lacks can be for an earlier day.
	opened        dateSet // Has every date that the applied ops have opened or excepted.
	changes       uint64
	raising       bool
	awaitsCaps    bool
}

// Report returns the account's state, and whether that has changed since the
// last call. An idle account's does not change, even from day to day, unless the clocks have ever gone back.
func (a *Account) Report() (r Report, changed bool) {
	b, day := a.applied, max(a.ahead.day, a.doubtedOn) // A doubt ends only when all are on one day.
	if a.steeredOn.Rewinds() > 0 {
		day = max(day, a.steeredOn) // Its date may have been open before, so boards cannot take it to be unspent.
	}
	t := b.history.totals(day.Date())
	f := figures{
		From: a.self, Day: day, Quota: a.ahead.quota(a.self.Site, today, day), Rate: a.demand.rounded(),
		view: b.view, active: a.active, present: a.present & b.members,
		members: b.members, timeline: a.timeline, doubted: b.doubts(day), checked: a.checked,
		later: a.ahead.quota(a.self.Site, later, day), ticket: a.ticket,
		spent: t.BySite, held: t.Held, limit: b.history.limit(day), changes: b.history.changes, raising: a.raising(day),
		standingLimit: b.history.standingLimit(), limitDay: b.history.limitDay(), opened: b.opened(), awaitsCaps: a.awaitsCaps,
	}
	if a.report.seq > 0 && f == a.report.figures && !a.gave && slices.Equal(a.balances, a.report.balances) {
		return a.report, false
	}
	r = Report{figures: f, seq: max(a.report.seq+1, a.steeredAt), given: a.report.given, givenBefore: a.report.givenBefore, givenInAdvance: a.report.givenInAdvance, balances: a.balances}
	if a.gave || day != a.report.Day {
		r.given = [spans][]counter{later: listCounters(&b.moved[later].given)}
		r.givenBefore = b.givenBefore(day)
		r.givenInAdvance = b.calendar.givenInAdvance(day.Date())
		if b.day == day {
			r.given[today] = listCounters(&b.moved[today].given)
		}
	}
	a.report, a.gave = r, false
	return r, true
}

// Equal reports whether two reports are the same.
func (r Report) Equal(o Report) bool {
	return r.figures == o.figures && r.seq == o.seq && slices.Equal(r.givenBefore, o.givenBefore) && slices.Equal(r.givenInAdvance, o.givenInAdvance) &&
		slices.Equal(r.given[today], o.given[today]) && slices.Equal(r.given[later], o.given[later]) && slices.Equal(r.balances, o.balances)
}

// Routine reports whether r tells only of more spending than an earlier report did.
// While the pool is [Board.Ample], nobody waits to hear that.
func (r Report) Routine(earlier Report) bool {
	r.Quota, r.Rate, r.spent, r.held, r.seq = earlier.Quota, earlier.Rate, earlier.spent, earlier.held, earlier.seq
	return r.Equal(earlier)
}

// newer orders the reports of one account. A process that restarts, or takes
// over from another, writes only in a new view, and only one writes in each.
func (r *Report) newer(o *Report) bool {
	if r.view == o.view && r.active != o.active {
		return r.active
	}
	return cmp.Or(cmp.Compare(r.view, o.view), cmp.Compare(r.seq, o.seq)) > 0
}

// quota is what the account has of a span, as of a day.
func (r *Report) quota(s span, day Day) int64 {
	if s == later || (day > r.Day && day.Date() != r.Day.Date()) {
		return r.later
	}
	return r.Quota
}

// Encode appends the report.
func (r Report) Encode(w *wire.Writer) {
	var opened wire.Writer
	r.opened.encode(&opened)
	m := &pb.PoolReport{
		From: uint32(r.From.index()), Day: uint64(r.Day), Quota: r.Quota, Rate: uint64(r.Rate),
		View: r.view, Active: r.active, Present: uint32(r.present), Later: r.later, Ticket: r.ticket, Spent: r.spent[:],
		Held: r.held, Limit: r.limit, Changes: r.changes, Raising: r.raising, StandingLimit: r.standingLimit, Opened: opened,
		Seq: r.seq, GivenToday: countersProto(r.given[today]), GivenLater: countersProto(r.given[later]),
		GivenInAdvance: countersProto(r.givenInAdvance), Members: uint32(r.members), Timeline: r.timeline, Doubted: r.doubted, Checked: r.checked,
		LimitDay: uint64(r.limitDay), AwaitsCaps: r.awaitsCaps,
	}
	for _, b := range r.balances {
		m.BalanceDates, m.Balances = append(m.BalanceDates, uint64(b.date)), append(m.Balances, b.tokens)
	}
	var before []counter
	for _, c := range r.givenBefore {
		before, m.GivenBeforeDays = append(before, c.counter), append(m.GivenBeforeDays, uint64(c.day))
	}
	m.GivenBefore = countersProto(before)
	pb.Write(w, m)
}

func countersProto(list []counter) *pb.PoolReport_Counters {
	if len(list) == 0 {
		return nil
	}
	m := &pb.PoolReport_Counters{Accounts: make([]uint32, len(list)), Totals: make([]uint64, len(list))}
	for i, c := range list {
		m.Accounts[i], m.Totals[i] = uint32(c.peer.index()), uint64(c.total)
	}
	return m
}

// DecodeReport reads what Encode wrote. The caller checks r.Err.
func DecodeReport(r *wire.Reader) Report {
	var m pb.PoolReport
	pb.Read(r, &m)
	var check checker
	opened := wire.NewReader(m.Opened)
	report := Report{seq: m.Seq, figures: figures{
		From: check.address(m.From), Day: Day(check.amount(m.Day)), Quota: m.Quota, Rate: check.amount(m.Rate),
		view: m.View, active: m.Active, present: check.SiteSet(m.Present), later: m.Later, ticket: m.Ticket,
		members: check.SiteSet(m.Members), timeline: m.Timeline, doubted: m.Doubted, checked: m.Checked, limitDay: Day(check.amount(m.LimitDay)),
		awaitsCaps: m.AwaitsCaps, held: m.Held, limit: m.Limit, changes: m.Changes, raising: m.Raising, standingLimit: m.StandingLimit, opened: decodeDateSet(opened),
	}}
	copy(report.spent[:], m.Spent)
	report.given[today], report.given[later] = check.counters(m.GivenToday, accounts), check.counters(m.GivenLater, accounts)
	report.givenInAdvance = check.counters(m.GivenInAdvance, accounts)
	before := check.counters(m.GivenBefore, (keptEndedDays+1)*accounts)
	if check.Err() != nil || opened.End() != nil || len(before) != len(m.GivenBeforeDays) || len(m.Balances) != len(m.BalanceDates) {
		r.Fail()
		return Report{}
	}
	for i, tokens := range m.Balances {
		report.balances = append(report.balances, balance{Date(check.Below(m.BalanceDates[i], uint64(endOfDates))), tokens})
	}
	for i, c := range before {
		report.givenBefore = append(report.givenBefore, endedCounter{Day(check.amount(m.GivenBeforeDays[i])), c})
	}
	if check.Err() != nil {
		r.Fail()
	}
	return report
}

// checker takes the numbers of a report or an ask.
type checker struct{ pb.Checker }

func (c *checker) address(index uint32) Address {
	return addressAt(int(c.Below(uint64(index), accounts)))
}

func (c *checker) amount(n uint64) int64 { return int64(c.Below(n, 1<<63)) }

func (c *checker) counters(m *pb.PoolReport_Counters, limit int) (list []counter) {
	peers, totals := m.GetAccounts(), m.GetTotals()
	if len(peers) != len(totals) || len(peers) > limit {
		c.Fail()
		return nil
	}
	list = slices.Grow(list, len(peers))
	for i := range peers {
		list = append(list, counter{c.address(peers[i]), c.amount(totals[i])})
	}
	return list
}
