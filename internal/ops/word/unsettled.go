package word

import (
	"cmp"
	"context"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/problem"
)

var errConflictOpen = problem.New(problem.Unsettled, "this document has a conflict that nobody has settled, so rival wordings would run together in the file: "+
	"settle its conflicts, or add force=true")

// checkSettled refuses a version that has anything on which a person must still decide before it is final. Each kind of those is checked here.
func (o *Ops) checkSettled(ctx context.Context, r *replica.Reading) (refusal error) {
	err := o.work.WithConflicts(ctx, r.Text, func() {
		for range r.Text.Conflicts(r.At, 0) {
			refusal = errConflictOpen
			break
		}
	})
	return cmp.Or(err, refusal)
}
