package reviews

import (
	"cmp"
	"context"
	"math/rand/v2"
	"strconv"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Amendment changes or deletes a comment or a reply. Without a Key, each attempt is a request of its own.
type Amendment struct {
	review.Amendment
	Doc, Remark string
	Author      docs.Author // has no name only without security, where nobody need say who they are
	Revision    *int        // if set, the one that the remark must still have
}

const maxRevisions = 500

var (
	errNotAuthor = problem.New(problem.Forbidden,
		"only its author can do that to a comment: an editor can make it internal, reply to it or resolve it")
	errFromFile = problem.New(problem.Forbidden,
		"this comment came in a Word file, so nobody here is its author: make it internal, reply to it or resolve it")
	errRevised       = problem.New(problem.Changed, "this comment has been changed since that revision: list the comments again")
	errAmendmentID   = problem.New(problem.IDReused, "this ID was used for a different change: retry with exactly the same request, or use a new ID")
	errManyRevisions = problem.New(problem.TooLarge, "this comment has been changed %d times: delete it, and write a new one", maxRevisions)
)

func (a Amendment) onlyMakesInternal() bool { return a.Text == "" && a.External != nil && !*a.External }

func (a Amendment) isByAuthorOf(remark review.Amendable) bool {
	return !remark.IsFromFile() && (a.Author.Name == "" || docs.IsSamePerson(a.Author, remark.Author))
}

// permitOn says who may do what to a remark. Its author may do anything. Any person may make it internal, and delete an
// agent's. One from a file has no author to share it again, so any person may, if it is in doubt or a person has
// withdrawn it.
func (a Amendment) permitOn(remark review.Amendable) error {
	isPerson := !a.Author.Agent
	switch {
	case a.isByAuthorOf(remark),
		isPerson && a.onlyMakesInternal(),
		isPerson && a.Delete && remark.Author.Agent,
		isPerson && !a.Delete && a.Text == "" && (remark.InDoubt || remark.Withdrawn):
		return nil
	case remark.IsFromFile():
		return errFromFile
	}
	return errNotAuthor
}

func (o *Ops) amendHere(ctx context.Context, a Amendment) (docs.Ack, error) {
	a.Key = cmp.Or(a.Key, strconv.FormatUint(rand.Uint64(), 36))
	o.node.OutwaitSilent(ctx, a.Doc)
	var remark review.Amendable
	version, err := o.lookFor(ctx, replica.Read{Doc: a.Doc, Fresh: true}, errNoComment, func(t review.Text) (found bool) {
		remark, found = t.Amendable(a.Remark)
		return found
	})
	if err == nil {
		err = a.permitOn(remark)
	}
	if err != nil {
		return docs.Ack{}, err
	}
	// Each person has keys of their own, so that none passes for another's retry.
	if !a.isByAuthorOf(remark) && !remark.InDoubt {
		a.Key = "by " + a.Author.Name + "\x00" + a.Key
	}
	// Keeping words from the other side is never refused for what else has happened to them.
	onlyWithholds := a.Delete || a.onlyMakesInternal()
	switch {
	case a.Delete && remark.Deleted:
		return docs.Ack{Version: version, Duplicate: true}, nil
	case remark.HasOther(a.Amendment):
		return docs.Ack{}, errAmendmentID
	case remark.Has(a.Key):
		return docs.Ack{Version: version, Duplicate: true}, nil
	case remark.Deleted:
		return docs.Ack{}, errNoComment
	case a.Revision != nil && *a.Revision != remark.Revision && !onlyWithholds:
		return docs.Ack{}, errRevised
	case remark.Revision >= maxRevisions && !a.Delete && !(onlyWithholds && remark.External):
		return docs.Ack{}, errManyRevisions
	}
	return o.docs.EditHere(ctx, docs.Edit{
		Doc: a.Doc, ID: review.UniqueID(review.Amended, a.Remark, rand.Uint64()), Author: a.Author, Base: version,
		Pins: []text.Pin{remark.Pin(a.Amendment)},
	})
}
