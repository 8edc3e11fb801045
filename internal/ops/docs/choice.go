package docs

import (
	"context"
	"log/slog"
	"runtime/debug"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Choice picks a version of a document, as a Read does.
type Choice struct {
	Doc       string
	After, At string
	Fresh     bool
	AnyAge    bool   `json:",omitzero"` // lets package past make At from the history
	Checked   bool   `json:"-"`         // the work reads the list To check, so the version's races must have been checked. The host sets it.
	Caller    string // whose other heavy work this may have to wait for
}

// WithReading runs some heavy work on the chosen version, and describes that version.
func (o *Ops) WithReading(ctx context.Context, q Choice, work func(context.Context, *replica.Reading) error) (Text, error) {
	ctx, cancel := context.WithTimeout(memory.WithOwner(ctx, q.Caller), node.ReadWithin)
	defer cancel()
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, After: q.After, At: q.At, Fresh: q.Fresh, Brief: true, Checked: q.Checked})
	if err != nil {
		return Text{}, node.InTime(err)
	}
	defer a.Reading.Text.Release()
	freeSlot, err := o.work.TakeSlot(ctx, q.Caller)
	defer freeSlot()
	if err == nil {
		err = contained(q.Doc, func() error { return work(ctx, a.Reading) })
	}
	return o.describeReading(&a), node.InTime(err)
}

// contained keeps one document's unsound structure from ending the node. Nothing else would, if a neighbour forwarded the request.
func contained(doc string, work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("cannot read a document's structure", "doc", doc, "cause", cause, "stack", string(debug.Stack()))
			err = problem.New(problem.Internal, "this node cannot read the document's structure, and has logged why: its plain text can still be read")
		}
	}()
	return work()
}

func (o *Ops) describeReading(a *loop.Answer) Text {
	return Text{Length: a.Reading.Text.Len(a.Reading.At), Version: a.Version, AsOf: o.node.TimeOf(a.FreshAt)}
}
