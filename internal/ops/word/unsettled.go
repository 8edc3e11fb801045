package word

import (
	"cmp"
	"context"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
)

// unsettled refuses a version that has anything on which a person must still decide before it is final. The caller has the memory for that.
func (o *Ops) unsettled(ctx context.Context, q Terms, r *replica.Reading, v *stored.Version) error {
	if err := openConflict(r); err != nil || v.IsPlain() {
		return err
	}
	items, err := docx.ToCheck(ctx, v.Sheet())
	if err != nil {
		return err
	}
	return refusalOf(o.withoutComputed(ctx, q.Doc, q.Caller, r, items))
}

// checkSettled is unsettled for a caller that does not.
func (o *Ops) checkSettled(ctx context.Context, doc, caller string, r *replica.Reading) (refusal error) {
	err := o.work.WithConflicts(ctx, r.Text, func() { refusal = openConflict(r) })
	if err != nil || refusal != nil || r.Open().IsPlain() {
		return cmp.Or(err, refusal)
	}
	return refusalOf(o.ToCheck(ctx, doc, caller, r))
}

// ToCheck gives that list of a version.
func (o *Ops) ToCheck(ctx context.Context, doc, caller string, r *replica.Reading) ([]read.Item, error) {
	return o.FirstToCheck(ctx, doc, caller, r, math.MaxInt, nil)
}

// FirstToCheck gives only the items up to an offset, if isEnough is true of those. Otherwise it is ToCheck.
func (o *Ops) FirstToCheck(ctx context.Context, doc, caller string, r *replica.Reading, upTo int,
	isEnough func([]read.Item) bool) (items []read.Item, failure error) {
	v := r.Open()
	areEnoughSure := func(first []read.Item) bool { return isEnough(slices.DeleteFunc(slices.Clone(first), isUnjudged)) }
	err := o.work.WithStructure(ctx, heavy.SheetBytes(r, v)+v.PackageBytes(), func() []memory.Piece {
		items, failure = docx.FirstToCheck(ctx, v.Sheet(), upTo, areEnoughSure)
		return nil
	})
	if err = cmp.Or(err, failure); err != nil {
		return nil, err
	}
	return o.withoutComputed(ctx, doc, caller, r, items)
}

func openConflict(r *replica.Reading) error {
	if r.Text.CountConflicts(r.At, 1) > 0 {
		return problem.New(problem.Unsettled, "this document has a conflict that nobody has settled, so rival wordings would run together in the file: "+
			"settle its conflicts, or add force=true")
	}
	return nil
}

func refusalOf(items []read.Item, err error) error {
	if len(items) > 0 {
		return problem.New(problem.Unsettled, "this document's list To check is not empty, so a clause, a note or a reference may be wrong, missing or misplaced in the file: "+
			"confirm, place or remove its items (%d), or add force=true", len(items))
	}
	return err
}

// displacedChange refuses a turn that would reject a change of theirs only because we have moved or reshaped the table around it.
func displacedChange(preview docx.TurnPreview) error {
	if all := preview.Displaced(); len(all) > 0 {
		return problem.New(problem.Unsettled, "we have moved or reshaped a table that has undecided changes of theirs (%d), which would go out as rejected. The first is by %s (%s): "+
			"decide them, or add force=true", len(all), all[0].Author, all[0].Text)
	}
	return nil
}

// misreading refuses a finished file in which the self-check has found a fault.
func misreading(fault string, err error) error {
	if fault != "" {
		return problem.New(problem.Unsettled, "the Word file would not read as it should, since %s: "+
			"retype that paragraph or decide the changes in it, or add force=true and correct the file in Word", fault)
	}
	return err
}

// enclosure refuses a first draft of ours until a person knows what becomes of the files in it. Only they can say what was meant to go.
func enclosure(preview docx.TurnPreview, against string) error {
	if preview.Encloses() && against == AgainstNone {
		return problem.New(problem.Unsettled, "our draft has other files within it. One that Word shows as an icon would stay behind, and one that it shows as text would go out whole, "+
			"with any comments and hidden words: look at them in Word, and then add force=true")
	}
	return nil
}
