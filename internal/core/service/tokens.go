package service

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

var (
	errEmpty = problem.New(problem.NoHeadroom, "today's pool does not cover this: "+
		"spend fewer tokens, wait for the next day, or have an administrator raise the limit")
	errNoHeadroom = problem.New(problem.NoHeadroom, "this site could not gather enough of today's pool: try again shortly, or spend fewer tokens")
	errNotPassed  = problem.New(problem.Behind, "another site has yet to hand over this reservation, or to hear of a change of the limit or the budget: "+
		"send the same request again, to any site")
	errFrozen = problem.New(problem.Behind, "the shards are checking the pool after a restart, a restore or a jump of the clocks, which needs all of them: "+
		"send the same request again shortly, to any site")
	errOverdue = problem.New(problem.Behind, "this site has been slow to hear the other sites' clocks, and the pool's day may have ended: "+
		"send the same request again, to any site")
	errLimitTooLow = problem.New(problem.LimitTooLow, "more than that is already spent or held today: choose a higher limit, or wait for the next day")
	errHoldClosed  = problem.New(problem.IDReused, "the reservation with this ID has been settled or released, and holds nothing: reserve under a new ID")
	errHoldBound   = problem.New(problem.HoldLimit, "this credential may have no more on hold")
	errInvalid     = problem.New(problem.BadRequest, "the pool cannot take this request: check its tokens, its reservation and its expiry")
)

// Asked hands over another account's request for tokens.
func (s *Service) Asked(ask pool.Ask) {
	s.state.Account.Asked(s.now(), ask)
	s.steerSoon, s.heardOfCaps = true, s.heardOfCaps || ask.IsAboutCaps()
}

// PoolInputs is what the account must know of the world now.
func (s *Service) PoolInputs() pool.Inputs {
	view := s.pool
	view.Present, view.Board = s.config.Log.Heard().With(s.config.Site), s.config.Board
	view.Slow = s.config.Log.Slow()
	return view
}

// payForEdit pays what the edit declares, or else for the model call that it names.
func (s *Service) payForEdit(c *call, e *entry.Entry, edit *Edit) *problem.Error {
	if debt, _, isCall := SplitReceipt(edit.Hold); isCall {
		return s.settle(c, e, debt)
	}
	// Without security the author may be an ID's writer, to which a client adds "/<run>" each time it starts.
	agent, _, _ := strings.Cut(text.LoginOf(edit.Author.Name), "/")
	return s.pay(c, e, edit.Doc, pool.Request{Kind: pool.Charge, Tokens: edit.Tokens, Hold: edit.Hold}.By(edit.Doc, agent))
}

// WaitsFor reports whether requests wait for something that a view without an absent member would bring: its tokens, or another decider.
func (s *Service) WaitsFor(absent mesh.Site) bool {
	account, inputs := s.state.Account, s.PoolInputs()
	return account.Short(inputs) || account.HasExpiredHoldAt(inputs, absent) || s.state.Decider.Site() == absent && s.needsDecider()
}

// pay logs an entry together with its debit, or has its call wait for tokens.
func (s *Service) pay(c *call, e *entry.Entry, doc string, request pool.Request) *problem.Error {
	account, inputs := s.state.Account, s.PoolInputs()
	request = account.Spelled(inputs, s.underCaps(doc, request)).ArrivedAt(c.arrived)
	op, verdict := account.Admit(inputs, request)
	if !s.config.Log.Writable() && (verdict != pool.Paid || account.Budgeted(request.Spender) || account.Capped(s.config.Board, op) || !s.config.Log.SpeculationCovers(op)) {
		return ErrRejoining
	}
	switch {
	case verdict == pool.Paid:
		e.Op = op.WithDetails(s.detailsOf(doc, request))
		s.log(c, e)
		return nil
	case verdict == pool.Invalid:
		return s.refuse(c, errInvalid)
	case verdict == pool.Running:
		return errCallRunning
	case verdict == pool.OverBudget:
		return s.refuseOnceFresh(c, s.errOverBudget(request)) // another site may just have applied this very edit, or freed some of the budget
	case verdict == pool.OverCap:
		return s.refuseOnceFresh(c, errOverCap(account.CapInTheWay(s.PoolInputs(), request), request.Tokens))
	case verdict == pool.Closed:
		return s.refuse(c, errHoldClosed)
	case verdict == pool.OverBound:
		return s.refuseOnceFresh(c, errHoldBound) // another site may just have granted this very hold
	case verdict == pool.Empty && s.config.Log.HasRecentNews() && s.state.Account.Exhausted(s.PoolInputs(), request):
		return s.refuse(c, errEmpty)
	case verdict == pool.Empty:
		return s.refuseOnceFresh(c, errEmpty) // another site may just have applied this very edit, or granted its hold
	}
	return s.awaitTokens(c, request, verdict)
}

// errOverBudget says which cap a request would pass, and whether waiting can help.
func (s *Service) errOverBudget(request pool.Request) *problem.Error {
	limit, isAgents := s.state.Account.ExceededCap(s.PoolInputs(), request)
	whose := "this document"
	if isAgents {
		whose = "each agent in this document"
	}
	if request.Tokens > limit {
		return problem.New(problem.NoHeadroom, "a whole day's budget for %s is only %d tokens: spend fewer, or have an administrator raise the budget", whose, limit)
	}
	return problem.New(problem.NoHeadroom, "too little is left of today's budget for %s, which is %d tokens: "+
		"spend fewer, wait for the next day, or have an administrator raise the budget", whose, limit)
}

