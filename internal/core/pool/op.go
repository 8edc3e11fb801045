package pool

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Op is what one entry does to the pool. The zero Op does nothing. Ops compare with ==.
type Op struct {
	Day    Day
	Tokens int64 // For a charge, the edit's cost.

	kind  opKind
	span  span      // give, take
	peer  Address   // give: the beneficiary. take, claim: the giving shard, and the site it named. pass: the new keeper.
	hold  string    // The hold's ID. A pass without one passes the right to change the limit.
	copy  mesh.Site // The site that made the copy of the hold that is meant.
	frees int64     // charge, release, discard: if that copy is this log's, its tokens, which return to this site's quota.
	at    int64     // Unix ms. hold: the expiry. charge, release: when the hold's ID was closed.

	holder holderRef // hold: who asked for it.

	standing int64   // adjust: what is added to the limit of the dates that are not excepted.
	except   dateSet // adjust, and a give or take for later: the dates that it leaves alone. They include its own.
}

type opKind uint8

const (
	opNone    opKind = iota
	opCharge         // Spend Tokens, closing the hold if one is named.
	opGive           // Move Tokens from this site's quota into a counter.
	opTake           // Take the Tokens that a counter has gained since the last take, or if they are negative put some back.
	opHold           // Set Tokens aside.
	opRelease        // Close a hold unspent.
	opDiscard        // Undo an expired or second copy of a hold, leaving its ID open.
	opPass           // Let another site's log close a hold, or change the limit.
	opAdjust         // Add Tokens to the limit of Day's date, and standing to the others. Either may be negative.
	opClaim          // Take, for Day's date alone, Tokens that were given for later dates and that no take brought to this one.
	opKinds
)

// A span says which days a token is good for.
type span uint8

const (
	today span = iota // The op's day.
	later             // Each date that is not yet opened. These move only when the limit changes.
	spans
)

// IsCharge reports whether the op belongs in the ledger.
func (op Op) IsCharge() bool { return op.kind == opCharge }

func (op Op) raises() bool { return op.kind == opAdjust && max(op.Tokens, op.standing) > 0 }

func (op Op) hasPeer() bool {
	return op.kind == opGive || op.kind == opTake || op.kind == opPass || op.kind == opClaim
}

// ForNoOp is what must remain of a charge whose edit is struck from the log. If it closed
// a hold, it still does: later ops may have spent the tokens that this freed.
func (op Op) ForNoOp() Op {
	if op.frees == 0 {
		return Op{}
	}
	op.kind, op.Tokens = opRelease, 0
	return op
}

// Encode takes one byte for the zero Op, and about eight for a charge.
func (op Op) Encode(w *wire.Writer) {
	w.Byte(byte(op.kind))
	if op.kind == opNone {
		return
	}
	w.Uint(uint64(op.Day))
	w.Int(op.Tokens)
	if op.hasPeer() {
		w.Byte(byte(op.span))
		op.peer.encode(w)
	}
	if op.kind == opAdjust {
		w.Int(op.standing)
	}
	if op.kind == opAdjust || op.span == later {
		op.except.encode(w)
	}
	w.Text(op.hold)
	if op.hold != "" {
		w.Byte(byte(op.copy))
		w.Uint(uint64(op.frees))
		w.Int(op.at)
	}
	if op.kind == opHold {
		op.holder.encode(w)
	}
}

// DecodeOp reads what Encode wrote. The caller checks r.Err.
func DecodeOp(r *wire.Reader) (op Op) {
	op.kind = opKind(r.Below(uint64(opKinds)))
	if op.kind == opNone {
		return op
	}
	op.Day, op.Tokens = Day(decodeAmount(r)), r.Int()
	if op.hasPeer() {
		op.span, op.peer = span(r.Below(uint64(spans))), decodeAddress(r)
	}
	if op.kind == opAdjust {
		op.standing = r.Int()
	}
	if op.kind == opAdjust || op.span == later {
		op.except = decodeDateSet(r)
	}
	if op.hold = r.Text(); op.hold != "" {
		op.copy, op.frees, op.at = r.Site(), decodeAmount(r), r.Int()
	}
	if op.kind == opHold {
		op.holder = decodeHolder(r)
	}
	if op.Tokens < 0 && op.kind != opAdjust && op.kind != opTake {
		r.Fail()
	}
	return op
}
