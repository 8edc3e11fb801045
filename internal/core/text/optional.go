package text

import "quillmesh.dev/quillmesh/internal/wire"

// These flags say which of its optional parts an edit has.
const (
	withSettlement = 1 << iota
	withValues
	withBefore
	withProposal
	retypes
	allOptional = 1<<iota - 1
)

// HasOptional reports whether an edit settles a conflict, Retypes, or has Values, Before or a Proposal.
func (e *Edit) HasOptional() bool {
	return e.Settles != nil || !e.Values.IsEmpty() || e.Before != "" || e.Proposal != nil || e.Retypes
}

// WriteOptional encodes an edit's Settles, Values, Before, Proposal and Retypes.
func WriteOptional(w *wire.Writer, e *Edit) {
	w.Count(bit(e.Settles != nil)*withSettlement | bit(!e.Values.IsEmpty())*withValues | bit(e.Before != "")*withBefore | bit(e.Proposal != nil)*withProposal | bit(e.Retypes)*retypes)
	if s := e.Settles; s != nil {
		w.Fixed64(uint64(s.ID))
		w.Count(s.From)
		w.Count(s.To)
	}
	if !e.Values.IsEmpty() {
		WriteValues(w, e.Values)
	}
	if e.Before != "" {
		w.Text(e.Before)
	}
	if e.Proposal != nil {
		e.Proposal.write(w)
	}
}

// ReadOptional undoes WriteOptional.
func ReadOptional(r *wire.Reader, e *Edit) {
	flags := r.Below(allOptional + 1)
	if flags&withSettlement != 0 {
		e.Settles = &Settlement{ConflictID(r.Fixed64()), readOffset(r), readOffset(r)}
	}
	if flags&withValues != 0 {
		e.Values = ReadValues(r)
	}
	if flags&withBefore != 0 {
		e.Before = r.Text()
	}
	e.Retypes = flags&retypes != 0
	if flags&withProposal != 0 {
		e.Proposal = readProposal(r)
	}
}
