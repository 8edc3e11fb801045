package heavy

import (
	"context"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// WithConflicts counts the memory that it takes to go through a text's conflicts. The caller must count whatever it keeps.
func (w *Work) WithConflicts(ctx context.Context, f *text.Frozen, work func()) error {
	queue, weight := Renderers, f.ListingWeight()
	if most := w.node.Answers().Limit() / 3; weight > most {
		queue, weight = HeaviestListings, most
	}
	return w.RenderingOn(ctx, queue, weight, weight, func() []memory.Piece {
		work()
		return nil
	})
}
