package docs

import (
	"context"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Seen names somebody's place in a document. See service.Seen.
type Seen = replica.Seen

// seen checks the format at the node that took the request, since a host of the last release would not know the call.
func (o *Ops) seen(ctx context.Context, q Seen) (version string, err error) {
	if why := o.node.Require(wire.Visits); why != nil {
		return "", why
	}
	return methodSeen.Read(ctx, o.node, q.Doc, q) // A second copy changes nothing more.
}

func (o *Ops) seenHere(ctx context.Context, q Seen) (string, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &q)
	return a.Version, err
}
