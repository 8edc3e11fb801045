package tokens

import (
	"cmp"
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
)

// ModelCall names one call to a model, and so the hold that is owed for it.
type ModelCall struct {
	Doc        string
	ID         string     // never used before, at any site
	Owner      string     // unless empty, only this author may name it in an edit
	Holder     Holder     // whose budget it counts against
	Bound      *HoldBound // nil for none
	Model      string
	OnBehalfOf string // as pool.Details.For
	Counts     Counts // of its report, if the provider gave a usage
	Unpriced   bool   `json:",omitempty"` // of its report: see pool.Request
}

// Counts are a model call's tokens, by kind.
type Counts = pool.Counts

// callStep is one request about a call's debt.
type callStep struct {
	ModelCall
	Kind   pool.RequestKind
	Tokens int64
	For    time.Duration
}

// HoldsTokens is for node.Holding. The report of a call is welcome however late it comes.
func (s *callStep) HoldsTokens() bool { return s.Kind == pool.Owe }

// OweCall holds the most that a call can cost, as durably as an edit, and returns the reservation that an edit may name.
// Unless the call is renewed or reported in time, it is charged in full.
func (o *Ops) OweCall(ctx context.Context, call ModelCall, tokens int64, lasting time.Duration) (reservation string, err error) {
	return methodCallStep.On(ctx, o.node, call.Doc, callStep{call, pool.Owe, tokens, lasting})
}

// RenewCall says that a call is still running.
func (o *Ops) RenewCall(ctx context.Context, call ModelCall, lasting time.Duration) error {
	_, err := methodCallStep.On(ctx, o.node, call.Doc, callStep{call, pool.Renew, 0, lasting})
	return err
}

// ReportCall says what a call cost. That is charged with the edit that names it, or alone if none does in time. It may be repeated.
func (o *Ops) ReportCall(ctx context.Context, call ModelCall, tokens int64, lasting time.Duration) error {
	_, err := methodCallStep.On(ctx, o.node, call.Doc, callStep{call, pool.ReportUsage, tokens, lasting})
	return err
}

func (o *Ops) callStepHere(ctx context.Context, step callStep) (reservation string, err error) {
	request := heldIn(step.Doc, pool.Request{
		Kind: step.Kind, Tokens: step.Tokens, TTL: step.For, Hold: step.Doc + "\n" + step.Owner + "\n" + step.ID,
		Holder: step.Holder, Model: step.Model,
	})
	if step.Kind == pool.Owe {
		request.For = step.OnBehalfOf
	} else if step.Kind == pool.ReportUsage {
		request.Counts, request.Unpriced = step.Counts, step.Unpriced
	}
	if step.Kind != pool.Owe {
		_, err := o.node.Ask(ctx, mesh.ShardOf(step.Doc), &replica.PoolRequest{Request: request})
		return "", err
	}
	answer, err := o.holdWithin(ctx, step.Bound, step.Doc, request)
	if err != nil {
		return "", err
	}
	_, owner, signedID := SplitHoldKey(answer.Receipt)
	return HoldHandle(owner, signedID), nil
}

// NamesCall reports whether a reservation has the form of one that OweCall returns. The edit that gives it is refused if it is forged.
func NamesCall(reservation string) bool {
	decoded, _ := handles.DecodeString(reservation) // Whatever takes the handle next refuses a malformed one.
	_, _, isReceipt := service.SplitReceipt(string(decoded))
	return isReceipt
}

// Limits are the caps of a document's budget, in tokens a day. Either may be NoLimit.
type Limits = pool.Limits

const NoLimit = pool.NoLimit

// Budget is a document's caps, and how much it has spent or holds today, as this site knows.
type Budget struct {
	Limits
	Day     time.Time
	Used    int64
	Unknown bool // this site cannot tell what was used
	Stale   bool
}

// BudgetOf describes a replica's answer.
func (o *Ops) BudgetOf(use *pool.BudgetUse, freshAt mesh.Instant) Budget {
	return Budget{use.Limits, use.Day.Start(o.node.Period()), use.Used, use.Unknown, o.node.Now().Sub(freshAt) > node.StaleAfter}
}

// chargeOf names a model call that was charged without an edit by its own document and ID.
func chargeOf(row replica.Charge) Charge {
	charge := Charge{Doc: row.Doc, ID: row.ID, Tokens: row.Tokens, Model: row.Model, Details: row.Details}
	if row.Debt != "" {
		charge.Doc, _, charge.Call = SplitHoldKey(row.Debt)
		charge.ID = cmp.Or(row.ID, charge.Call)
	}
	charge.Matter = cmp.Or(charge.Matter, access.MatterInName(charge.Doc))
	return charge
}
