package pool

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Request is something that a client wants of the pool.
type Request struct {
	Kind   RequestKind
	Tokens int64         // Charge: the cost. Reserve: how many to hold. SetLimit: the new limit.
	Hold   string        // The hold's ID, unique in the shard: the caller puts the document and the client in it.
	TTL    time.Duration // Reserve: how long until the hold expires.
	Holder Holder        // Reserve: who asks.
	// RepeatOnly marks a Reserve or an Owe whose holder may have no more on hold. It succeeds only if its hold exists already.
	RepeatOnly bool

	Spender Spender // Whose budgets it counts against. SetBudget, AwaitBudget: the document.
	Model   string  // Owe: the model that is to be called.
	For     string  // Owe: as in Details.
	Counts  Counts  // ReportUsage: likewise. They are zero if the usage is unknown.
	// Unpriced says, in a ReportUsage, that the provider billed the call at other rates than its model's.
	Unpriced bool
	Limits   Limits // SetBudget.

	arrived          mesh.Instant
	matterInName     CapKey
	agentInLowerCase uint64 // 0 if its name has no capital.
}

// ArrivedAt says when a request came. A cap refuses it only for what the granter has found since then.
func (r Request) ArrivedAt(now mesh.Instant) Request {
	r.arrived = now
	return r
}

// RequestKind says what a Request wants.
type RequestKind uint8

const (
	// Charge pays for an edit. If it names an open hold, the hold pays first and
	// is closed. Otherwise, and for any excess, the edit pays like any other.
	Charge RequestKind = iota
	// Reserve holds tokens until they are charged or released, the hold expires,
	// or the day ends. A repeat does nothing. Once its entry is applied, [Account.Hold] has the answer;
	// if the hold has ended by then, admit the request again.
	Reserve
	// Release closes a hold unspent. It succeeds even if there is none.
	Release
	// SetLimit sets the limit for today and every later day. Only LimitShard's accounts take it.
	SetLimit

	// Owe makes a debt for a model call, as Reserve makes a hold. Its ID must be new, and be sent to one site only.
	// A Release of a debt charges it.
	Owe
	// Renew puts off the expiry of a debt whose call is still running, even past midnight.
	Renew
	// ReportUsage gives the Tokens that a debt's call cost, and the TTL within which an edit may settle it. A repeat does nothing.
	ReportUsage
	// Settle pays a debt for an edit. It costs nothing if the debt is not open, so the caller must be sure that this site has heard of it.
	Settle

	// SetBudget sets a document's budget. The caller sees to it that this log has seen every earlier change, as service.Set does.
	// It binds every site once an AwaitBudget has succeeded after it.
	SetBudget
	// AwaitBudget succeeds once every member has adopted the document's budget.
	AwaitBudget
)

// Verdict is an account's answer to a Request.
type Verdict uint8

const (
	// Paid: log the op, even if it is the zero Op, and answer once it is applied.
	Paid Verdict = iota
	// Wait: tokens are lacking here. Pass the request to Steer, and try again after each Steer.
	Wait
	// Outranked: as Wait, but only the pool's last hundredth is left, and another account has waited longer for it.
	Outranked
	// Pending: as Wait, but it is not for tokens, so to give up says nothing about the pool. Another
	// site must pass a hold or the right to change the limit, hear that it is to be raised, adopt a budget, or send room for a covered edit;
	// or an expired hold must be discarded before its ID can hold anew.
	Pending
	// Frozen: as Pending, while the shards make sure that no token exists twice, or give today the limit that was last set.
	Frozen
	// Overdue: as Pending, until it is known which day it is.
	Overdue
	// Empty: the charges and holds applied at this site prove that the pool cannot
	// cover the request. For SetLimit, that they come to more than the new limit.
	Empty
	// Closed: a Reserve names a hold that has been settled or released.
	Closed
	// OverBound: a request that is RepeatOnly would make a new hold.
	OverBound
	// OverBudget: what this site knows to be drawn leaves too little of the document's budget, or of the agent's.
	OverBudget
	// Running: a Settle names a debt whose call has not been reported yet. Try again later.
	Running
	// Invalid: the request makes no sense, and never will.
	Invalid
	// OverCap: too little is left under the cap of its agent, or of its matter.
	OverCap
	// AwaitsCap: as Pending, until the granter has answered.
	AwaitsCap
)

