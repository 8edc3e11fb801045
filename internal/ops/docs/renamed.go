package docs

import (
	"context"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/text"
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
	request := replica.History{Doc: edit.Doc, After: edit.Base, Unindexed: true}
	_, err := o.work.WithHistory(ctx, text.LoginOf(edit.Author.Name), request, func(_ context.Context, past *service.Past, _ *history.Reader) (err error) {
		if named, err = past.RecentEdits(edit.ID); err == nil && len(named) == 0 && edit.Base != "" {
			named, err = past.EditsSince(past.After, edit.ID)
		}
		return err
	})
	if err != nil && !problem.Has(err, problem.NoSuchDocument) && !problem.Has(err, problem.VersionTooOld) && !problem.Has(err, problem.BadRequest) {
		return Ack{}, err
	}
	i := slices.IndexFunc(named, func(e *document.Edit) bool { return e.Author != edit.Author && IsSamePerson(e.Author, edit.Author) })
	if i < 0 {
		return Ack{}, refusal
	}
	edit.Author = named[i].Author
	a, err := o.node.AskToChange(ctx, edit.Doc, (*replica.Edit)(&edit))
	return o.ackOf(&a), err
}
