package node

import (
	"context"
	"math/rand/v2"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Comment is a remark about a range of the text at Base, or else a reply.
type Comment struct {
	Doc, ID string
	Author  Author
	Text    string
	Base    string
	Range   review.Range
	ReplyTo string
}

// Resolution marks a comment as dealt with.
type Resolution struct {
	Doc, Comment string
	Author       Author
}

const maxReplies = 500

var (
	errNoComment   = problem.New(problem.NotFound, "this document has no such comment: list them again")
	errManyReplies = problem.New(problem.TooLarge, "this comment has %d replies: begin a new one", maxReplies)
)

// Comment is as durable as an edit, and like one is made once under its ID.
func (n *Node) Comment(ctx context.Context, c Comment) (Ack, error) {
	return methodComment.on(ctx, n, mesh.ShardOf(c.Doc), c)
}

func (n *Node) commentHere(ctx context.Context, c Comment) (ack Ack, err error) {
	edit := Edit{Doc: c.Doc, ID: c.ID, Author: c.Author, Base: c.Base, Digest: Digest(c.Text, c.Base, c.Range, c.ReplyTo)}
	remark := review.Remark{ID: c.ID, Author: c.Author, UnixMS: n.clock.StampMS(), Text: c.Text}
	if c.ReplyTo == "" {
		return n.record(ctx, edit, func(view *replica.Reading) ([]text.Pin, error) {
			comment := review.Comment{Remark: remark, Range: c.Range, Quote: review.FrozenTextOf(view.Text, view.At).Quote(c.Range)}
			return append(comment.Pins(), comment.Witnesses()...), nil
		})
	}
	var thread review.Thread
	edit.Base, err = n.lookFor(ctx, replica.Read{Doc: c.Doc, Fresh: true}, errNoComment, hasThread(c.ReplyTo, &thread))
	if err != nil {
		return Ack{}, err
	}
	remark.Follows = thread.Replies
	return n.record(ctx, edit, func(*replica.Reading) ([]text.Pin, error) {
		if thread.Replies >= maxReplies {
			return nil, errManyReplies
		}
		return []text.Pin{review.ReplyPin(thread.Comment, remark)}, nil
	})
}

func hasThread(id string, thread *review.Thread) func(review.Text) bool {
	return func(t review.Text) (found bool) {
		*thread, found = t.Thread(id)
		return found
	}
}

// Resolve does nothing to a comment that is resolved already.
func (n *Node) Resolve(ctx context.Context, r Resolution) (Ack, error) {
	return methodResolve.on(ctx, n, mesh.ShardOf(r.Doc), r)
}

func (n *Node) resolveHere(ctx context.Context, r Resolution) (Ack, error) {
	var thread review.Thread
	version, err := n.find(ctx, r.Doc, errNoComment, hasThread(r.Comment, &thread))
	if err != nil || thread.Resolved {
		return Ack{Version: version, Duplicate: true}, err
	}
	return n.editHere(ctx, Edit{
		Doc: r.Doc, ID: review.UniqueID(review.Resolved, thread.Comment, rand.Uint64()), Author: r.Author, Base: version,
		Pins: []text.Pin{review.ResolvedPin(thread.Comment)},
	})
}
