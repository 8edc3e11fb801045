package pool

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// An audit counts every entry when the first replica applies it, without the
// accounts' help, and fails the test as soon as a day is overspent.
type audit struct {
	w         *world
	seen      [mesh.Shards]mesh.Vector
	spent     map[Date]int64
	held      map[Date]int64
	holds     map[auditedHold]int64
	limits    []dayLimit // As the administrators asked.
	paid      map[int]entry
	conflicts map[int]bool // Edit IDs that were sent with different costs.
	newest    Day
}

type dayLimit struct {
	day    Day
	limit  int64
	except dateSet // Dates that were opened before a rewind.
}

type auditedHold struct {
	day Day
	holdKey
}

func newAudit(w *world, limit int64) audit {
	return audit{
		w: w, spent: map[Date]int64{}, held: map[Date]int64{}, holds: map[auditedHold]int64{},
		limits: []dayLimit{{limit: limit}}, paid: map[int]entry{}, conflicts: map[int]bool{},
	}
}

func (a *audit) limit(day Day) (limit int64) {
	for _, l := range a.limits {
		if l.day.Date() == day.Date() && l.day <= day || l.day < day && !l.except.has(day.Date()) {
			limit = l.limit
		}
	}
	return limit
}

func (a *audit) free(day Day) int64 { return a.limit(day) - a.spent[day.Date()] - a.held[day.Date()] }

func (a *audit) applied(r *replica, e entry) {
	for _, run := range r.account.applied.calendar.runs {
		if min(run.quota[0], run.quota[1], run.quota[2]) < 0 {
			a.w.fatalf("%v: the quota from date %d is %v after %+v", r.at, run.from, run.quota, e.op)
		}
	}
	seen := &a.seen[r.at.Shard][e.site]
	if r.applied[e.site] <= *seen {
		return
	}
	*seen++
	a.count(e)
	a.newest = max(a.newest, e.op.Day)
	for _, date := range slices.Concat(slices.Collect(maps.Keys(a.spent)), slices.Collect(maps.Keys(a.held))) {
		if day := a.newest.On(date); a.free(day) < 0 {
			a.w.fatalf("day %d: %d spent and %d held of %d, after %+v", day, a.spent[day.Date()], a.held[day.Date()], a.limit(day), e.op)
		}
	}
}

func (a *audit) count(e entry) {
	op := e.op
	if op.frees > 0 {
		key := auditedHold{op.Day, holdKey{op.hold, op.copy}}
		if a.holds[key] == 0 {
			a.w.fatalf("%+v was closed twice", key)
		}
		a.held[op.Day.Date()] -= a.holds[key]
		delete(a.holds, key)
	}
	switch op.kind {
	case opHold:
		a.holds[auditedHold{op.Day, holdKey{op.hold, e.site}}] = e.call.Tokens
		a.held[op.Day.Date()] += e.call.Tokens
	case opAdjust:
		if e.call == nil && op.Tokens == 0 { // It only begins the day.
			return
		}
		change := dayLimit{day: op.Day, limit: a.limits[len(a.limits)-1].limit} // Without a request, the last change is made again.
		if e.call != nil {
			change.limit = e.call.Tokens
		}
		if a.w.twoClocksErr {
			change.except = op.except
		}
		a.limits = append(a.limits, change)
	case opCharge:
		rival, duplicate := a.paid[e.call.id]
		if duplicate && rival.beats(e) {
			return
		}
		a.spent[rival.op.Day.Date()] -= rival.op.Tokens
		a.spent[op.Day.Date()] += e.call.Tokens
		if e.call.id != 0 {
			a.paid[e.call.id] = e
		}
	}
}

// refused fails the test if an edit was refused on the very day that another site's copy paid for it.
func (a *audit) refused(c *call) {
	if e, ok := a.paid[c.id]; ok && !a.conflicts[c.id] && len(a.limits) == 1 && e.op.Day >= a.newest && len(a.held) == 0 {
		a.w.fatalf("edit %d was applied, and its retry refused", c.id)
	}
}

// checkTotals requires every site's accounts and board to agree with the audit.
func (w *world) checkTotals() {
	for shard := range mesh.Shard(mesh.Shards) {
		w.changeView(shard, mesh.Everyone)
	}
	w.run(1500 * ms)
	for day := w.today() - 15; day <= w.today(); day++ {
		want := [3]int64{w.audit.limit(day), w.audit.spent[day.Date()], w.audit.held[day.Date()]}
		for s := range mesh.Everyone.All() {
			var t Totals
			for shard := range mesh.Shard(mesh.Shards) {
				t.Add(w.replica(shard, s).account.Totals(day))
			}
			if got := [3]int64{t.Limit, t.Spent, t.Held}; got != want {
				w.fatalf("site %d, day %d: limit, spent and held are %v, want %v", s, day, got, want)
			}
			if posted, complete := w.sites[s].board.Totals(day); complete && posted != t || !complete && day == w.today() {
				w.fatalf("site %d, day %d: the board says %+v (%v), the accounts %+v", s, day, posted, complete, t)
			}
		}
	}
}

func (w *world) checkNothingStranded() {
	for day := w.today(); w.period != longDay && w.today() == day; {
		w.run(step)
	}
	w.run(50 * ms)
	shard, site := mesh.Shard(w.rand.IntN(mesh.Shards)), mesh.Site(w.rand.IntN(mesh.Sites))
	free := w.audit.free(w.today())
	if lastSet := w.audit.limits[len(w.audit.limits)-1].limit; w.audit.limit(w.today())-free > lastSet {
		free = 0 // The date has come back with more spent than the limit that now binds.
	}
	if c := w.call(shard, site, Request{Tokens: free + 1}); c.outcome != refused || c.waited > 0 {
		w.fatalf("an edit for one more than the %d free tokens %s after %v", free, c.outcome, c.waited)
	}
	if c := w.call(shard, site, Request{Tokens: free}); c.outcome != acknowledged {
		w.fatalf("an edit for all %d free tokens %s after %v", free, c.outcome, c.waited)
	}
}
