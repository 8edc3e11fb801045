package pool

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/google/btree"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A debt is an owed hold: the most that one model call can cost, set aside before its provider hears of it.
// The provider's report shrinks it. Nothing else returns its tokens: however it ends, it becomes a charge
// to the day on which it was made, so it outlives that day if need be.
//
// A debt is asked for at one site only, so it has no copies. As with a hold, only its keeper's log may change or close it.
// It is shared between clones of a book, so it is replaced and never changed.
type debt struct {
	id       string
	day      Day
	tokens   int64
	expires  int64 // Unix ms.
	reported bool  // The call is over, and tokens is what it cost.
	keeper   mesh.Site
	holder   holderRef
	spender  Spender
	model    modelRef

	extension wire.Extension
}

// debts are a book's open debts. The trees are copied on write, so a clone is cheap.
type debts struct {
	byID     *btree.BTreeG[*debt]
	byExpiry *btree.BTreeG[*debt]
}

func newDebts() debts {
	return debts{
		byID:     btree.NewG(treeDegree, func(a, b *debt) bool { return a.id < b.id }),
		byExpiry: btree.NewG(treeDegree, lessByExpiry),
	}
}

// lessByExpiry groups debts by keeper, day and state. Within a group, those that are due come first.
func lessByExpiry(a, b *debt) bool {
	if a.keeper == b.keeper && a.day == b.day && a.reported != b.reported {
		return b.reported
	}
	return cmp.Or(cmp.Compare(a.keeper, b.keeper), cmp.Compare(a.day, b.day), cmp.Compare(a.expires, b.expires), cmp.Compare(a.id, b.id)) < 0
}

func (ds debts) clone() debts { return debts{ds.byID.Clone(), ds.byExpiry.Clone()} }

func (ds debts) find(id string) *debt {
	if id == "" || ds.byID.Len() == 0 {
		return nil
	}
	d, _ := ds.byID.Get(&debt{id: id})
	return d
}

func (b *book) addDebt(d debt) {
	b.debts.byID.ReplaceOrInsert(&d)
	b.debts.byExpiry.ReplaceOrInsert(&d)
	if d.day == b.day { // The usage starts afresh each day.
		b.holds.usage.add(d.holder, d.keeper, Usage{1, d.tokens})
	}
}

// takeDebt removes a debt, and returns a copy of it.
func (b *book) takeDebt(id string) (debt, bool) {
	d, ok := b.debts.byID.Delete(&debt{id: id})
	if !ok {
		return debt{}, false
	}
	b.debts.byExpiry.Delete(d)
	if d.day == b.day {
		b.holds.usage.add(d.holder, d.keeper, Usage{-1, -d.tokens})
	}
	return *d, true
}

func (b *book) passDebt(op Op) {
	if d, open := b.takeDebt(op.hold); open {
		d.keeper = op.peer.Site
		b.addDebt(d)
	}
}

// applyToDebt applies an op that makes, changes or pays a debt.
func (b *book) applyToDebt(site mesh.Site, op Op) {
	d, open := b.takeDebt(op.hold)
	var spent, owed int64
	switch op.kind {
	case opOwe:
		d, open = debt{id: op.hold, day: op.Day, keeper: site, holder: op.holder, spender: op.spender, model: op.model}, true
		owed = op.Tokens
	case opRenew, opReport:
		d.reported = op.kind == opReport
		owed = op.Tokens - op.frees
	case opPay:
		spent, owed, open = op.Tokens, -op.frees, false
	}
	if open && op.Tokens > 0 {
		d.tokens, d.expires, d.extension = op.Tokens, op.at, op.Extension
		b.addDebt(d)
	}
	b.debit(site, op, spent, owed)
	b.history.day(op.Day.Date()).owed += owed
	if op.overrun > 0 {
		b.overrun[site] += op.overrun
		b.history.day(op.Day.Date()).overrun += op.overrun
		b.draw(site, op.Day, op.spender, op.overrun)
	}
}

