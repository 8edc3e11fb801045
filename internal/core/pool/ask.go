package pool

import (
	"cmp"
	"math"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Ask is one account's request to another for a transfer. The node delivers it to To's Asked, by
// way of the third site if need be. It may be lost or repeated. Asks compare with ==.
type Ask struct {
	From, To Address

	day     Day
	span    span
	tokens  int64 // 0 asks for the hold to be passed, or without one, the right to change the limit.
	ticket  int64 // If requests wait for these tokens: since when, in Unix ms.
	hold    string
	debt    bool    // hold names a debt.
	inDoubt bool    // The asker knows that the pool is in doubt, so it will not spend these tokens.
	budget  Spender // If set, the tokens are room under this cap, and not quota.
	caps    string  // If set, the ask is only this capNote.
}

// Encode appends the ask.
func (k Ask) Encode(w *wire.Writer) {
	pb.Write(w, &pb.PoolAsk{
		From: uint32(k.From.index()), To: uint32(k.To.index()), Day: uint64(k.day), Span: uint32(k.span),
		Tokens: uint64(k.tokens), Ticket: k.ticket, Hold: []byte(k.hold), Debt: k.debt, InDoubt: k.inDoubt,
		BudgetDocument: k.budget.doc, BudgetAgent: k.budget.agent, Caps: []byte(k.caps),
	})
}

// DecodeAsk reads what Encode wrote. The caller checks r.Err.
func DecodeAsk(r *wire.Reader) Ask {
	var m pb.PoolAsk
	pb.Read(r, &m)
	var check checker
	ask := Ask{
		From: check.address(m.From), To: check.address(m.To), day: Day(check.amount(m.Day)), span: span(check.Below(uint64(m.Span), uint64(spans))),
		tokens: check.amount(m.Tokens), ticket: m.Ticket, hold: string(m.Hold), debt: m.Debt, inDoubt: m.InDoubt,
		budget: Spender{doc: m.BudgetDocument, agent: m.BudgetAgent}, caps: string(m.Caps),
	}
	if check.Err() != nil {
		r.Fail()
	}
	return ask
}

const (
	// askLife is how long an ask stands: the longest round trip, and the ticks and reports on the way.
	askLife = 400 * time.Millisecond
	// maxPending bounds the asks kept while the replica may not write.
	maxPending = 4096
)

type pendingAsk struct {
	Ask
	until mesh.Instant
}

// Asked takes an ask, which the next Steer answers: call that at once if the replica may write.
func (a *Account) Asked(now mesh.Instant, ask Ask) {
	if ask.IsAboutCaps() {
		a.receiveCapNote(ask)
		return
	}
	a.pending = slices.DeleteFunc(a.pending, func(p pendingAsk) bool { return p.until <= now })
	if ask.To == a.self && ask.From != a.self && len(a.pending) < maxPending {
		a.pending = append(a.pending, pendingAsk{ask, now.Add(askLife)})
	}
}

// answer gives what it can, to the longest waiting first. An ask for waiting
// requests stands until it is met, so that tokens on their way here are sent on.
func (a *Account) answer(t *cycle) {
	slices.SortStableFunc(a.pending, func(p, q pendingAsk) int { return p.rank().compare(q.rank()) })
	kept := a.pending[:0]
	for _, p := range a.pending {
		switch {
		case p.until <= t.Now || p.day < t.day:
		case p.day > t.day: // This node's gate is about to open too.
			kept = append(kept, p)
		case p.budget.doc != 0:
			a.shiftRoom(t, p.Ask)
		case p.tokens == 0:
			a.pass(t, p.Ask)
		case t.inDoubt && !p.inDoubt:
			kept = append(kept, p)
		default:
			p.tokens -= a.give(t, p.Ask)
			if p.tokens > 0 && p.ticket != 0 {
				kept = append(kept, p)
			}
		}
	}
	a.pending = kept
}

// give keeps its target from an account that only looks ahead, and next to
// nothing from one whose requests wait, unless its own have waited longer.
func (a *Account) give(t *cycle, ask Ask) int64 {
	var keep int64
	if ask.span == today {
		keep = a.demand.imminent()
	}
	if ask.ticket == 0 {
		keep = max(keep, t.outlook.target(ask.span, a.demand.rate))
	}
	if (rank{a.ticket, a.self}).compare(ask.rank()) < 0 {
		keep = addCapped(keep, t.needs[ask.span])
	}
	tokens := min(ask.tokens, t.quota[ask.span]-keep)
	if tokens <= 0 {
		return 0
	}
	if ask.ticket != 0 {
		a.pressedUntil = t.Now.Add(askLife)
	}
	t.quota[ask.span] -= tokens
	t.ops = append(t.ops, a.moveOp(t, opGive, ask.span, ask.From, tokens))
	return tokens
}

// pass lets another site close a hold or a debt, or change the limit, unless this one is about to.
func (a *Account) pass(t *cycle, ask Ask) {
	op, keeper, ok := a.passing(ask)
	key := holdKey{op.hold, op.copy}
	if ok && a.keeps(keeper) && ask.From.Shard == a.self.Shard && !slices.Contains(t.closing, key) {
		t.ops, t.closing = append(t.ops, op), append(t.closing, key)
	}
}

// passing returns the op that would meet an ask for a pass, and the site whose agent may log it. It is false if there is nothing to pass.
func (a *Account) passing(ask Ask) (op Op, keeper mesh.Site, ok bool) {
	op = Op{kind: opPass, Day: ask.day, peer: ask.From, hold: ask.hold}
	if ask.hold == "" {
		return op, a.ahead.limitOwner, true
	}
	if d := a.ahead.debts.find(ask.hold); ask.debt && d != nil {
		op.kind = opPassDebt
		return op, d.keeper, true
	}
	if c := a.ahead.findHold(ask.hold, ask.day); !ask.debt && c != nil {
		op.kind, op.copy = opPassHold, c.maker
		return op, c.keeper, true
	}
	return Op{}, 0, false
}

// A rank orders rivals for the last tokens. All accounts agree on the order,
// so the first of them gathers what it needs, and none waits for ever on another.
type rank struct {
	ticket int64
	who    Address
}

func (k Ask) rank() rank { return rank{k.ticket, k.From} }

func (r rank) compare(o rank) int {
	// Less one, and unsigned, puts those without a ticket last.
	return cmp.Or(cmp.Compare(uint64(r.ticket-1), uint64(o.ticket-1)), cmp.Compare(r.who.index(), o.who.index()))
}

func addCapped(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }
