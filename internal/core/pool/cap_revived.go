package pool

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"quillmesh.dev/quillmesh/internal/wire"
)

// A shard that begins a new timeline may have lost the end of a hold or a debt, whose room under a cap another shard has since spent.
// A cap that is merely lowered looks the same, and its holds stand. So each notes the timeline and the versions of the caps that it was granted under.
// While a cap keeps its version, only a lost end or a provider's overrun can overdraw it. So on another timeline, the hold or debt becomes a charge only if all else fits.
// Otherwise a hold's edit is refused. A debt is paid as far as it fits, and the rest becomes an overrun, as in the pool (past.go).

// A grantedUnder is a cap on the agent or the matter of a hold or a debt, as it was then.
type grantedUnder struct {
	key     CapKey
	version uint64
}

// overruns is the key under which a day counts what providers billed beyond their holds, for anybody.
const overruns CapKey = 4

// capsNote goes into the extension of a new hold or debt.
func (a *Account) capsNote(caps *Caps, s Spender) wire.Extension {
	if caps.none() {
		return ""
	}
	b := appendNumber(nil, fieldTimeline, uint64(a.timeline))
	bare := len(b)
	agent, matter := s.capKeys()
	for i, key := range [...]CapKey{agent, matter} {
		if c, capped := caps.On(key); capped {
			b = appendNumber(b, fieldAgentCap+protowire.Number(i), c.Version)
		}
	}
	if len(b) == bare {
		return ""
	}
	return wire.Extension(b)
}

func appendNumber(b []byte, field protowire.Number, number uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), number)
}

// mayBeRevived yields the caps that an op must be checked against, because it makes a charge of a hold or a debt.
func (a *Account) mayBeRevived(op Op) iter.Seq[grantedUnder] {
	return func(yield func(grantedUnder) bool) {
		if op.frees == 0 || op.Tokens == 0 || !op.IsCharge() || !a.ahead.doubted && a.ahead.confirmed.day < op.Day {
			return
		}
		if d := a.ahead.debts.find(op.hold); op.PaysDebt() && d != nil && d.reported && !hasField(op.Extension, fieldShrunk) {
			return // It is what the call cost, so nothing that was lost has freed any of it.
		}
		agent, matter := op.spender.capKeys()
		payer, payersMatter := op.payer().capKeys()
		for field, value := range fieldsOf(op.Extension) {
			number, _ := protowire.ConsumeVarint(value.bytes)
			if field == fieldTimeline && number == uint64(a.timeline) || // It comes first.
				field == fieldAgentCap && agent == payer && !yield(grantedUnder{agent, number}) ||
				field == fieldMatterCap && matter == payersMatter && !yield(grantedUnder{matter, number}) {
				return
			}
		}
	}
}

// asReopened gives a day's date as the granter knows it, after the clocks have gone back.
func (a *Account) asReopened(day Day) Day { return max(a.steeredOn, day).On(day.Date()) }

func hasField(e wire.Extension, wanted protowire.Number) bool {
	for field := range fieldsOf(e) {
		if field == wanted {
			return true
		}
	}
	return false
}

// markShrunk tells a debt that was made to fit from one whose call was reported.
func markShrunk(e wire.Extension) wire.Extension {
	if !hasField(e, fieldTimeline) || hasField(e, fieldShrunk) {
		return e
	}
	return e + wire.Extension(appendNumber(nil, fieldShrunk, 1))
}

// excessUnder is how far an op would leave a cap passed, by what the granter has found since the request came.
func (a *Account) excessUnder(board *Board, under grantedUnder, req Request, op Op) (by Cap, excess int64, known bool) {
	on := capDay{under.key, a.asReopened(op.Day)}
	s, capped := a.standingUnder(board, on, req)
	switch al := s.allowance; {
	case !capped, s.Version != under.version, al != nil && al.granted:
		return s.Cap, 0, true
	case al == nil || al.recalledSince == 0:
		return s.Cap, 0, false
	}
	excess = a.drawn(on) + op.Tokens - op.frees - s.allowance.most - s.allowance.overruns - a.drawn(capDay{overruns, on.day})
	return s.Cap, max(excess, 0), excess <= 0 || s.allowance.recalledSince >= req.arrived
}

// revivedVerdict is Paid if no lost end of its hold or debt can make an op pass a cap.
func (a *Account) revivedVerdict(board *Board, req Request, op Op) (verdict Verdict, by Cap) {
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
			t.demandUnder(capDay{under.key, a.asReopened(op.Day)}, 1, 0) // To ask for any room is to learn whether the cap is overdrawn, and by how much.
			t.pastDebtDay = min(t.pastDebtDay, a.asReopened(op.Day))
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
