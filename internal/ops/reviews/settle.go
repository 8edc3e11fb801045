package reviews

import (
	"context"
	"math/rand/v2"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

var errNotListed = problem.New(problem.AlreadyDecided, "that base lists no such conflict, so it has been settled or had not yet arisen: list the conflicts again")

// settleHere records a settlement under an ID of its own, and waits a while for the decision. That takes the client's ID only if it applies it.
func (o *Ops) settleHere(ctx context.Context, p Proposal) (Proposed, error) {
	began, edit := o.node.Now(), p.Edit
	if result, known, err := o.recallSettlement(ctx, edit); known {
		return result, err
	}
	id, request := review.SettlementID(edit.ID, edit.Digest), edit
	request.ID = review.VerdictID(review.AskedToSettle, id)
	pins := func(view *replica.Reading, request *docs.Edit) (err error) {
		request.Pins, err = o.settlementPins(ctx, id, p, view)
		return err
	}
	ack, err := o.record(ctx, request, pins)
	if err == nil && ack.Duplicate && o.hasLapsed(ctx, edit, id, ack.Version) {
		request.ID = review.UniqueID(review.AskedToSettle, id, rand.Uint64())
		ack, err = o.record(ctx, request, pins)
	}
	if err != nil {
		return Proposed{}, err
	}
	result := Proposed{Ack: ack, State: Pending}
	if err := o.awaitDecision(ctx, docs.Edit{Doc: edit.Doc, ID: id, Author: edit.Author}, &result, began); err != nil {
		return Proposed{}, err
	}
	if result.State == Rejected { // Another site may have given its ID to another edit meanwhile.
		if _, _, err := o.recallSettlement(ctx, edit); problem.Has(err, problem.IDReused) {
			return Proposed{}, err
		}
	}
	return result, nil
}

// hasLapsed reports whether a settlement that a version has recorded is sure to have gone without a verdict: see review.Request.Lapsed.
func (o *Ops) hasLapsed(ctx context.Context, edit docs.Edit, id, recorded string) bool {
	a, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Read{Doc: edit.Doc, After: recorded, Brief: true})
	if err != nil {
		return false
	}
	defer a.Reading.Text.Release()
	if review.FrozenTextOf(a.Reading.Text, a.Reading.At).AwaitsSettling(id) {
		return false
	}
	verdicts, _, err := o.verdicts(ctx, replica.Verdict{Doc: edit.Doc, ID: id, Author: edit.Author})
	return err == nil && len(verdicts) == 0
}

// recallSettlement answers a settlement whose ID is in use, by itself or by another edit.
func (o *Ops) recallSettlement(ctx context.Context, edit docs.Edit) (result Proposed, known bool, err error) {
	ack, isUnused, err := o.docs.Recognise(ctx, edit)
	if isUnused || err != nil {
		return Proposed{}, !isUnused, err
	}
	// In format 8 the request took its ID, so it may yet have to be decided, or have lost. Its request goes when its verdict comes.
	a, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Read{Doc: edit.Doc, After: ack.Version, Brief: true})
	if err != nil {
		return Proposed{}, true, err
	}
	defer a.Reading.Text.Release()
	if review.FrozenTextOf(a.Reading.Text, a.Reading.At).AwaitsSettling(edit.ID) {
		return Proposed{Ack: ack, State: Pending}, true, nil
	}
	ack.Version = a.Version
	verdicts, _, err := o.verdicts(ctx, replica.Verdict{Doc: edit.Doc, ID: edit.ID})
	if slices.Contains(verdicts, review.Rejected) {
		return Proposed{Ack: ack, State: Rejected}, true, err
	}
	return Proposed{Ack: ack, State: Applied}, true, err
}

// EffectOfSettling gives that of a sheet.Part, by which the original's words come back with their structure. It is empty if the rule for plain edits is to decide.
type EffectOfSettling func(_ context.Context, settlement docs.Edit, base *replica.Reading, _ text.Conflict) (string, error)

// settlementPins keep none of the conflict's words, so a conflict of any size can be settled.
func (o *Ops) settlementPins(ctx context.Context, id string, p Proposal, view *replica.Reading) ([]text.Pin, error) {
	if err := review.CheckNewID(p.Edit.ID); err != nil {
		return nil, err
	}
	conflict, listed := view.Text.FindConflict(view.At, p.Conflict)
	if !listed {
		return nil, errNotListed
	}
	if err := o.openSuggestions.admit(&p.Edit, p.Mode, view.Text); err != nil {
		return nil, err
	}
	effect, err := o.EffectOfSettling(ctx, p.Edit, view, conflict)
	if err != nil {
		return nil, err
	}
	patch := docs.Patch{Delete: conflict.To - conflict.From, Insert: p.Edit.Patches[0].Insert}
	s := review.Suggestion{
		ID: id, Author: p.Edit.Author, UnixMS: o.node.StampMS(), Reason: p.Edit.Reason, Mode: review.Settle, Base: view.At, Conflict: conflict.ID,
		Guards: []review.Guard{{Range: review.Range{From: conflict.From, To: conflict.To}, Patches: []docs.Patch{patch}, Effect: effect}},
	}
	return s.Pins(), nil
}
