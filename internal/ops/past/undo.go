package past

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/redline"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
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
	switch _, err := docs.AckIfApplied(ctx, edit, reviews.ErrNotApplied, o.docs.EditHere); {
	case err == nil, err == reviews.ErrNotApplied: // The ID is only reserved, so those patches would be applied.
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
		endTurn, err := o.work.TakeTurn(ctx, r.Caller)
		if err != nil {
			return docs.Ack{}, err
		}
		edit.Patches = patchesBetween(texts[0], texts[1], share)
		endTurn()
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

// makeRestore makes the same edit for every copy of a request. A retry is acknowledged even if that can no longer be made.
func (o *Ops) makeRestore(ctx context.Context, r Restoration) (docs.Ack, error) {
	edit := docs.Edit{Doc: r.Doc, ID: r.ID, Base: r.Base, Author: r.Author, Reason: r.Reason, Digest: docs.Digest(r.Base, r.Version)}
	planned, err := o.planRestore(ctx, r)
	if problem.Has(err, problem.VersionTooOld) || problem.Has(err, problem.TooLarge) {
		return docs.AckIfApplied(ctx, edit, err, o.docs.EditHere)
	} else if err != nil {
		return docs.Ack{}, err
	}
	edit.Patches, edit.Pins, edit.Unpins = planned.Patches, planned.Pins, planned.Unpins
	if len(edit.Patches) == 0 {
		edit.Patches = []docs.Patch{{}}
	}
	return o.docs.EditHere(ctx, edit)
}

func (o *Ops) planRestore(ctx context.Context, r Restoration) (planned structure.Edit, err error) {
	then, err := o.readWithStructure(ctx, r.Doc, r.Caller, r.Version)
	if err != nil {
		return planned, err
	}
	var isPlain bool
	var refusal error
	_, err = o.docs.WithReading(ctx, docs.Choice{Doc: r.Doc, At: r.Base, Caller: r.Caller}, func(ctx context.Context, now *replica.Reading) error {
		base := structure.At(now.Text, now.At)
		if isPlain = then.structure == nil && !structure.Has(base); isPlain {
			return nil
		}
		d := structure.Open(base)
		return o.work.WithStructure(memory.WithHeld(ctx, then.Pieces()), heavy.StructureBytes(now.Text.Weight(), d)+d.RestoreBytes(then.text.Text), func() []memory.Piece {
			if then.structure == nil {
				then.structure = structure.Fragment{Text: then.text.Text}.Open().Snapshot()
			}
			planned, refusal = d.Restore(r.ID, then.structure, patchesBetween)
			return []memory.Piece{heavy.PinsPiece(planned.Pins)}
		})
	})
	if err != nil || !isPlain {
		return planned, cmp.Or(err, refusal)
	}
	now, err := o.docs.ReadHere(ctx, docs.Read{Doc: r.Doc, At: r.Base})
	if err != nil {
		return planned, err
	}
	endTurn, err := o.work.TakeTurn(ctx, r.Caller)
	defer endTurn()
	if err == nil {
		planned.Patches = patchesBetween(now.Text, then.text.Text, 1)
	}
	return planned, err
}

// patchesBetween is a structure.Comparison.
func patchesBetween(old, new string, share float64) []docs.Patch {
	changes := redline.CompareInSteps(old, new, int(share*compareSteps))
	patches := make([]docs.Patch, len(changes))
	for i, c := range changes {
		patches[i] = docs.Patch{At: c.At, Delete: utf8.RuneCountInString(c.Deleted), Insert: c.Inserted}
	}
	return patches
}

// Reversion asks for suggestions that undo what one author has done since a time.
type Reversion struct {
	Doc, ID string
	By      docs.Author
	Caller  string
	Author  string
	Since   time.Time

	MarkNames bool // for Author: see review.FromFile
}

// Reverted names those of the suggestions that are undecided.
type Reverted struct {
	Version     string
	Duplicate   bool
	Suggestions []string
}

// maxReverts is the most suggestions for one request. Beyond it, each has several patches.
const maxReverts = 1000

// revertHere logs two edits. The request has no base, so its copies at two sites may come to different suggestions, and cannot be one edit.
// The first edit only ties the client's ID to the request. The second has the suggestions, under an ID that follows from the client's.
// Of different contents under that ID one is applied, as for any edit, and an attempt that loses knows that another has done its work.
func (o *Ops) revertHere(ctx context.Context, r Reversion) (Reverted, error) {
	idsGivenUp, err := o.reviews.HasGivenUpIDs(ctx, r.Doc, r.ID+review.RevertInfix+"1")
	if err != nil {
		return Reverted{}, err
	}
	var patches []docs.Patch
	var base string
	made, sure := false, true
	_, err = o.work.WithHistory(ctx, r.Caller, replica.History{Doc: r.Doc, Fresh: true}, func(ctx context.Context, past *service.Past, index *history.Reader) error {
		base = past.NameOf(index.Version())
		if idsGivenUp {
			var err error
			if made, sure, err = r.isMadeIn(ctx, past, index); made || err != nil {
				return err
			}
		}
		a, err := o.node.Ask(ctx, mesh.ShardOf(r.Doc), &replica.Read{Doc: r.Doc, At: base})
		if err != nil {
			return err
		}
		view := a.Reading
		defer view.Text.Release()
		index.MarkNames(r.MarkNames)
		patches, err = index.Undo(r.Author, r.Since.UnixMilli(), func(from, to int) string { return view.Text.Text(view.At, from, to) })
		return err
	})
	borrowed := o.work.Loan(r.Caller)
	defer borrowed.Repay()
	var pins []text.Pin
	var names []string
	if err == nil && !made {
		pins, names, made, err = o.revertPins(ctx, r, base, patches, &borrowed)
	}
	if len(pins) > 0 && !sure {
		pins, names, err = nil, nil, errRevertGivenUp
	}
	send := o.docs.EditHere
	if refusal := err; base != "" && problem.Has(refusal, problem.TooLarge) || refusal == errRevertGivenUp { // An earlier attempt may have had less to undo, or more room.
		send = func(ctx context.Context, edit docs.Edit) (docs.Ack, error) {
			return docs.AckIfApplied(ctx, edit, refusal, o.docs.EditHere)
		}
	} else if err != nil {
		return Reverted{}, err
	}

	claim, err := send(ctx, docs.Edit{
		Doc: r.Doc, ID: r.ID, Author: r.By, Base: base, Names: names, Digest: docs.Digest(review.Reverted, r.Author, r.Since.UnixMilli()),
	})
	if err != nil {
		return Reverted{}, err
	}
	// Two sites can come to different patches on one base, if more of the history has expired at one.
	ack, err := send(ctx, docs.Edit{Doc: r.Doc, ID: review.VerdictID(review.Reverted, r.ID), Author: r.By, Base: base, Pins: pins, Digest: docs.Digest(base, patches)})
	if err != nil && !problem.Has(err, problem.IDReused) {
		return Reverted{}, err
	}
	result := Reverted{Duplicate: claim.Duplicate || made, Suggestions: []string{}}
	listed, err := o.reviews.ReadReview(ctx, reviews.ReviewListing{Doc: r.Doc, After: ack.Version, Fresh: err != nil, Caller: r.Caller}, func(t review.Text, _ *review.Page) {
		result.Suggestions = append(result.Suggestions, r.suggestionsIn(t)...)
	})
	result.Version = listed.Version
	return result, err
}

func (r Reversion) reason() string {
	return fmt.Sprintf("Undoes what %s has done since %s", r.Author, r.Since.UTC().Format(time.RFC3339))
}

// hasMade reports whether a suggestion is the revert's. Its caller may have used an ID of that form before, but not with this reason.
func (r Reversion) hasMade(id, reason string) bool {
	maker, _ := review.MakerOf(id)
	return maker == review.VerdictID(review.Reverted, r.ID) && reason == r.reason()
}

// isDecidedIn reports whether the history has a verdict on one of the revert's suggestions. If it lacks that part, it cannot undo what came before either.
func (r Reversion) isDecidedIn(ctx context.Context, index *history.Reader) (bool, error) {
	for q := (history.Query{Author: r.By.Name, Refusals: true, Within: index.Version(), Limit: 1000, MaxBytes: heavy.PageBytes}); ; {
		page, err := index.List(q)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		found := slices.ContainsFunc(page.Entries, func(e *history.Entry) bool { return r.hasMade(e.ID, e.Reason) })
		if found || !page.More || page.Entries[0].UnixMS < r.Since.UnixMilli() {
			return found, nil
		}
		q.Within = page.Next
	}
}

// suggestionsIn gives the IDs of the revert's undecided suggestions.
func (r Reversion) suggestionsIn(t review.Text) (ids []string) {
	for _, s := range t.Suggestions(review.Whole(), r.By.Name) {
		if r.hasMade(s.ID, s.Reason) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// revertPins also gives the IDs of the suggestions. If the text shows that they are made already, it gives no pins:
// the revert's own ID may not stop a retry, since an override can give up its record.
func (o *Ops) revertPins(ctx context.Context, r Reversion, base string, patches []docs.Patch, borrowed *heavy.Loan) (pins []text.Pin, names []string, made bool, err error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(r.Doc), &replica.Read{Doc: r.Doc, At: base})
	if err != nil {
		return nil, nil, false, err
	}
	view := a.Reading
	defer view.Text.Release()
	if names := r.suggestionsIn(review.FrozenTextOf(view.Text, view.At)); len(names) > 0 {
		return nil, names, true, nil
	}
	bytes := 0
	for _, p := range patches {
		bytes += p.Delete + len(p.Insert)
	}
	if bytes > reviews.MaxGuardedBytes {
		return nil, nil, false, heavy.ErrHugeRevert
	}
	if err := borrowed.CoverWords(heavy.TextBytes(view.Text, bytes)); err != nil {
		return nil, nil, false, err
	}
	if err := o.reviews.Admit(&docs.Edit{Doc: r.Doc, Author: r.By}, review.Suggest, view.Text); err != nil {
		return nil, nil, false, err
	}
	guards := slices.DeleteFunc(review.FrozenTextOf(view.Text, view.At).Guards(patches), func(g review.Guard) bool {
		return g.Patches[0].Delete > 0 && g.Patches[0].Insert == g.Words // The author has undone this one already.
	})
	bringBackCells(structure.At(view.Text, view.At), guards)
	for _, group := range groupsOf(structure.At(view.Text, view.At), guards) {
		s := review.Suggestion{
			ID: r.ID + review.RevertInfix + strconv.Itoa(len(names)+1), Author: r.By, UnixMS: o.node.StampMS(), Reason: r.reason(),
			Mode: review.Suggest, Base: view.At, Guards: group,
		}
		pins, names = append(pins, s.Pins()...), append(names, s.ID)
	}
	return pins, names, false, nil
}

// groupsOf gives each suggestion's guards. The two ends of a move go together, since a clause keeps its notes only if one edit moves it.
func groupsOf(t structure.Text, guards []review.Guard) [][]review.Guard {
	if len(guards) > maxReverts || !structure.Has(t) {
		return slices.Collect(slices.Chunk(guards, len(guards)/maxReverts+1))
	}
	patches := make([]docs.Patch, len(guards))
	for i, g := range guards {
		patches[i] = g.Patches[0]
		patches[i].At += g.From
	}
	firsts, movingBack := structure.Moves(t, patches)
	for _, i := range movingBack {
		guards[i].Pins = append(guards[i].Pins, structure.MovesBack(guards[i].Patches[0].At))
	}
	groups := make([][]review.Guard, len(guards))
	for i, first := range firsts {
		groups[first] = append(groups[first], guards[i])
	}
	return slices.DeleteFunc(groups, func(group []review.Guard) bool { return group == nil })
}

// bringBackCells has the words of deleted cells return as cells.
func bringBackCells(t structure.Text, guards []review.Guard) {
	for i, g := range guards {
		p := g.Patches[0]
		if p.Delete > 0 {
			continue
		}
		for _, mark := range structure.FormerMarks(t, g.From+p.At, p.Insert) {
			mark.At += p.At
			guards[i].Pins = append(guards[i].Pins, mark)
		}
	}
}
