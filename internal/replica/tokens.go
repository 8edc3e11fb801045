package replica

import (
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/problem"
)

var (
	errEmpty = problem.New(problem.NoHeadroom, "today's pool does not cover this: "+
		"spend fewer tokens, wait for the next day, or have an administrator raise the limit")
	errNoHeadroom = problem.New(problem.NoHeadroom, "this site could not gather enough of today's pool: try again shortly, or spend fewer tokens")
	errNotPassed  = problem.New(problem.Behind, "another site has yet to hand over this reservation, or to hear of this change of the limit: "+
		"send the same request again, to any site")
	errLimitTooLow = problem.New(problem.LimitTooLow, "more than that is already spent or held today: choose a higher limit, or wait for the next day")
	errHoldClosed  = problem.New(problem.IDReused, "the reservation with this ID has been settled or released, and holds nothing: reserve under a new ID")
	errHoldBound   = problem.New(problem.HoldLimit, "this credential may have no more on hold")
	errInvalid     = problem.New(problem.BadRequest, "the pool cannot take this request: check its tokens, its reservation and its expiry")
)

// Asked hands over another account's plea for tokens.
func (r *Replica) Asked(ask pool.Ask) {
	r.inputs = append(r.inputs, func() {
		r.state.account.Asked(r.clock.Now, ask)
		r.steerSoon = true
	})
}

func (r *Replica) poolView() pool.View {
	return pool.View{
		Now: r.clock.Now, Wall: r.clock.Wall, WallLag: r.clock.WallLag, Today: r.clock.Today, Dawning: r.clock.Dawning,
		Present: r.health.Heard().With(r.config.Site), Board: r.config.Board,
	}
}

// pay logs an entry together with its debit, or has its call wait for tokens.
func (r *Replica) pay(e *entry, request pool.Request) *problem.Error {
	c := e.call
	op, verdict := r.state.account.Admit(r.poolView(), request)
	if !r.writable() && (verdict != pool.Paid || !r.draft.covers(op)) {
		return errRejoining
	}
	switch {
	case verdict == pool.Paid:
		e.op = op
		r.append(e)
		return nil
	case verdict == pool.Invalid:
		return r.refuse(c, errInvalid)
	case verdict == pool.Closed:
		return r.refuse(c, errHoldClosed)
	case verdict == pool.OverBound:
		return r.refuseOnceFresh(c, errHoldBound) // another site may just have granted this very hold
	case verdict == pool.Empty && request.Kind == pool.SetLimit:
		return r.refuse(c, errLimitTooLow)
	case verdict == pool.Empty && r.hasRecentNews() && r.state.account.Exhausted(r.poolView(), request):
		return r.refuse(c, errEmpty)
	case verdict == pool.Empty:
		return r.refuseOnceFresh(c, errEmpty) // another site may just have applied this very edit, or granted its hold
	}
	return r.awaitTokens(c, request, verdict)
}

func (r *Replica) hasRecentNews() bool {
	for s := range r.others().All() {
		if r.view.Absence(s) >= pool.RecentNews-r.health.RoundTrip(s) {
			return false
		}
	}
	return true
}

// awaitTokens has the account work for a call, which is told of the pool only if tokens are surely what it lacks.
func (r *Replica) awaitTokens(c *call, request pool.Request, verdict pool.Verdict) *problem.Error {
	sure := r.fresh.SureAfter(c.arrived)
	// If the last few tokens are at a site that has just failed, the first in line can wait for them alone.
	if sure && verdict == pool.Outranked && r.clock.Now.Sub(c.arrived) >= r.config.Tuning.Patience/3 {
		return r.refuse(c, errNoHeadroom)
	}
	r.steerSoon = r.steerSoon || len(r.unpaid) == 0 && !c.unpaid
	r.unpaid, c.unpaid = append(r.unpaid, request), true
	switch {
	case !sure:
		return errUnsure // another site may have applied this very edit, or granted its hold
	case verdict == pool.Pending:
		return errNotPassed
	}
	return errNoHeadroom
}

// steer moves quota towards demand, and reports whether it logged anything.
func (r *Replica) steer() bool {
	ops, asks := r.state.account.Steer(r.poolView(), r.unpaid)
	for _, op := range ops {
		r.append(&entry{kind: kindNote, op: op})
	}
	r.out.Asks, r.steerSoon = append(r.out.Asks, asks...), false
	return len(ops) > 0
}

// report is silent until the replica serves: a learner's or an old disk's figures would mislead the others.
func (r *Replica) report() {
	if !r.serving {
		return
	}
	if report, changed := r.state.account.Report(); changed {
		r.config.Board.Merge(report)
	}
	r.state.account.PostUsage(r.config.Board)
}

func (request *PoolRequest) try(r *Replica, c *call) *problem.Error {
	if why, wait := r.unwritable(); why != nil {
		return r.awaitWritable(c, why, wait)
	}
	return r.pay(&entry{kind: kindNote, call: c}, request.Request)
}

// answerPool answers the request behind an entry that has been applied. A reservation
// whose hold has ended meanwhile, as at midnight, starts again: it must not succeed with nothing held.
func (r *Replica) answerPool(e *entry) {
	if e.call == nil {
		return
	}
	request := e.call.request.(*PoolRequest)
	if request.Kind != pool.Reserve {
		r.answer(e.call, Answer{})
	} else if hold, ok := r.state.account.Hold(r.poolView(), request.Hold); ok {
		r.answer(e.call, Answer{Hold: &hold})
	} else {
		r.recall(e)
	}
}

func (*Holds) try(r *Replica, c *call) *problem.Error {
	return r.answer(c, Answer{Holds: r.state.account.Holds(r.poolView())})
}

func (t *Totals) try(r *Replica, c *call) *problem.Error {
	return r.answer(c, Answer{Totals: r.state.account.Totals(t.Day)})
}
