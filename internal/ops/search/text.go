package search

import (
	"context"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/formats/words"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
)

// newest is a document's text, which may still have to be read from the disk.
type newest struct {
	answer  loop.Answer
	answers *memory.Pool
}

// glance leaves the replica's memory as it is, unless the text is too heavy to be loaded anywhere else. The caller must call use.
func (o *Ops) glance(ctx context.Context, doc string) (newest, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(doc), &replica.Glance{Doc: doc})
	if err == nil && (a.Glimpse == nil || a.Glimpse.Weight > o.node.Answers().Largest()/4) {
		a, err = o.node.Ask(ctx, mesh.ShardOf(doc), &replica.Read{Doc: doc, After: a.Version, Brief: true})
	}
	return newest{a, o.node.Answers()}, err
}

var errUnloaded = problem.New(problem.Behind, "this node cannot read a document's text just now: try again, or at another site")

// use counts a text that it loads against an owner, for as long as the work takes.
func (n newest) use(owner string, work func(*replica.Reading) error) error {
	reading := n.answer.Reading
	if g := n.answer.Glimpse; g != nil {
		if !n.answers.Take(owner, g.Weight) {
			return node.ErrNoRoomToRead
		}
		defer n.answers.Give(owner, g.Weight)
		var err error
		if reading, err = g.Load(); err != nil {
			return errUnloaded
		}
	}
	defer reading.Text.Release()
	return work(reading)
}

// piecesOf ends early if ctx does.
func piecesOf(ctx context.Context, r *replica.Reading) words.Text {
	return func(yield func([]byte) bool) {
		reader := r.Text.Reader(r.At)
		for piece := range reader.Pieces(0, reader.Len()) {
			if ctx.Err() != nil || !yield(piece.Text) {
				return
			}
		}
	}
}
