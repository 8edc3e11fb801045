package docs

import (
	"context"
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
)

// An override can give up the records of IDs. A document's history has every edit under its ID, those with no patches too,
// so a retry is looked for there. Only what that lacks as well gets 410.

// recallWithin bounds the search for an edit on an ancient base, which would otherwise get 503 for ever.
const recallWithin = 3 * time.Second

// recallEdit is for an edit that got service.ErrIDsGivenUp.
func (o *Ops) recallEdit(ctx context.Context, edit Edit) (Ack, error) {
	search, cancel := context.WithTimeout(ctx, recallWithin)
	defer cancel()
	var held bool
	var version string
	request := replica.History{Doc: edit.Doc, After: edit.Base, Unindexed: true}
	_, err := o.work.WithHistory(search, text.LoginOf(edit.Author.Name), request, func(_ context.Context, past *service.Past, _ *history.Reader) (err error) {
		version = past.NameOf(past.Version)
		if held, err = past.Holds((*replica.Edit)(&edit)); errors.Is(err, context.DeadlineExceeded) {
			return ctx.Err()
		}
		return err
	})
	if err != nil {
		return Ack{}, err
	} else if !held {
		return Ack{}, service.ErrIDsGivenUp
	}
	version, err = o.ShownAfter(ctx, edit.Doc, version)
	return Ack{Version: version, Duplicate: true}, err
}

// ShownAfter gives a version that may be acknowledged, and that includes another.
func (o *Ops) ShownAfter(ctx context.Context, doc, version string) (string, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(doc), &replica.Read{Doc: doc, After: version, Fresh: true, Brief: true, Bare: true})
	return a.Version, node.InTime(err)
}
