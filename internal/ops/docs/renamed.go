package docs

import (
	"context"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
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

// errMayBeRetry must never advise a new ID: if this is the edit that was applied, that would apply and charge it twice.
var errMayBeRetry = problem.New(problem.IDReused, "an edit with this ID was applied, and may be this one, "+
	"sent when your credential had another real name. No record is left to compare it with: "+
	"do not send it under another ID unless you have read the document and it is not there")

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
	case problem.Has(err, problem.NoSuchDocument): // It has been erased, with every name.
		return o.retryAsAnyOf(ctx, edit, []Author{withoutRealName(edit.Author)}, errMayBeRetry)
	case err != nil && !problem.IsRefusal(err):
		return Ack{}, err
	case hasExpired:
		return o.retryOfExpired(ctx, edit, refusal)
	case err == nil && len(named) == 0 && edit.Digest != "":
		// Its base may be later than its first copy's, as a reply's is.
		ack, err := o.retryByText(ctx, edit, refusal)
		if problem.Has(err, problem.VersionTooOld) {
			return Ack{}, refusal
		}
		return ack, err
	}
	var authors []Author
	for _, e := range named {
		authors = append(authors, e.Author)
	}
	return o.retryAsAnyOf(ctx, edit, authors, refusal)
}

func withoutRealName(a Author) Author { return Author{Name: text.LoginOf(a.Name), Agent: a.Agent} }

// retryAsAnyOf tries an edit under each of the names that is another of its author's.
// If none fits, it gives the refusal.
func (o *Ops) retryAsAnyOf(ctx context.Context, edit Edit, authors []Author, refusal error) (Ack, error) {
	tried := map[Author]bool{edit.Author: true}
	for _, former := range authors {
		if tried[former] || !IsSamePerson(former, edit.Author) {
			continue
		}
		tried[former], edit.Author = true, former
		a, err := o.node.AskToChange(ctx, edit.Doc, (*replica.Edit)(&edit))
		if !problem.Has(err, problem.IDReused) {
			return o.ackOf(&a), err
		}
	}
	return Ack{}, refusal
}

// retryOfExpired is for an edit whose first copy may have left the history.
// Once its base is too old its content cannot be compared, so it is a duplicate, like any whose content is forgotten.
func (o *Ops) retryOfExpired(ctx context.Context, edit Edit, refusal error) (Ack, error) {
	ack, err := o.retryByText(ctx, edit, refusal)
	if !problem.Has(err, problem.VersionTooOld) {
		return ack, err
	}
	version, err := o.ShownAfter(ctx, edit.Doc, edit.Base)
	return Ack{Version: version, Duplicate: true}, err
}

// retryByText takes the former name from the text, which knows who has made each patch since a usable base.
func (o *Ops) retryByText(ctx context.Context, edit Edit, refusal error) (Ack, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Read{Doc: edit.Doc, Since: edit.Base, Fresh: true, Brief: true})
	if err != nil {
		return Ack{}, node.InTime(err)
	}
	defer a.Reading.Text.Release()
	authors := review.FrozenTextOf(a.Reading.Text, a.Reading.At).AuthorsOf(edit.ID)
	for _, name := range a.Reading.Text.AuthorsOfEdit(edit.ID, a.Reading.Since) {
		authors = append(authors, Author{Name: name, Agent: edit.Author.Agent})
	}
	if len(authors) == 0 { // It may have changed only formatting, or be a suggestion that has been decided.
		authors, refusal = append(slices.Collect(a.Reading.Text.Authors()), withoutRealName(edit.Author)), errMayBeRetry
	}
	return o.retryAsAnyOf(ctx, edit, authors, refusal)
}
