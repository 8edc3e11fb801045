package pool

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// This file admits requests under their budgets, and moves room to the site that needs it. budgets.go says why that is safe.

// budgetWait is what an account remembers of the requests that wait for a budget.
type budgetWait struct {
	waiting bool
	tickets map[Spender]int64 // Unix ms since when requests have lacked room under each cap.
	askedAt map[Spender]mesh.Instant
}

// A capDemand is what the waiting requests need of one cap.
type capDemand struct {
	capRoom
	kept    int64 // For those that fit.
	lacking int64 // Of the others.
}

// priceBudget leaves a budget alone if its limits stay the same, since a new version stops all spending until it is adopted.
func (a *Account) priceBudget(day Day, req Request) price {
	old, budgeted := a.ahead.budgets.of[req.Spender.doc]
	if budgeted && old.Limits == req.Limits {
		return price{}
	}
	return price{op: budget{Limits: req.Limits, version: old.version + 1}.op(req.Spender.doc, day)}
}

// budgetVerdict is Paid if no budget stands in a request's way.
func (a *Account) budgetVerdict(day Day, req Request, p price) Verdict {
	b := a.ahead
	if len(b.budgets.of) == 0 {
		return Paid
	}
	if req.Kind == AwaitBudget && !b.budgets.of[req.Spender.doc].adoptedBy(b.members) {
		return Pending
	}
	adopted := b.budgets.of[p.op.payer().doc].adoptedBy(b.members)
	if p.needs[today] > 0 && !adopted {
		return Pending
	}
	verdict := Paid
	for c := range b.capsOn(p.op.payer(), day) {
		switch needs := p.needsUnder(c); {
		case needs == 0:
		case !adopted:
			return Pending
		case needs > c.left():
			return OverBudget
		case needs > c.spendable(a.self.Site):
			verdict = Wait
		}
	}
	return verdict
}

// ExceededCap names the cap for which a request is OverBudget: the document's, or else its agent's.
func (a *Account) ExceededCap(v Inputs, req Request) (limit int64, isAgents bool) {
	day := a.day(v)
	p := a.price(v, day, req)
	limits := a.ahead.budgets.of[p.op.payer().doc].Limits
	for c := range a.ahead.capsOn(p.op.payer(), day) {
		if c.on.agent == 0 && p.needsUnder(c) > max(c.left(), 0) {
			return limits.Doc, false
		}
	}
	return limits.Agent, true
}

// adoptBudgets logs that this site now keeps to the budgets that others have set.
func (a *Account) adoptBudgets(t *cycle) {
	bs := a.ahead.budgets
	if len(bs.unadopted) == 0 {
		return
	}
	for _, doc := range slices.Sorted(maps.Keys(bs.unadopted)) {
		if b := bs.of[doc]; !b.adoptedBy(mesh.SiteSetOf(a.self.Site)) {
			t.ops = append(t.ops, b.op(doc, t.day))
		}
	}
}

// weighBudget counts one waiting request against its caps.
func (a *Account) weighBudget(t *cycle, req Request, p price) {
	verdict := a.budgetVerdict(t.day, req, p)
	t.awaitsBudget = t.awaitsBudget || verdict == Pending || verdict == Wait
	if verdict == Pending || verdict == OverBudget {
		return
	}
	for c := range a.ahead.capsOn(p.op.payer(), t.day) {
		demand, needs := t.demandOn(c), p.needsUnder(c)
		if demand.kept+needs <= c.spendable(a.self.Site) {
			demand.kept += needs
		} else {
			demand.lacking = min(demand.lacking+needs, MaxLimit)
		}
	}
}

func (t *cycle) demandOn(c capRoom) *capDemand {
	if t.demands == nil {
		t.demands = map[Spender]*capDemand{}
	}
	if t.demands[c.on] == nil {
		t.demands[c.on] = &capDemand{capRoom: c}
	}
	return t.demands[c.on]
}

// askForRoom asks the other members for the room that waiting requests lack.
func (a *Account) askForRoom(t *cycle) {
	w := &a.budgetWait
	if len(t.demands) == 0 {
		*w = budgetWait{waiting: t.awaitsBudget}
		return
	}
	next := budgetWait{t.awaitsBudget, map[Spender]int64{}, map[Spender]mesh.Instant{}}
	for _, on := range slices.SortedFunc(maps.Keys(t.demands), Spender.compare) {
		demand := t.demands[on]
		if demand.lacking == 0 {
			continue
		}
		next.tickets[on], next.askedAt[on] = w.tickets[on], w.askedAt[on]
		if next.tickets[on] == 0 {
			next.tickets[on] = max(t.Wall.UnixMilli(), 1)
		} else if t.Now.Sub(w.askedAt[on]) < askLife {
			continue
		}
		next.askedAt[on] = t.Now
		lack := demand.lacking + demand.kept - demand.spendable(a.self.Site)
		for site := range a.ahead.members.Without(a.self.Site).All() {
			t.asks = append(t.asks, Ask{From: a.self, To: Address{a.self.Shard, site}, day: t.day, tokens: lack, ticket: next.tickets[on], budget: on})
		}
	}
	*w = next
}

// shiftRoom gives what was asked for, or half of this site's room if that is more, so that asks are few.
// It keeps what its own requests can use now, and what they lack if they have waited longer.
func (a *Account) shiftRoom(t *cycle, ask Ask) {
	for c := range a.ahead.capsOn(ask.budget, t.day) {
		if c.on != ask.budget || ask.From.Shard != a.self.Shard {
			continue
		}
		demand := t.demandOn(c)
		spare := demand.room[a.self.Site] - demand.kept
		if (rank{a.budgetWait.tickets[c.on], a.self}).compare(ask.rank()) < 0 {
			spare = min(spare, demand.spendable(a.self.Site)-demand.kept-demand.lacking)
		}
		if tokens := min(spare, max(ask.tokens, spare/2)); tokens > 0 {
			demand.room[a.self.Site] -= tokens
			t.ops = append(t.ops, Op{kind: opShift, Day: t.day, Tokens: tokens, peer: ask.From, spender: c.on})
		}
	}
}
