package pool

import (
	"cmp"
	"unique"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Op is what one entry does to the pool. The zero Op does nothing. Ops compare with ==.
type Op struct {
	Day    Day
	Tokens int64 // For a charge, the edit's cost.

	// Extension stays with the hold or the debt that the op makes, and with its row of the ledger.
	// Each op on a debt repeats the debt's. It outlasts an erasure, so it must hold no words.
	Extension wire.Extension

	hold  string // The ID of a hold or a debt. One of each may have the same ID, so the kind says which is meant.
	frees int64  // charge, release, discard: if the copy is this log's, its tokens, which return to this site's quota.
	at    int64  // Unix ms. hold: the expiry. charge, release: when the hold's ID was closed.

	// The small fields stand together, so that they share one word.
	kind opKind
	span span      // give, take
	peer Address   // give: the beneficiary. take, claim: the giving shard, and the site it named. pass: the new keeper.
	copy mesh.Site // The site that made the copy of the hold that is meant.

	// undraws is set where version 0.1 closed a hold. What it frees is then taken off the draws of the site that made it,
	// and not of this one, since a site whose checkpoint had both ops keeps no trace of either.
	undraws bool
	// undoable is set in a charge that ends a hold, unless a build of format 10 or earlier logged it. Its site uses nothing that it frees until it is applied.
	undoable bool

	holder  holderRef // hold, owe: who asked for it.
	spender Spender   // Whose budgets the tokens count against. budget, shift: the cap that is meant.
	author  Spender   // charge: set if its hold was another's, or another matter's. It then takes the Tokens, and spender only gets back what is freed.
	model   modelRef  // An op on a debt: the model that was called.
	overrun int64     // report: what the call cost beyond Tokens, because nothing covered it.

	standing int64   // adjust: what is added to the limit of the dates that are not excepted.
	except   dateSet // adjust, and a give or take for later: the dates that it leaves alone. They include its own. confirm: those opened so far.
}

type opKind uint8

const (
	opNone     opKind = iota
	opCharge          // Spend Tokens, closing the hold if one is named.
	opGive            // Move Tokens from this site's quota into a counter.
	opTake            // Take the Tokens that a counter has gained since the last take, or if they are negative put some back.
	opHold            // Set Tokens aside.
	opRelease         // Close a hold unspent.
	opDiscard         // Undo an expired or second copy of a hold, leaving its ID open.
	opPass            // Let another site's log change the limit. In logs up to format 8 it may name a hold or a debt instead.
	opAdjust          // Add Tokens to the limit of Day's date, and standing to the others. Either may be negative.
	opClaim           // Take, for Day's date alone, Tokens that were given for later dates and that no take brought to this one. Or put some back.
	opOwe             // Set Tokens aside as a debt.
	opRenew           // Put off the expiry of a debt whose call is still running.
	opReport          // Replace a debt's tokens, which are frees, with the Tokens that its call cost. None ends it.
	opPay             // Turn a debt into a charge.
	opWithhold        // Set Tokens aside for good, to make up for the overrun that peer's site recorded.
	opBudget          // Set or adopt a budget. Tokens is the document's limit, standing is each agent's, and at is its version.
	opShift           // Give peer's site some of this site's room under one cap of a budget.
	opPassHold        // Let another site's log close one copy of a hold.
	opPassDebt        // Let another site's log change or pay a debt.
	opConfirm         // End the doubt that began with the timeline.
	opTakeUpTo        // Take as much of a counter as brings what was taken of it to Tokens. Only logs of version 0.1 have it.
	opJoin            // Promise, for the sites in standing, to take no grant under a cap from a round before at.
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
func (op Op) IsCharge() bool { return op.kind == opCharge || op.kind == opPay }

// PaysDebt reports whether the op is the charge for a model call. That stands whatever becomes of the edit in its entry.
func (op Op) PaysDebt() bool { return op.kind == opPay }

// Overrun is what the op says that a model call cost beyond all that the pool could cover.
func (op Op) Overrun() int64 { return op.overrun }

// Debt returns the ID of the debt that the op pays, and the model that was called.
func (op Op) Debt() (id, model string) { return op.hold, op.model.name() }

// Declared is the cost that the op's edit gave for itself. Copies of an edit agree on that, whichever of them paid a debt.
func (op Op) Declared() int64 {
	if op.PaysDebt() {
		return 0
	}
	return op.Tokens
}

// payer is whose budgets the op's Tokens count against.
func (op Op) payer() Spender { return cmp.Or(op.author, op.spender) }

func (op Op) isAboutDebt() bool { return opOwe <= op.kind && op.kind <= opPay }

// modelRef is a model's name in one word, since every op has room for one.
type modelRef struct{ handle unique.Handle[string] }

func modelNamed(name string) modelRef {
	if name == "" {
		return modelRef{}
	}
	return modelRef{unique.Make(name)}
}

func (ref modelRef) name() string {
	if ref == (modelRef{}) {
		return ""
	}
	return ref.handle.Value()
}

func (op Op) raises() bool { return op.kind == opAdjust && max(op.Tokens, op.standing) > 0 }

func (op Op) hasDates() bool { return op.kind == opAdjust || op.kind == opConfirm || op.span == later }

func (op Op) hasPeer() bool {
	switch op.kind {
	case opGive, opTake, opTakeUpTo, opPass, opPassHold, opPassDebt, opClaim, opWithhold, opShift:
		return true
	}
	return false
}

// ForNoOp is what must remain of a charge whose edit is struck from the log. A debt is paid all the same.
// One that is not undoable still closes its hold: later ops may have spent the tokens that this freed.
func (op Op) ForNoOp() Op {
	if op.PaysDebt() {
		return op
	}
	if op.frees == 0 || op.undoable {
		return Op{}
	}
	op.kind, op.Tokens, op.author = opRelease, 0, Spender{}
	return op
}

// Encode takes one byte for the zero Op, and about 25 for a charge.
func (op Op) Encode(w *wire.Writer) {
	if op.Extension == "" {
		w.Byte(byte(op.kind))
	} else {
		w.Byte(byte(op.kind) | extendedOp)
		w.Extension(op.Extension)
	}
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
	if op.hasDates() {
		op.except.encode(w)
	}
	w.Text(op.hold)
	if op.hold != "" {
		w.Byte(op.copyByte())
		w.Uint(uint64(op.frees))
		w.Int(op.at)
		if op.author != (Spender{}) {
			op.author.encode(w)
		}
	}
	if op.kind == opHold || op.kind == opOwe {
		op.holder.encode(w)
	}
	op.spender.encode(w)
	if op.isAboutDebt() {
		w.Text(op.model.name())
		w.Uint(uint64(op.overrun))
	}
	if op.kind == opBudget || op.kind == opJoin {
		w.Int(op.standing)
		w.Int(op.at)
	}
}

// The byte that names a hold's copy also says which of these the op is. It is undoableCopy higher in an op that is undoable.
const (
	plainCopy = iota
	undrawingCopy
	anothersCopy
	copyKinds

	undoableCopy = copyKinds * mesh.Sites
)

func (op Op) copyByte() byte {
	kind := byte(plainCopy)
	if op.undraws {
		kind = undrawingCopy
	} else if op.author != (Spender{}) {
		kind = anothersCopy
	}
	b := kind*mesh.Sites + byte(op.copy)
	if op.undoable {
		b += undoableCopy
	}
	return b
}

// DecodeOp reads what Encode wrote. The caller checks r.Err.
func DecodeOp(r *wire.Reader) (op Op) {
	first := r.Byte()
	if op.kind = opKind(first &^ extendedOp); op.kind >= opKinds {
		r.Fail()
		return Op{}
	}
	if first&extendedOp != 0 {
		op.Extension = r.Extension()
	}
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
	if op.hasDates() {
		op.except = decodeDateSet(r)
	}
	op.hold = r.Text()
	if op.hold != "" {
		copyByte := r.Below(2 * undoableCopy)
		op.undoable, copyByte = copyByte >= undoableCopy, copyByte%undoableCopy
		op.copy, op.undraws = mesh.Site(copyByte%mesh.Sites), copyByte/mesh.Sites == undrawingCopy
		op.frees, op.at = decodeAmount(r), r.Int()
		if copyByte/mesh.Sites == anothersCopy {
			op.author = decodeSpender(r)
		}
	}
	if op.kind == opHold || op.kind == opOwe {
		op.holder = decodeHolder(r)
	}
	op.spender = decodeSpender(r)
	if op.isAboutDebt() {
		op.model, op.overrun = modelNamed(r.Text()), decodeAmount(r)
	}
	if op.kind == opBudget || op.kind == opJoin {
		op.standing, op.at = r.Int(), r.Int()
	}
	if op.kind == opJoin && uint64(op.standing) > uint64(mesh.Everyone) {
		r.Fail()
	}
	if op.Tokens < 0 && op.kind != opAdjust && op.kind != opTake && op.kind != opClaim && op.kind != opBudget {
		r.Fail()
	}
	return op
}
