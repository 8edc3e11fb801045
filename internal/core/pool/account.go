package pool

import (
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Account is one replica's part in the pool. It is not safe for concurrent use.
//
// Admit and Steer may be called only while the replica may write, and after
// Begin for the view it writes in. Every op that they return must be appended
// to the log and passed to Logged, in order, before either is called again
// (Admit's may be dropped instead). An entry must be applied everywhere after
// all that its site had applied when it logged it.
type Account struct {
	self    Address
	applied *book
	ahead   *book // The applied book, with the tail applied too, and what its charges free kept back.
	tail    []Op  // This site's ops that are logged and not yet applied.

	demand       demand
	ticket       int64 // Unix ms since when requests have waited for tokens without a break, or 0.
	pending      []pendingAsk
	requests     [spans]requests
	passAt       map[string]mesh.Instant // When each hold was last asked for.
	pressedUntil mesh.Instant            // Another account's requests may wait until then for what this one gave.
	notice       notice
	budgetWait   budgetWait
	inbox        inboxState
	takesChecked bool      // The board has shown a give for every token that this log's counters have taken.
	lossesSeen   uint64    // The board's count of losses at that time.
	checked      uint64    // The board's digest when they were last checked in doubt, or 0 if that was in an earlier view.
	doubtedOn    Day       // The last day on which the pool was in doubt.
	balances     []balance // In order. Replaced, and never changed.
	timeline     uint32

	early       earlyCache
	joined      membership
	granter     granter
	capNotes    []receivedNote
	capWait     wait // Of requests, for an allowance.
	askedToJoin mesh.Moment
	awaitsCaps  bool // Something has waited for longer than a grant takes. An absent site may be the cause.

	active    bool   // Steer has run in this view, so this is the process that writes.
	steeredAt uint64 // In microseconds.
	steeredOn Day
	present   mesh.SiteSet
	gave      bool // The applied gives may have changed since the last report.
	report    Report
}

// NewAccount returns the account of a shard that has no entries yet. limit is the founding limit.
func NewAccount(shard mesh.Shard, site mesh.Site, limit int64) *Account {
	b := newBook(shard, limit)
	return &Account{self: Address{shard, site}, applied: b, ahead: b.clone(), present: mesh.Everyone, passAt: map[string]mesh.Instant{}}
}

// Begin starts a view. Call it when the applied entries are exactly that
// view's starting state. It may be called again on the same state, and the
// last call wins. view is the ballot's number: it must grow from one view to the next.
func (a *Account) Begin(view uint64, members mesh.SiteSet) {
	a.active = a.active && view == a.applied.view
	a.applied.begin(view, members)
	a.checked = 0
	a.rebuild()
}

// Logged tells the account of an op that this site has appended to its log.
func (a *Account) Logged(op Op) {
	if op.kind != opNone {
		a.tail = append(a.tail, op)
		a.applyAhead(op)
	}
}

// applyAhead keeps back what a charge frees, since the hold will stand if the charge is struck from the log.
func (a *Account) applyAhead(op Op) {
	a.ahead.apply(a.self.Site, op)
	a.ahead.keepBack(a.self.Site, op, 1)
	a.joined.countUnapplied(op, 1)
}

// ForgetLogged forgets the ops that are logged and not applied. After a cut, a
// no-op or a snapshot, call it, and then Logged for each that is still in the log.
func (a *Account) ForgetLogged() {
	a.tail = nil
	a.rebuild()
}

func (a *Account) rebuild() {
	a.ahead, a.inbox, a.gave = a.applied.clone(), inboxState{}, true
	a.takesChecked, a.early.byDate = false, nil
	clear(a.joined.unapplied)
	for _, op := range a.tail {
		a.applyAhead(op)
	}
}

// Apply applies the op of a committed entry of any site's log, in causal order.
func (a *Account) Apply(site mesh.Site, op Op) {
	if op.kind == opNone {
		return
	}
	a.applied.copyEarly(site, op)
	a.applied.apply(site, op)
	a.applied.drawUnderCaps(site, op)
	if op.spender.matter == 0 || op.author != (Spender{}) {
		a.drawEarly(site, op)
	}
	if op.kind == opGive {
		a.gave, a.inbox = true, inboxState{}
	}
	switch {
	case site != a.self.Site || len(a.tail) == 0:
		a.ahead.apply(site, op)
	case a.tail[0] == op:
		a.tail = a.tail[1:]
		a.ahead.keepBack(site, op, -1)
		a.joined.countUnapplied(op, -1)
	default: // An entry from before those that Logged was told of.
		a.rebuild()
	}
}

// Refund undoes an applied charge, from the given site's log, that has turned
// out to be the losing copy of a duplicate. Call it as the later of the two
// copies is applied. A copy from an earlier view needs no special care: the
// split at Begin left its tokens out, so they come back exactly once. The payment of a debt is never undone.
func (a *Account) Refund(site mesh.Site, op Op) {
	if op.kind == opCharge {
		a.applied.refund(site, op)
		a.applied.addUnderCaps(site, op.Day, op.payer(), -op.Tokens)
		a.addEarly(site, op.Day, op.payer(), -op.Tokens)
		a.ahead.refund(site, op)
	}
}

// Assured is what this account may spend today even if a view begins first: however that
// splits the shard's quota, each member gets at least a third of what this one has alone.
func (a *Account) Assured(v Inputs) (Day, int64) {
	day := a.day(v)
	return day, a.ahead.quota(a.self.Site, today, day) / mesh.Sites
}

// AssuredCost is how much of what is Assured an op needs, once Admit has made it. It is false for an op that must wait for the view.
// A charge may end a hold that this site keeps for itself, since no other log can end that one while this site is a member.
// One that it keeps for an absent site may go back to that site with the view.
func (a *Account) AssuredCost(op Op) (tokens int64, ok bool) {
	if op.kind != opCharge {
		return 0, false
	}
	if op.frees == 0 {
		return op.Tokens, true
	}
	return max(op.Tokens-op.frees, 0), a.ahead.findHold(op.hold, op.Day).keeper == a.self.Site
}

// Totals is this shard's part of the totals of any day's date, from the applied entries.
// The sum over all shards is the pool's.
func (a *Account) Totals(day Day) Totals {
	day = max(day, a.applied.day.On(day.Date())) // The caller may not have heard of the last rewind.
	t := a.applied.history.totals(day.Date())
	t.Unrecovered = sum(a.applied.overrun)
	if a.self.Shard == LimitShard {
		t.Limit = a.applied.history.limit(day)
	}
	return t
}

// day is the day to spend on: the newest that anyone is known to have opened.
func (a *Account) day(v Inputs) Day { return max(v.Today, a.ahead.day, v.Board.Day()) }

// excepted is the dates that an op for later dates must leave alone, because their tokens may be spent.
// It has all that this shard has opened, so a giver has the tokens that it gives. It also has all that any
// report has named, so a taker gets tokens for no date on which their giver kept them.
// A taker must read the board's counters before it calls this.
func (a *Account) excepted(board *Board, day Day) dateSet {
	ranges := append(a.ahead.opened().ranges(), board.openedDates().ranges()...)
	return cover(append(ranges, only(day.Date())), day.Date())
}

// moveOp returns a give or a take.
func (a *Account) moveOp(t *cycle, kind opKind, s span, peer Address, tokens int64) Op {
	op := Op{kind: kind, Day: t.day, span: s, peer: peer, Tokens: tokens}
	if s == later {
		op.except = a.excepted(t.Board, t.day)
	}
	return op
}

// Members are those of the view that has begun.
func (a *Account) Members() mesh.SiteSet { return a.applied.members }

// keeps reports whether this log acts for the given site.
func (a *Account) keeps(site mesh.Site) bool { return a.ahead.agent(site) == a.self.Site }