// Admit decides a request. The common edit is paid from this account's quota, and takes no lock.
func (a *Account) Admit(v Inputs, req Request) (Op, Verdict) {
	if !a.valid(req) {
		return Op{}, Invalid
	}
	day := a.day(v)
	p, dawning := a.price(v, day, req), v.Dawning && day == v.Today
	budget, frozen := a.budgetVerdict(day, req, p), a.frozen(v, day, p)
	underCaps, _ := a.capVerdict(v.Board, req, p.op)
	switch {
	case p.running:
		return Op{}, Running
	case day == 0, p.op.raises() && !a.notice.served(v.Now), p.op.skipsComingDate(), p.expired:
		return Op{}, Pending
	case v.Overdue && day == v.Today && p.usesTokens():
		return Op{}, Overdue
	case req.Kind == Reserve && a.ahead.holds.isClosed(req.Hold):
		return Op{}, Closed
	case req.RepeatOnly && p.op.kind == opHold:
		return Op{}, OverBound
	case !dawning && budget == OverBudget:
		return Op{}, OverBudget
	case !dawning && underCaps == OverCap:
		return Op{}, OverCap
	case req.RepeatOnly && p.op.kind == opOwe && a.hopeless(v, day, req, p):
		return Op{}, Empty // A call that the pool cannot cover is told so, whatever its holder's bound.
	case req.RepeatOnly && p.op.kind == opOwe:
		return Op{}, OverBound
	case !frozen && !p.elsewhere && budget == Paid && underCaps == Paid && p.needs[today] <= a.ahead.quota(a.self.Site, today, day) &&
		p.needs[later] <= a.ahead.quota(a.self.Site, later, day):
		if req.Kind != SetLimit {
			a.demand.count(p.needs[today])
		}
		return p.op, Paid
	case !dawning && a.hopeless(v, day, req, p):
		return Op{}, Empty
	case frozen:
		return Op{}, Frozen
	case p.elsewhere:
		return Op{}, Pending
	case underCaps != Paid:
		return Op{}, AwaitsCap
	case budget == Pending, budget == Wait && p.needs[today] == 0: // Its hold has the tokens.
		return Op{}, Pending
	case !dawning && (req.Kind == Charge || req.Kind == Owe) && a.outranked(v, day):
		return Op{}, Outranked
	}
	return Op{}, Wait
}

// frozen reports whether a request must wait for the whole pool. If tokens may exist twice, then so may those of a hold.
func (a *Account) frozen(v Inputs, day Day, p price) bool {
	if _, awaited := v.Board.awaitedLimit(day); awaited && p.needs[today] > 0 && p.op.kind != opAdjust {
		return true
	}
	return p.usesTokens() && a.inDoubt(v.Board, day)
}

func (a *Account) valid(req Request) bool {
	switch req.Kind {
	case Charge:
		return req.Tokens >= 0
	case Reserve, Owe:
		return req.Hold != "" && req.Tokens > 0 && req.TTL > 0
	case Renew, ReportUsage:
		return req.Hold != "" && req.Tokens >= 0 && req.Tokens <= MaxLimit && req.TTL > 0
	case Release, Settle:
		return req.Hold != ""
	case SetBudget, AwaitBudget:
		return req.Spender.doc != 0 && min(req.Limits.Doc, req.Limits.Agent) >= NoLimit && max(req.Limits.Doc, req.Limits.Agent) <= MaxLimit
	}
	return req.Kind == SetLimit && a.self.Shard == LimitShard && req.Tokens >= 0 && req.Tokens <= MaxLimit
}

// A price is what it takes to grant a request.
type price struct {
	op        Op
	needs     [spans]int64
	elsewhere bool // Another site's log must first pass the hold, or the right to change the limit.
	expired   bool // A reservation's ID is taken by a hold that has ended, and is not yet surely gone.
	running   bool // The debt that is to be settled awaits its report.
}

func (p *price) usesTokens() bool {
	return p.needs != [spans]int64{} || p.op.IsCharge() && p.op.Tokens > 0
}

// needsUnder is how much room the op needs under one of its payer's caps. Its hold covers only those that it counted against.
func (p *price) needsUnder(c capRoom) int64 {
	if p.op.author == (Spender{}) || p.op.spender.countsAgainst(c.on) {
		return p.needs[today]
	}
	return p.op.Tokens
}