// awaitTokens has the account work for a call, which is told of the pool only if tokens are surely what it lacks.
func (s *Service) awaitTokens(c *call, request pool.Request, verdict pool.Verdict) *problem.Error {
	sure := s.config.Log.SureAfter(c.arrived)
	// If the last few tokens are at a site that has just failed, the first in line can wait for them alone.
	if sure && verdict == pool.Outranked && s.now().Sub(c.arrived) >= s.config.Patience/3 {
		return s.refuse(c, errNoHeadroom)
	}
	s.steerFor(c, request)
	switch {
	case !sure:
		return errUnsure // another site may have applied this very edit, or granted its hold
	case verdict == pool.Pending:
		return errNotPassed
	case verdict == pool.AwaitsCap:
		return errAwaitsCap
	case verdict == pool.Frozen:
		return errFrozen
	case verdict == pool.Overdue:
		return errOverdue
	}
	return errNoHeadroom
}

// steerFor counts a call's request among those that wait, until the call is next tried.
func (s *Service) steerFor(c *call, request pool.Request) {
	s.steerSoon = s.steerSoon || len(s.unpaid) == 0 && !c.unpaid
	s.unpaid, c.unpaid = append(s.unpaid, request), true
}

// steer moves quota towards demand, and reports whether waiting calls may now fare better.
func (s *Service) steer() bool {
	ops, asks := s.state.Account.Steer(s.PoolInputs(), s.unpaid)
	for _, op := range ops {
		s.config.Log.Append(&entry.Entry{Kind: entry.Note, Op: op})
	}
	news := len(ops) > 0 || s.heardOfCaps
	s.out.Asks, s.steerSoon, s.heardOfCaps = append(s.out.Asks, asks...), false, false
	return news
}

// Report tells the node's board how the account stands, before the cycle's answers go out. It is silent until the replica serves: a learner's or an old disk's figures would mislead the others.
func (s *Service) Report() {
	if !s.config.Log.Serving() {
		return
	}
	if report, changed := s.state.Account.Report(); changed {
		s.config.Board.Merge(report)
	}
	s.state.Account.PostUsage(s.config.Board)
}

func (request *PoolRequest) try(s *Service, c *call) *problem.Error {
	if request.Kind == pool.SetLimit || request.Kind == pool.SetBudget {
		return s.refuse(c, errInvalid) // Only a Set is put in order.
	}
	if why, wait := s.config.Log.Unwritable(); why != nil {
		return s.awaitWritable(c, why, wait)
	}
	if request.Doc != "" && s.state.Docs.Get(request.Doc) == nil {
		return s.refuseMissing(c, request.Doc)
	}
	if request.Doc != "" && s.mayMissErasure(c) {
		return s.awaitNews(c, errUnsure)
	}
	if request.Kind == pool.Owe && !s.config.Resources.Disk.HasRoom(0) {
		return s.refuse(c, errDiskFull) // The edit that the call is for would be refused.
	}
	if request.Kind == pool.Owe && c.recalled && !s.state.Account.Owes(request.Hold) {
		return s.refuse(c, errDebtUnknown) // Its entry may have been kept, and a paid debt leaves no trace.
	}
	if request.Kind == pool.Release && !s.knowsWhatEnds(request) && !s.sureFor(c) {
		return s.awaitNews(c, errUnsure) // Another site may just have granted it, and the release would free nothing.
	}
	if (request.Kind == pool.ReportUsage || request.Kind == pool.Renew) && !s.state.Account.Owes(request.Hold) && !s.sureFor(c) {
		return s.awaitNews(c, errUnsure) // The debt may be another site's, which would then be charged in full.
	}
	return s.pay(c, &entry.Entry{Kind: entry.Note}, request.Doc, request.Request)
}

// knowsWhatEnds reports whether this site has the debt or the hold that a release names.
func (s *Service) knowsWhatEnds(release *PoolRequest) bool {
	_, held := s.state.Account.Hold(s.PoolInputs(), release.Hold)
	return s.state.Account.Owes(release.Hold) || held && !release.OfCall
}

// answerPool answers the request behind an entry that has been applied. A reservation
// whose hold has ended meanwhile, as at midnight, starts again: it must not succeed with nothing held.
func (s *Service) answerPool(e *entry.Entry) {
	c := callOf(e)
	if c == nil {
		return
	}
	request := c.request.(*PoolRequest)
	if request.Kind != pool.Reserve && request.Kind != pool.Owe {
		s.answer(c, Answer{})
	} else if hold, ok := s.granted(request); ok {
		s.answer(c, Answer{Hold: &hold, Receipt: s.receipt(hold)})
	} else {
		s.Recall(e)
	}
}

// granted finds what a Reserve or an Owe has made. A client may give a hold the ID of a debt.
func (s *Service) granted(request *PoolRequest) (pool.Hold, bool) {
	if request.Kind == pool.Owe {
		return s.state.Account.Debt(request.Hold)
	}
	return s.state.Account.Hold(s.PoolInputs(), request.Hold)
}

func (*Holds) try(s *Service, c *call) *problem.Error {
	return s.answer(c, Answer{Holds: s.state.Account.Holds(s.PoolInputs())})
}

func (t *Totals) try(s *Service, c *call) *problem.Error {
	return s.answer(c, Answer{Totals: s.state.Account.Totals(t.Day)})
}