// about returns an op that changes or pays the debt, on the debt's day.
func (d *debt) about(kind opKind) Op {
	return Op{kind: kind, Day: d.day, Tokens: d.tokens, hold: d.id, frees: d.tokens, spender: d.spender, model: d.model,
		Extension: d.extension}
}

// priceDebt prices a request that names a debt, which is nil if it is not open. Whatever comes too late then does nothing.
func (a *Account) priceDebt(v Inputs, day Day, req Request, d *debt) (p price) {
	expires := v.Wall.Add(v.WallLag + req.TTL).UnixMilli()
	switch {
	case d == nil && req.Kind == Owe:
		p.op = Op{kind: opOwe, Day: day, Tokens: req.Tokens, hold: req.Hold, at: expires, holder: refTo(req.Holder), spender: req.Spender, model: modelNamed(req.Model)}
		p.op.Extension = a.capsNote(&v.Board.Caps, req.Spender)
		p.needs[today] = req.Tokens
		return p
	case d == nil, req.Kind == Owe:
		return p
	case req.Kind == Settle || req.Kind == Release:
		p.op = d.about(opPay)
		p.running = req.Kind == Settle && !d.reported // Even a site that has been dropped may return and report, until the debt expires.
	case d.reported:
		return p
	case req.Kind == Renew:
		p.op = d.about(opRenew)
		p.op.at = max(expires, d.expires)
	default:
		p.op = d.about(opReport)
		p.op.spender = req.asEnded(d.spender)
		if req.Unpriced {
			p.op.Extension = without(p.op.Extension, fieldInputRate, fieldRatesKnown)
		}
		p.needs[today] = a.coverable(v, day, req, d)
		p.op.Tokens = min(req.Tokens, d.tokens) + p.needs[today]
		p.op.at, p.op.overrun = expires, req.Tokens-p.op.Tokens
	}
	p.elsewhere = !a.keeps(d.keeper)
	return p
}

// coverable is how much of a call's excess over its debt the pool, the budgets and the caps seem to have left.
// It is then gathered like any other cost, which is the proof.
func (a *Account) coverable(v Inputs, day Day, req Request, d *debt) int64 {
	excess := req.Tokens - d.tokens
	if excess <= 0 || d.day < day {
		return 0
	}
	t := a.known(v, day)
	excess = min(excess, t.Limit-t.Spent-t.Held)
	for c := range a.ahead.capsOn(d.spender, day) {
		excess = min(excess, c.left())
	}
	for key := range (Op{Tokens: 1, spender: req.asEnded(d.spender)}).capDraws() {
		if s, capped := a.standingUnder(v.Board, capDay{key, day}, req); capped {
			excess = min(excess, s.most)
		}
	}
	return max(excess, 0)
}

// payDueDebts charges this log's debts whose time is up, unless a request is waiting to close them.
func (a *Account) payDueDebts(t *cycle) {
	if a.ahead.debts.byID.Len() == 0 {
		return
	}
	expiredBy, payments := t.Wall.Add(-graceTime).UnixMilli(), 0
	isDue := func(d *debt) bool {
		// A call that is still running at midnight has until its expiry to report. That means nothing once the clocks have gone back.
		dayEnded := d.day < t.day && (d.reported || d.day.Rewinds() < t.day.Rewinds())
		return dayEnded || d.expires <= expiredBy && !t.WallUnconfirmed
	}
	for d := range a.ahead.debts.due(isDue) {
		key := holdKey{id: d.id}
		if !a.keeps(d.keeper) || slices.Contains(t.closing, key) {
			continue
		}
		if t.inDoubt {
			if d.day.Date() != t.day.Date() {
				continue // See fitPastDebts.
			}
			a.shrinkToFit(t, d)
			return
		}
		if !a.fitUnderCaps(t, Request{arrived: t.Now.Add(-wantLife)}, d.about(opPay)) {
			continue
		}
		t.ops, t.closing = append(t.ops, d.about(opPay)), append(t.closing, key)
		payments++
		if payments == maxDiscards {
			return
		}
	}
}

