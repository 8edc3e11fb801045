package tokens

import (
	"cmp"
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/problem"
)

// ModelCall names one call to a model, and so the hold that is owed for it.
type ModelCall struct {
	Doc    string
	ID     string     // never used before, at any site
	Owner  string     // unless empty, only this author may name it in an edit
	Holder Holder     // whose budget it counts against
	Bound  *HoldBound // nil for none
	Model  string
}

// callStep is one request about a call's debt.
type callStep struct {
	ModelCall
	Kind   pool.RequestKind
	Tokens int64
	For    time.Duration
}

// OweCall holds the most that a call can cost, as durably as an edit, and returns the reservation that an edit may name.
// Unless the call is renewed or reported in time, it is charged in full.
func (o *Ops) OweCall(ctx context.Context, call ModelCall, tokens int64, lasting time.Duration) (reservation string, err error) {
	return methodCallStep.On(ctx, o.node, mesh.ShardOf(call.Doc), callStep{call, pool.Owe, tokens, lasting})
}

// RenewCall says that a call is still running.
func (o *Ops) RenewCall(ctx context.Context, call ModelCall, lasting time.Duration) error {
	_, err := methodCallStep.On(ctx, o.node, mesh.ShardOf(call.Doc), callStep{call, pool.Renew, 0, lasting})
	return err
}

// ReportCall says what a call cost. That is charged with the edit that names it, or alone if none does in time. It may be repeated.
func (o *Ops) ReportCall(ctx context.Context, call ModelCall, tokens int64, lasting time.Duration) error {
	_, err := methodCallStep.On(ctx, o.node, mesh.ShardOf(call.Doc), callStep{call, pool.ReportUsage, tokens, lasting})
	return err
}

func (o *Ops) callStepHere(ctx context.Context, step callStep) (reservation string, err error) {
	request := pool.Request{
		Kind: step.Kind, Tokens: step.Tokens, TTL: step.For, Hold: step.Doc + "\n" + step.Owner + "\n" + step.ID,
		Holder: step.Holder, Spender: pool.SpenderOf(step.Doc, step.Holder.Name), Model: step.Model,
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
	Day   time.Time
	Used  int64
	Stale bool
}

// BudgetChange gives a document new limits.
type BudgetChange struct {
	Doc    string
	Limits Limits
}

// SetBudget returns once no site can spend on the document beyond the new limits.
func (o *Ops) SetBudget(ctx context.Context, change BudgetChange) error {
	if err := o.node.AwaitHangUp(ctx, mesh.ShardOf(change.Doc)); err != nil {
		return err
	}
	_, err := methodSetBudget.On(ctx, o.node, mesh.ShardOf(change.Doc), change)
	return err
}

func (o *Ops) setBudgetHere(ctx context.Context, change BudgetChange) (struct{}, error) {
	step := func(kind pool.RequestKind) *replica.PoolRequest {
		return &replica.PoolRequest{Request: pool.Request{Kind: kind, Spender: pool.SpenderOf(change.Doc, ""), Limits: change.Limits}, Doc: change.Doc}
	}
	// An earlier request that was stuck at another site may outrank this one. It has arrived by the time that site's adoption has.
	// One of a later round may have seen this one, and so must stand.
	for {
		before, err := o.node.Ask(ctx, mesh.ShardOf(change.Doc), &replica.Budget{Doc: change.Doc})
		if err != nil {
			return struct{}{}, err
		}
		if _, err := o.node.AskToReplace(ctx, mesh.ShardOf(change.Doc), change.Doc, step(pool.SetBudget)); err != nil {
			return struct{}{}, err
		}
		if _, err := o.node.AskToChange(ctx, change.Doc, step(pool.AwaitBudget)); err != nil {
			return struct{}{}, err
		}
		standing, err := o.node.Ask(ctx, mesh.ShardOf(change.Doc), &replica.Budget{Doc: change.Doc})
		if err != nil || standing.Budget.Limits == change.Limits || standing.Budget.Round > before.Budget.Round+1 {
			return struct{}{}, err
		}
	}
}

func (o *Ops) budgetHere(ctx context.Context, doc string) (Budget, error) {
	answer, err := o.node.Ask(ctx, mesh.ShardOf(doc), &replica.Budget{Doc: doc})
	if err != nil {
		return Budget{}, err
	}
	use := answer.Budget
	if use.Unknown {
		return Budget{}, problem.New(problem.Recovering, "this site cannot tell what the document has spent today, so it spends nothing under a cap: ask another site, or tomorrow")
	}
	return Budget{use.Limits, use.Day.Start(o.node.Period()), use.Used, o.node.Now().Sub(answer.FreshAt) > node.StaleAfter}, nil
}

// chargeOf names a model call that was charged without an edit by its own document and ID.
func chargeOf(row replica.Charge) Charge {
	charge := Charge{Doc: row.Doc, ID: row.ID, Tokens: row.Tokens, Model: row.Model}
	if row.Debt != "" {
		charge.Doc, _, charge.Call = SplitHoldKey(row.Debt)
		charge.ID = cmp.Or(row.ID, charge.Call)
	}
	return charge
}
