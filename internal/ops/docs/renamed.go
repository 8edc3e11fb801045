package docs

import (
	"cmp"
	"context"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/problem"
)

// An author's real name is part of an edit's content, or sites could differ on who wrote it.
// So the retry of someone whose credential has another real name by now is recognised only under the former one.

func IsSamePerson(a, b Author) bool {
	return a.Agent == b.Agent && text.LoginOf(a.Name) == text.LoginOf(b.Name)
}

// mayBeRenamed is also true of a person whose credential has no real name, since an earlier one may have had.
func (o *Ops) mayBeRenamed(edit *Edit, refusal error) bool {
	if refusal == nil || !problem.Has(refusal, problem.IDReused) {
		return false
	}
	hasCredential := o.node.Secure()
	return hasCredential && !edit.Author.Agent || text.LoginOf(edit.Author.Name) != edit.Author.Name
}

// retryUnderFormerName is for an edit whose ID is in use, so it can only be recognised, and never applied.
func (o *Ops) retryUnderFormerName(ctx context.Context, edit Edit, refusal error) (Ack, error) {
	var named []*document.Edit
	var hasExpired bool
	request := replica.History{Doc: edit.Doc, After: edit.Base, Unindexed: true}
	_, err := o.work.WithHistory(ctx, text.LoginOf(edit.Author.Name), request, func(_ context.Context, past *service.Past, _ *history.Reader) (err error) {
		if named, err = past.RecentEdits(edit.ID); err != nil || len(named) > 0 || edit.Base == "" {
			return err
		}
		if named, err = past.EditsSince(past.After, edit.ID); err != nil || len(named) > 0 {
			return err
		}
		heldSince, err := past.HeldSince()
		hasExpired = !past.After.Includes(heldSince)
		return err
	})
	switch {
	case err != nil && !problem.IsRefusal(err):
		return Ack{}, err
	case hasExpired:
		return o.retryOfExpired(ctx, edit, refusal)
	}
	i := slices.IndexFunc(named, func(e *document.Edit) bool { return e.Author != edit.Author && IsSamePerson(e.Author, edit.Author) })
	if i < 0 {
		return Ack{}, refusal
	}
	return o.retryAs(ctx, edit, named[i].Author)
}

func (o *Ops) retryAs(ctx context.Context, edit Edit, former Author) (Ack, error) {
	edit.Author = former
	a, err := o.node.AskToChange(ctx, edit.Doc, (*replica.Edit)(&edit))
	return o.ackOf(&a), err
}

// retryOfExpired is for an edit whose first copy may have left the history. While its base is usable, the text has the name of whoever inserted anything since.
// After that its content cannot be compared, so it is a duplicate, like any whose content is forgotten.
func (o *Ops) retryOfExpired(ctx context.Context, edit Edit, refusal error) (Ack, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Read{Doc: edit.Doc, Since: edit.Base, Fresh: true, Brief: true})
	if err == nil {
		defer a.Reading.Text.Release()
		for former := range a.Reading.Text.Authors() {
			if former == edit.Author || !IsSamePerson(former, edit.Author) {
				continue
			}
			if ack, err := o.retryAs(ctx, edit, former); !problem.Has(err, problem.IDReused) {
				return ack, err
			}
		}
	}
	if !problem.Has(err, problem.VersionTooOld) {
		return Ack{}, cmp.Or(node.InTime(err), refusal)
	}
	version, err := o.ShownAfter(ctx, edit.Doc, edit.Base)
	return Ack{Version: version, Duplicate: true}, err
}
