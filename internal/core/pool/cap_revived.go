package pool

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"quillmesh.dev/quillmesh/internal/wire"
)

// A shard that begins a new timeline may have lost the end of a hold or a debt, whose room under a cap another shard has since spent.
// A cap that is merely lowered looks the same, and its holds stand. So each notes the limits that it was granted under, and on the
// day of a new timeline it becomes a charge only if all that is drawn fits under that limit or today's, whichever is higher.
// Otherwise a hold's edit is refused. A debt is paid as far as it fits, and the rest becomes an overrun, as in the pool (past.go).

// A grantedUnder is a cap on the agent or the matter of a hold or a debt, as it was then.
type grantedUnder struct {
	key   CapKey
	limit int64
}

// limitsNote goes into the extension of a new hold or debt.
func limitsNote(caps *Caps, s Spender) wire.Extension {
	if caps.none() {
		return ""
	}
	var b []byte
	agent, matter := s.capKeys()
	for i, key := range [...]CapKey{agent, matter} {
		if c, capped := caps.On(key); capped {
			b = protowire.AppendVarint(protowire.AppendTag(b, fieldAgentCap+protowire.Number(i), protowire.VarintType), uint64(c.Limit))
		}
	}
	return wire.Extension(b)
}

// mayBeRevived yields the caps that an op must be checked against, because it makes a charge of a hold or a debt.
func (a *Account) mayBeRevived(op Op) iter.Seq[grantedUnder] {
	return func(yield func(grantedUnder) bool) {
		if op.frees == 0 || op.Tokens == 0 || !op.IsCharge() || !a.ahead.doubted && a.ahead.confirmed.day < op.Day {
			return
		}
		agent, matter := op.spender.capKeys()
		payer, payersMatter := op.payer().capKeys()
		for field, value := range fieldsOf(op.Extension) {
			limit, _ := protowire.ConsumeVarint(value.bytes)
			if field == fieldAgentCap && agent == payer && !yield(grantedUnder{agent, int64(limit)}) ||
				field == fieldMatterCap && matter == payersMatter && !yield(grantedUnder{matter, int64(limit)}) {
				return
			}
		}
	}
}

// excessUnder is how far an op would leave a cap passed, by what the granter has found since the request came.
func (a *Account) excessUnder(board *Board, under grantedUnder, req Request, op Op) (by Cap, excess int64, known bool) {
	on := capDay{under.key, op.Day}
	s, capped := a.standingUnder(board, on, req)
	switch al := s.allowance; {
	case !capped, al != nil && al.granted:
		return s.Cap, 0, true
	case al == nil || al.recalledSince == 0:
		return s.Cap, 0, false
	}
	excess = a.drawn(on) + op.Tokens - op.frees - s.allowance.most - max(under.limit-s.Limit, 0)
	return s.Cap, max(excess, 0), excess <= 0 || s.allowance.recalledSince >= req.arrived
}

// revivedVerdict is Paid if no lost end of its hold or debt can make an op pass a cap.
func (a *Account) revivedVerdict(board *Board, req Request, op Op) (verdict Verdict, by Cap) {
	if req.Kind == Settle {
		return Paid, by // Its call has been reported, so nothing that was lost has freed any of it.
	}
	for under := range a.mayBeRevived(op) {
		switch c, excess, known := a.excessUnder(board, under, req, op); {
		case known && excess > 0 && !op.PaysDebt():
			return OverCap, c
		case !known || excess > 0:
			verdict, by = AwaitsCap, c
		}
	}
	return verdict, by
}

// fitUnderCaps reports whether an op may be logged as it is. If not, it has the granter asked, or shrinks the debt.
func (a *Account) fitUnderCaps(t *cycle, req Request, op Op) (fits bool) {
	var most int64
	fits = true
	for under := range a.mayBeRevived(op) {
		_, excess, known := a.excessUnder(t.Board, under, req, op)
		if most = max(most, excess); !known {
			fits = false
			t.demandUnder(capDay{under.key, op.Day}, 1, 0) // To ask for any room is to learn whether the cap is overdrawn, and by how much.
			t.pastDebtDay = min(t.pastDebtDay, op.Day)
		}
	}
	// What one debt gives up must be applied before the next is judged.
	if fits && most > 0 && op.PaysDebt() && !slices.ContainsFunc(a.tail, Op.shrinks) && !slices.ContainsFunc(t.ops, Op.shrinks) {
		t.shrink(a.ahead.debts.find(op.hold), most)
	}
	return fits && most == 0
}

// shrinks is false of a provider's overrun, which comes on top of all that was owed.
func (op Op) shrinks() bool { return op.overrun > 0 && op.Tokens < op.frees }

// overrunUnderCaps leaves out what a debt was shrunk by, since the room for that has been spent once already.
func (op Op) overrunUnderCaps() int64 {
	if op.shrinks() {
		return 0
	}
	return op.overrun
}
