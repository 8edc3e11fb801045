package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// callSeeds is the first of a thousand million seeds in which agents call models, and documents have budgets.
const callSeeds = 30_000_000_000

// hostileSeeds is the first of the later half of those, in which agents also reserve and release under their calls' IDs.
const hostileSeeds = callSeeds + 500_000_000

// sharedIDSeeds is the first of the later half of those again, in which edits take the IDs of calls too.
const sharedIDSeeds = hostileSeeds + 250_000_000

// spending is what the oracle knows of model calls and budgets.
type spending struct {
	calls   map[string]*modelCall
	budgets map[string][]*budgetChange
	// SpendCoverage is apart from Coverage, since only the callSeeds reach it.
	SpendCoverage
}

// SpendCoverage counts the ways in which model calls ended, and the days on which a budget was all but used up.
type SpendCoverage struct{ WithEdit, Alone, InFull, Free, Overran, TightBudgets int }

// modelCall is one call as its gateway and its provider saw it.
type modelCall struct {
	doc, agent string
	asked      time.Duration
	debt       *pool.Hold // nil unless the provider was called
	bill       int64
	disturbed  bool // something other than its report may have ended it first
	reported   bool // in time
}

type budgetChange struct {
	pool.Limits
	asked, done time.Duration
}

// spend sets a budget, or makes a model call.
func (w *World) spend(doc string) {
	// With many changes, the oracle cannot tell which limit was in force.
	if changes := len(w.budgets[doc]); w.chance(0.1) && !w.setup.Caps && (changes == 0 || changes < 3 && w.chance(0.1)) {
		w.changeBudget(doc)
	} else {
		w.callModel(doc)
	}
}

func (w *World) changeBudget(doc string) {
	draw := func(most int64) int64 {
		return pick(w, pool.NoLimit, w.rand.Int64N(most), w.rand.Int64N(most), w.rand.Int64N(most))
	}
	change := &budgetChange{Limits: pool.Limits{Doc: draw(40 * w.dearest), Agent: draw(20 * w.dearest)}, asked: w.now}
	w.budgets[doc] = append(w.budgets[doc], change)
	set := &replica.Set{Doc: doc, Kind: setting.Budget, Value: setting.Value{Numbers: [2]int64{change.Doc, change.Agent}}}
	w.readAndSet(w.anyProcess(), set, func(a replica.Answer) {
		if a.Err == nil {
			change.done = w.now
		}
	})
}

// ifGranted makes a request of the pool. What follows runs as an event of its own, outside the replica's cycle.
func (w *World) ifGranted(p *process, doc string, request pool.Request, then func(replica.Answer)) {
	w.submit(p, doc, &pendingRequest{request: &replica.PoolRequest{Request: request, Doc: doc}, then: func(a replica.Answer) {
		if a.Err == nil {
			w.after(0, func() { then(a) })
		}
	}})
}

// callModel does what a gateway does, at one process. The agent may then name the call in edits, at any site, or release it.
func (w *World) callModel(doc string) {
	p, id := w.anyProcess(), "call-"+w.newID()
	call := &modelCall{doc: doc, agent: pick(w, "w", "x"), asked: w.now}
	w.calls[id] = call
	owe := pool.Request{
		Kind: pool.Owe, Hold: id, Tokens: 1 + w.rand.Int64N(3*w.dearest), TTL: time.Second + w.upTo(3*time.Second),
		Spender: pool.SpenderOf(doc, call.agent), Model: "m",
	}
	if w.setup.Hostile {
		w.misuseID(id, call)
	}
	w.ifGranted(p, doc, owe, func(a replica.Answer) {
		call.debt = a.Hold
		call.bill = pick(w, 0, owe.Tokens, owe.Tokens+1+w.rand.Int64N(w.dearest), w.rand.Int64N(owe.Tokens), owe.Tokens)
		w.afterInChaos(w.spread(2*time.Second), func() {
			w.ifGranted(p, doc, pool.Request{Kind: pool.Renew, Hold: id, TTL: owe.TTL}, func(replica.Answer) {})
		})
		for range w.rand.IntN(3) {
			w.afterInChaos(w.spread(3*time.Second), func() { w.reportUsage(p, id, call) })
		}
		for range w.rand.IntN(3) {
			w.afterInChaos(w.upTo(2*time.Second), func() { w.useCall(id, call, a.Receipt) })
		}
	})
}