func (a *Account) price(v Inputs, day Day, req Request) (p price) {
	b := a.ahead
	req.Spender = b.counted(req.Spender, day)
	switch req.Kind {
	case Charge:
		p.op = Op{kind: opCharge, Day: day, Tokens: req.Tokens, spender: req.Spender}
		p.needs[today] = req.Tokens
	case Owe, Renew, ReportUsage, Settle:
		return a.priceDebt(v, day, req, b.debts.find(req.Hold))
	case SetBudget:
		return a.priceBudget(day, req)
	case AwaitBudget:
		return p
	case Release:
		if d := b.debts.find(req.Hold); d != nil {
			return a.priceDebt(v, day, req, d)
		}
		p.op = Op{kind: opRelease, Day: day}
	case Reserve:
		return a.priceHold(v, day, req)
	case SetLimit:
		p.op = Op{
			kind: opAdjust, Day: day, Tokens: req.Tokens - b.history.limit(day),
			standing: req.Tokens - b.history.standingLimit(), except: a.excepted(v.Board, day),
		}
		p.needs = [spans]int64{today: max(-p.op.Tokens, 0), later: max(-p.op.standing, 0)}
		p.elsewhere = !a.keeps(b.limitOwner)
		return p
	}
	if req.Hold != "" {
		p.op.hold, p.op.at = req.Hold, b.holds.closingTime(v)
	}
	if c := b.findHold(req.Hold, day); c != nil {
		p.op = p.op.ending(c)
		p.op.undoable, p.op.spender = req.Kind == Charge, req.asEnded(c.spender)
		if req.Kind == Charge && req.Tokens > 0 {
			p.op.Extension = c.extension
		}
		switch isRefiled := req.Spender.matter != 0 && p.op.spender.matter != 0 && req.Spender.matter != p.op.spender.matter; {
		case isRefiled && req.Tokens > c.tokens:
			// A charge is in one matter, and only the present matter's cap can allow more than was held. The hold's matter gets its tokens back.
			p.op.Extension = without(p.op.Extension, fieldUnixMS, fieldRatesKnown)
		case isRefiled:
			req.Spender.matter = p.op.spender.matter // A refiling moves no hold.
		}
		if req.Kind == Charge && req.Tokens > 0 && req.Spender != p.op.spender {
			p.op.author = req.Spender
		}
		p.needs[today] = max(p.needs[today]-c.tokens, 0)
		p.elsewhere = !a.keeps(c.keeper)
	}
	return p
}

func (a *Account) priceHold(v Inputs, day Day, req Request) (p price) {
	c := a.ahead.findHold(req.Hold, day)
	switch {
	case c == nil && a.mayComeBack(req.Hold):
		p.op.hold, p.expired = req.Hold, true
	case c == nil:
		expires := v.Wall.Add(v.WallLag + req.TTL).UnixMilli()
		p.op = Op{kind: opHold, Day: day, Tokens: req.Tokens, hold: req.Hold, at: expires, holder: refTo(req.Holder), spender: req.Spender}
		p.op.Extension = a.capsNote(&v.Board.Caps, req.Spender)
		p.needs[today] = req.Tokens
	case c.expires <= v.Wall.UnixMilli():
		// Its keeper may be lost, so ask for it as a release would.
		p.op.hold, p.expired, p.elsewhere = req.Hold, true, !a.keeps(c.keeper)
	}
	return p
}

// mayComeBack reports whether a charge that may yet be struck has ended a hold. Its ID is then neither closed nor free.
func (a *Account) mayComeBack(hold string) bool {
	return slices.ContainsFunc(a.tail, func(op Op) bool { return op.undoable && op.hold == hold })
}

// hopeless reports whether what this site has applied rules the request out.
// Another site may have granted it all the same, from a raise or a release that is not here yet: see Exhausted.
func (a *Account) hopeless(v Inputs, day Day, req Request, p price) bool {
	t := a.known(v, day)
	if req.Kind == SetLimit {
		return p.needs[today] > 0 && req.Tokens < t.Spent+t.Held
	}
	if limit, awaited := v.Board.awaitedLimit(day); awaited {
		t.Limit = min(t.Limit, limit)
	}
	return p.needs[today] > max(t.Limit-t.Spent-t.Held, 0)
}

// known is the whole pool's totals, as far as this site has applied them.
func (a *Account) known(v Inputs, day Day) Totals {
	t := v.Board.totalsWith(day, a.self.Shard, a.applied.history.totals(day.Date()))
	if a.self.Shard == LimitShard {
		t.Limit = max(t.Limit, a.applied.history.limit(day))
	}
	return t
}

func (a *Account) outranked(v Inputs, day Day) bool {
	o := v.Board.look(day)
	return o.totals.Limit-o.totals.Spent-o.totals.Held < o.totals.Limit/100 && o.starving() && o.first.compare(rank{a.ticket, a.self}) < 0
}
