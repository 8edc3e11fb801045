package docs

import (
	"context"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A refusal says that nothing was applied or charged. But an earlier copy of the request may have met another build, a node
// with more memory, or a document that has changed since. So no write is refused until a fresh replica has looked for its ID.

// Write is the way to the log for every edit whose body is made at its host. The edit must have its Digest, and plan gives it the rest.
func (o *Ops) Write(ctx context.Context, edit Edit, plan func(*Edit) error) (Ack, error) {
	planned := edit
	planned.Absent = node.AbsentBuilds(ctx)
	if err := plan(&planned); err != nil {
		return AckIfApplied(ctx, edit, err, o.EditHere)
	}
	return o.EditHere(ctx, planned)
}

// AckIfApplied answers an edit whose body could not be made. If the failure is a refusal, it stands only if the edit's ID is unused.
func AckIfApplied(ctx context.Context, edit Edit, failure error, send func(context.Context, Edit) (Ack, error)) (Ack, error) {
	if !problem.IsRefusal(failure) {
		return Ack{}, failure
	}
	edit.Patches = []Patch{service.Unmade}
	ack, err := send(ctx, edit)
	if problem.Has(err, problem.OutOfRange) {
		return Ack{}, failure
	}
	return ack, err
}

// Recognise acknowledges an edit that this site has applied, by its Digest. It does not wait for news of others, so it is no ground for a refusal.
func (o *Ops) Recognise(ctx context.Context, edit Edit) (_ Ack, isUnused bool, _ error) {
	edit.Patches = []Patch{{At: service.Unmade.At}}
	ack, err := o.EditHere(ctx, edit)
	if problem.Has(err, problem.OutOfRange) || problem.Has(err, problem.VersionTooOld) {
		return Ack{}, true, nil
	}
	return ack, false, err
}