// misuseID reserves under a call's ID, and names that ID in releases and edits, at any sites and while the call's own entries are on their way.
func (w *World) misuseID(id string, call *modelCall) {
	call.disturbed = true
	reserve := pool.Request{Kind: pool.Reserve, Hold: id, Tokens: w.dearest, TTL: 4 * time.Second, Spender: pool.SpenderOf(call.doc, "w")}
	w.askPool(call.doc, reserve, new(int))
	if w.setup.SharedIDs {
		w.afterInChaos(w.upTo(4*time.Second), func() {
			e := w.compose(call.doc, id, 1+w.rand.Int64N(w.dearest))
			e.request.Hold = pick(w, "", id, "never made")
			w.sendEdit(e)
		})
	}
	for range w.rand.IntN(5) {
		w.afterInChaos(w.upTo(400*time.Millisecond), func() {
			if w.chance(0.5) {
				w.askPool(call.doc, pool.Request{Kind: pool.Release, Hold: id}, new(int))
				return
			}
			e := w.compose(call.doc, w.newID(), w.rand.Int64N(2*w.dearest))
			e.request.Hold = id
			w.sendEdit(e)
		})
	}
}

func (w *World) reportUsage(p *process, id string, call *modelCall) {
	report := pool.Request{Kind: pool.ReportUsage, Hold: id, Tokens: call.bill, TTL: time.Millisecond + w.upTo(3*time.Second)}
	w.ifGranted(p, call.doc, report, func(replica.Answer) {
		clocksAgree := !w.slowed && slices.Max(w.fastest[:]) == 0
		call.reported = call.reported || clocksAgree && !call.disturbed && wallStart.Add(w.now).Before(call.debt.Expires)
	})
}

// useCall releases a call, or names it in an edit. A rival under the same ID must not void its charge.
func (w *World) useCall(id string, call *modelCall, receipt string) {
	call.disturbed = true
	if w.chance(0.2) {
		w.askPool(call.doc, pool.Request{Kind: pool.Release, Hold: id}, new(int))
		return
	}
	e := w.compose(call.doc, w.newID(), 0)
	if w.chance(5 * w.conflicts) {
		w.sendEdit(w.compose(call.doc, e.request.ID, 0))
	}
	e.request.Hold = receipt
	w.sendEdit(e)
	w.sendEdit(e)
}

// auditSpend checks one site's ledgers against the provider's bill and the budgets.
func (w *World) auditSpend(p *process) {
	charged := map[string]int64{}
	for _, shard := range w.shards {
		answer := w.call(p, docIn[shard], &pendingRequest{request: &replica.Holds{}})
		for hold := range answer.Holds.After("") {
			if !hold.Owed {
				continue // An agent may have reserved under a call's ID.
			}
			if hold.Expires.Before(wallStart.Add(w.now-2*time.Second)) {
				w.failf("spend: %s expired at %v, and is not charged", hold.ID, hold.Expires)
			}
			charged[hold.ID] = hold.Tokens
		}
	}
	for _, day := range w.dates() {
		rows := w.auditDay(p, day)
		for _, row := range rows {
			call := w.calls[row.Debt]
			if call == nil {
				continue
			}
			if charged[row.Debt] != 0 || call.debt != nil && call.debt.Day.Date() != day.Date() {
				w.failf("spend: %s is charged twice, or to another day than its hold's", row.Debt)
			}
			charged[row.Debt] = row.Tokens
			if row.ID == "" {
				w.Alone++
			} else {
				w.WithEdit++
			}
		}
		w.auditBill(day, charged, w.totals(p, day).Overrun)
		w.auditBudgets(rows)
		if w.setup.Caps {
			w.auditCaps(rows)
		}
	}
}