// shrinkToFit is for a debt of today that falls due while the pool is in doubt. If the pool cannot cover it,
// its report was lost, and the tokens that this freed were spent in another shard. They become an overrun.
func (a *Account) shrinkToFit(t *cycle, d *debt) {
	if known := a.known(t.Inputs, t.day); len(a.tail) == 0 {
		t.shrink(d, known.Spent+known.Held-known.Limit)
	}
}

// shrink converts as much of a debt as it can, up to the excess, into an overrun.
func (t *cycle) shrink(d *debt, excess int64) {
	if excess = min(excess, d.tokens); excess > 0 {
		op := d.about(opReport)
		op.Tokens, op.overrun, op.at = d.tokens-excess, excess, d.expires
		op.Extension = markShrunk(op.Extension)
		t.ops, t.closing = append(t.ops, op), append(t.closing, holdKey{id: d.id})
	}
}

// due yields the debts that are due, and visits only one other in each group.
func (ds debts) due(isDue func(*debt) bool) iter.Seq[*debt] {
	return func(yield func(*debt) bool) {
		for next := (&debt{expires: math.MinInt64}); next != nil; {
			from := next
			next = nil
			ds.byExpiry.AscendGreaterOrEqual(from, func(d *debt) bool {
				if !isDue(d) {
					next = &debt{keeper: d.keeper, day: d.day, reported: d.reported, expires: math.MaxInt64}
					return false
				}
				return yield(d)
			})
		}
	}
}

// withhold makes good what providers have billed beyond the pool, by setting as many tokens aside unused.
// It takes them before any request does, and asks for the rest as long as the pool has any left.
func (a *Account) withhold(t *cycle) {
	for site := range mesh.Everyone.All() {
		due := a.ahead.overrun[site]
		if due == 0 || !a.keeps(site) || t.inDoubt {
			continue
		}
		known := a.known(t.Inputs, t.day)
		tokens := min(due, t.quota[today])
		if tokens > 0 {
			t.ops = append(t.ops, Op{kind: opWithhold, Day: t.day, Tokens: tokens, peer: Address{a.self.Shard, site}})
			t.quota[today] -= tokens
		}
		t.needs[today] += max(min(due, known.Limit-known.Spent-known.Held)-tokens, 0)
	}
}

func (d *debt) asHold() Hold {
	return Hold{ID: d.id, Holder: d.holder.holder(), Day: d.day, Tokens: d.tokens, Expires: time.UnixMilli(d.expires).UTC(), Model: d.model.name(), Owed: true}
}

// Debt returns an open debt as the applied entries have it.
func (a *Account) Debt(id string) (Hold, bool) {
	if d := a.applied.debts.find(id); d != nil {
		return d.asHold(), true
	}
	return Hold{}, false
}

// Owes reports whether a debt is open, counting this site's entries that are not yet applied.
func (a *Account) Owes(id string) bool { return a.ahead.debts.find(id) != nil }

// OwesBefore reports whether the applied entries leave a debt that will be charged to an earlier date.
func (a *Account) OwesBefore(date Date) bool {
	return slices.ContainsFunc(a.applied.history.days, func(d dayTotals) bool { return d.date < date && d.owed > 0 })
}

func (ds debts) encode(w *wire.Writer) {
	w.Count(ds.byID.Len())
	ds.byID.Ascend(func(d *debt) bool {
		w.Text(d.id)
		w.Uint(uint64(d.day))
		w.Uint(uint64(d.tokens))
		w.Int(d.expires)
		w.Bool(d.reported)
		w.Byte(byte(d.keeper))
		d.holder.encode(w)
		d.spender.encode(w)
		w.Text(d.model.name())
		return true
	})
}

// decodeDebts needs the book's day and holds.
func (b *book) decodeDebts(r *wire.Reader) {
	b.debts = newDebts()
	for range r.Count() {
		b.addDebt(debt{
			id: r.Text(), day: Day(decodeAmount(r)), tokens: decodeAmount(r), expires: r.Int(), reported: r.Bool(), keeper: r.Site(),
			holder: decodeHolder(r), spender: decodeSpender(r), model: modelNamed(r.Text()),
		})
	}
}
