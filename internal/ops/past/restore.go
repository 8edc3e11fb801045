package past

import (
	"cmp"
	"context"
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/redline"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Restoration is an edit that makes the text at Base read as it did at Version.
type Restoration struct {
	Doc, ID       string
	Author        docs.Author
	Caller        string
	Base, Version string
	Reason        string
}

// compareSteps takes about a second.
const compareSteps = 200_000_000

func (o *Ops) restoreHere(ctx context.Context, r Restoration) (docs.Ack, error) {
	ack, err := o.makeRestore(ctx, r)
	if problem.Has(err, problem.IDReused) {
		return o.recallRestoreOfFormat8(ctx, r, err)
	}
	return ack, err
}

// recallRestoreOfFormat8 is for a restore that was refused for its ID. That format knew one by its patches: those of a whole comparison, or of none.
func (o *Ops) recallRestoreOfFormat8(ctx context.Context, r Restoration, refusal error) (docs.Ack, error) {
	edit := docs.Edit{Doc: r.Doc, ID: r.ID, Base: r.Base, Author: r.Author, Reason: r.Reason}
	switch _, _, err := o.docs.Recognise(ctx, edit); {
	case err == nil: // The ID is only reserved, so those patches would be applied.
		return docs.Ack{}, refusal
	case !problem.Has(err, problem.IDReused):
		return docs.Ack{}, err
	}
	if found, err := o.hasEditOfFormat8(ctx, r); err != nil || !found {
		return docs.Ack{}, cmp.Or(err, refusal)
	}
	var texts []string
	for _, version := range []string{r.Base, r.Version} {
		t, err := o.readPastHere(ctx, PastRead{Doc: r.Doc, Caller: r.Caller, Version: version})
		if problem.Has(err, problem.VersionTooOld) {
			return docs.Ack{}, refusal
		} else if err != nil {
			return docs.Ack{}, err
		}
		texts = append(texts, t.Text)
	}
	for _, share := range []float64{1, 0} {
		freeSlot, err := o.work.TakeSlot(ctx, r.Caller)
		if err != nil {
			return docs.Ack{}, err
		}
		edit.Patches = patchesBetween(texts[0], texts[1], share)
		freeSlot()
		if len(edit.Patches) == 0 {
			edit.Patches = []docs.Patch{{}}
		}
		ack, err := o.docs.EditHere(ctx, edit)
		if !problem.Has(err, problem.IDReused) && !problem.Has(err, problem.TooLarge) {
			return ack, err
		}
	}
	return docs.Ack{}, refusal
}

// hasEditOfFormat8 reports whether that format logged a restore's ID. A later edit with the same patches has not restored the structure.
func (o *Ops) hasEditOfFormat8(ctx context.Context, r Restoration) (found bool, err error) {
	request := replica.History{Doc: r.Doc, After: r.Base, Unindexed: true}
	_, err = o.work.WithHistory(ctx, r.Caller, request, func(_ context.Context, past *service.Past, _ *history.Reader) error {
		named, err := past.EditsSince(past.After, r.ID)
		found = slices.ContainsFunc(named, func(e *document.Edit) bool { return e.OfFormat8 })
		return err
	})
	if problem.Has(err, problem.VersionTooOld) {
		return false, nil
	}
	return found, err
}

// makeRestore makes the same edit for every copy of a request.
func (o *Ops) makeRestore(ctx context.Context, r Restoration) (docs.Ack, error) {
	edit := docs.Edit{Doc: r.Doc, ID: r.ID, Base: r.Base, Author: r.Author, Reason: r.Reason, Digest: docs.Digest(r.Base, r.Version)}
	ack, err := o.docs.Write(ctx, edit, func(edit *docs.Edit) error {
		err := o.plans.plan(r, edit, func() error { return o.planRestore(ctx, r, edit) })
		if len(edit.Patches) == 0 {
			edit.Patches = []docs.Patch{{}}
		}
		return err
	})
	if err == nil || problem.IsRefusal(err) {
		o.plans.forget(r)
	}
	return ack, err
}

// planRestore gives an edit its body.
func (o *Ops) planRestore(ctx context.Context, r Restoration, edit *docs.Edit) error {
	then, release, err := o.readWithStructure(ctx, r.Doc, r.Caller, r.Version)
	if err != nil {
		return err
	}
	defer release()
	var isPlain bool
	_, err = o.docs.WithReading(ctx, docs.Choice{Doc: r.Doc, At: r.Base, Caller: r.Caller}, func(ctx context.Context, now *replica.Reading) error {
		edit.TakesBack = history.TakenBack{Base: now.At, Kept: then.at}.Encode()
		base, wanted := now.Open(), then.open()
		if isPlain = base.HasOnlyWords() && wanted.HasOnlyWords(); isPlain {
			return nil
		}
		mostBytes := heavy.SheetBytes(now, base) + then.sheetBytes(wanted)
		return o.work.WithStructure(memory.WithHeld(ctx, then.Pieces()), mostBytes, func() []memory.Piece {
			p := base.Plan(r.ID, now.KeyOf((*replica.Edit)(edit)))
			rewrite.Restore(p, wanted.ForRestoring(), rewrite.PatchesBetween(p.Base(), wanted.Sheet(), patchesBetween))
			clash.Restore(p, wanted.Sheet())
			clash.ListMixed(p, settledSince(&then, now))
			body := text.Edit{Author: edit.Author}
			base.Emit(p, text.Editing, &body)
			edit.SetPlanned(&body)
			return heavy.BodyPieces(&body)
		})
	})
	if err != nil || !isPlain {
		return err
	}
	now, err := o.docs.ReadHere(ctx, docs.Read{Doc: r.Doc, At: r.Base})
	if err != nil {
		return err
	}
	freeSlot, err := o.work.TakeSlot(ctx, r.Caller)
	defer freeSlot()
	if err == nil {
		edit.Patches = patchesBetween(now.Text, then.text.Text, 1)
	}
	return err
}

// settledSince gives the offsets of an old version's conflicts that a restore would bring back as mere words. Even one that has no words may be an end of a move.
func settledSince(then *oldVersion, now *replica.Reading) (offsets []int) {
	isOpen := func(from, to int) bool {
		from, to = now.Text.Follow(then.at, now.At, from, to)
		for range now.Text.ConflictRanges(now.At, from, to) {
			return true
		}
		return false
	}
	for from, to := range then.whole.ConflictRanges(then.at, 0, then.whole.Len(then.at)) {
		if then.isReplayed || !now.At.Includes(then.at) || !isOpen(from, to) {
			offsets = append(offsets, from)
		}
	}
	return offsets
}

// patchesBetween spends a share of compareSteps.
func patchesBetween(old, new string, share float64) []docs.Patch {
	changes := redline.CompareInSteps(old, new, int(share*compareSteps))
	patches := make([]docs.Patch, len(changes))
	for i, c := range changes {
		patches[i] = docs.Patch{At: c.At, Delete: utf8.RuneCountInString(c.Deleted), Insert: c.Inserted}
	}
	return patches
}