// auditBill compares a day's calls with their charges. overrun is what the pool says that they cost beyond those.
func (w *World) auditBill(day pool.Day, charged map[string]int64, overrun int64) {
	var atLeast, atMost int64
	for id, call := range w.calls {
		if call.debt == nil || call.debt.Day.Date() != day.Date() {
			continue
		}
		got, held := charged[id], call.debt.Tokens
		switch {
		case call.bill > held && held <= got && got <= call.bill:
			w.Overran++
			atMost += call.bill - got
			if call.reported {
				atLeast += call.bill - got
			}
		case got == call.bill && got == 0:
			w.Free++
		case got == call.bill:
		case got == held && !call.reported:
			w.InFull++
		default:
			w.failf("spend: %s held %d and was billed %d, but is charged %d", id, held, call.bill, got)
		}
	}
	if overrun < atLeast || overrun > atMost {
		w.failf("spend: day %d has an overrun of %d, and not from %d to %d", day, overrun, atLeast, atMost)
	}
}

// auditBudgets holds one day's rows against the budgets. Whatever was admitted last kept the total within
// the limit of its time, so the total is within the highest limit that can have been in force since any row was asked for.
func (w *World) auditBudgets(rows []replica.Charge) {
	type budgetCap struct{ doc, agent string }
	spent, bounds := map[budgetCap]int64{}, map[budgetCap][]int64{}
	for _, row := range rows {
		doc, agent, asked := w.originOf(row)
		whole, own := budgetCap{doc: doc}, budgetCap{doc, agent}
		spent[whole] += row.Tokens
		spent[own] += row.Tokens
		bounds[whole] = append(bounds[whole], w.highestLimitSince(doc, asked, func(l pool.Limits) int64 { return l.Doc }))
		bounds[own] = append(bounds[own], w.highestLimitSince(doc, asked, func(l pool.Limits) int64 { return l.Agent }))
	}
	for on, tokens := range spent {
		bound := slices.Min(bounds[on])
		if tokens > bound {
			w.failf("budget: %s has spent %d of %d", fmt.Sprint(on), tokens, bound)
		}
		if bound-tokens < w.dearest {
			w.TightBudgets++
		}
	}
}

// originOf says who asked for a row's tokens, and a time before they did.
func (w *World) originOf(row replica.Charge) (doc, agent string, asked time.Duration) {
	if call := w.calls[row.Debt]; call != nil {
		return call.doc, call.agent, call.asked
	}
	asked = math.MaxInt64
	for _, e := range w.docs[row.Doc].edits {
		if e.request.ID == row.ID && e.request.Hold != "" {
			return row.Doc, "w", 0 // Its hold may be older than any budget.
		} else if e.request.ID == row.ID {
			asked = min(asked, e.composed)
		}
	}
	return row.Doc, "w", asked
}

func (w *World) highestLimitSince(doc string, since time.Duration, limitOf func(pool.Limits) int64) (highest int64) {
	var lastAsked time.Duration // of the changes that were done by then
	for _, change := range w.budgets[doc] {
		if change.done != 0 && change.done < since {
			lastAsked = max(lastAsked, change.asked)
		}
	}
	if lastAsked == 0 {
		return math.MaxInt64
	}
	for _, change := range w.budgets[doc] {
		replaced := change.done != 0 && change.done < lastAsked
		if !replaced && limitOf(change.Limits) == pool.NoLimit {
			return math.MaxInt64
		} else if !replaced {
			highest = max(highest, limitOf(change.Limits))
		}
	}
	return highest
}

// auditAllSpend lets the debts expire, and then audits each site.
func (w *World) auditAllSpend() {
	w.run(7 * time.Second)
	w.converge(10 * time.Second)
	for s := range mesh.Everyone.All() {
		if w.failure == nil {
			w.auditSpend(w.sites[s].process)
		}
	}
}
