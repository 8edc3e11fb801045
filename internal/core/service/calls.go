package service

import (
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/problem"
)

// An edit that names a model call whose debt is paid costs nothing, and a paid debt is forgotten.
// So the edit gives a receipt: the debt's ID, signed, which shows for ever that the call was made.

// receiptSeparator parts a receipt's signature from its ID. No hold's ID has one.
const receiptSeparator = "\t"

var (
	errNoSuchCall = problem.New(problem.BadRequest, "that is not the reservation of a model call for this document: "+
		"give the Quillmesh-Reservation header of the call's answer")
	errCallRunning = problem.New(problem.Behind, "the model call that this edit names has not reported its usage yet: "+
		"send the same request again once the call has ended and its node is in touch, or release the reservation to pay its whole hold")
	errDebtUnknown = problem.New(problem.Behind, "this site lost touch with the others while it was holding this call's tokens, and has not called the model: "+
		"make the call again, at any site")
)

// SplitReceipt reports whether an edit's Hold has the form of a receipt, and returns its parts. Otherwise id is all of it.
func SplitReceipt(hold string) (id, signature string, isReceipt bool) {
	return strings.Cut(hold, receiptSeparator)
}

func (s *Service) receipt(hold pool.Hold) string {
	if !hold.Owed {
		return ""
	}
	return hold.ID + receiptSeparator + s.signer.signDebt(hold.ID)
}

func (s *signer) signDebt(id string) string {
	s.begin(signsReceipt).Text(id)
	return strconv.FormatUint(s.sum(), 36)
}

// checkCall refuses a forged receipt. An edit with a true one declares no cost of its own, whatever it says.
func (s *Service) checkCall(edit *Edit) *problem.Error {
	id, signature, isReceipt := SplitReceipt(edit.Hold)
	if !isReceipt {
		return nil
	}
	if signature != s.signer.signDebt(id) {
		return errNoSuchCall
	}
	edit.Tokens = 0
	return nil
}

// settle logs an edit together with the charge for its model call, unless that has been charged already.
func (s *Service) settle(c *call, e *entry.Entry, debt string) *problem.Error {
	// The debt was committed before its receipt was given out. So a site that is up to date and lacks it has seen it paid.
	if !s.state.Account.Owes(debt) && !s.sureFor(c) {
		return s.awaitNews(c, errUnsure)
	}
	return s.pay(c, e, e.Doc, pool.Request{Kind: pool.Settle, Hold: debt})
}
