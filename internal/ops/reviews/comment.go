package reviews

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Comment is a remark about a range of the text at Base, or else a reply.
type Comment struct {
	Doc, ID  string
	Author   docs.Author
	Text     string
	Base     string
	Range    review.Range
	ReplyTo  string
	External bool
	Mentions []string `json:",omitempty"`
}

// Resolution marks a comment as dealt with, or reopens it.
type Resolution struct {
	review.Resolution
	Doc, Comment string
	Author       docs.Author
	// RepliesRead, if it is given, is how many replies the author has read. A thread that has more is not resolved.
	RepliesRead *int `json:",omitempty"`
}

const maxReplies = 500

var (
	errNoComment   = problem.New(problem.NotFound, "this document has no such comment: list them again")
	errManyReplies = problem.New(problem.TooLarge, "this comment has %d replies: begin a new one", maxReplies)
	errReplyID     = problem.New(problem.IDReused, "this ID was used for a different reply: retry with exactly the same request, or use a new ID")
	errUnreadReply = problem.New(problem.Changed, "this comment has a new reply: read it, and resolve the comment again")
	// errReplyMade stays within this file.
	errReplyMade = errors.New("the reply has been made")
)

// comment checks the format at the node that took the request, since a host of the last release would drop the mentions.
func (o *Ops) comment(ctx context.Context, c Comment) (docs.Ack, error) {
	if why := o.node.Require(wire.Events); why != nil && len(c.Mentions) > 0 {
		return docs.Ack{}, why
	}
	return methodComment.On(ctx, o.node, c.Doc, c)
}

func (o *Ops) commentHere(ctx context.Context, c Comment) (ack docs.Ack, err error) {
	edit := docs.Edit{Doc: c.Doc, ID: c.ID, Author: c.Author, Base: c.Base, Digest: c.digest()}
	for _, name := range c.Mentions { // The comment lists them as they were given, and followers are known by their logins.
		edit.Mentions = append(edit.Mentions, text.LoginOf(name))
	}
	remark := review.Remark{ID: c.ID, Author: c.Author, UnixMS: o.node.StampMS(), Text: c.Text, External: c.External, Mentions: c.Mentions}
	if c.ReplyTo == "" {
		return o.record(ctx, edit, func(view *replica.Reading, edit *docs.Edit) error {
			anchor(review.Comment{Remark: remark, Range: c.Range}, view, edit)
			return nil
		})
	}
	var thread review.Thread
	edit.Base, err = o.lookFor(ctx, replica.Read{Doc: c.Doc, Fresh: true}, errNoComment, hasThread(c.ReplyTo, &thread))
	if err != nil {
		return docs.Ack{}, err
	}
	remark.Follows = thread.Replies
	ack, err = o.record(ctx, edit, func(view *replica.Reading, edit *docs.Edit) error {
		// A reply has no base of its own, so only the text can tell a retry whose record an override has given up.
		switch made, comment, found := review.FrozenTextOf(view.Text, view.At).Reply(c.ID); {
		case found && comment == thread.Comment && docs.IsSamePerson(made.Author, c.Author) && made.Text == c.Text && made.External == c.External &&
			slices.Equal(made.Mentions, c.Mentions):
			return errReplyMade
		case found:
			return errReplyID
		case thread.Deleted:
			return errNoComment
		case thread.Replies >= maxReplies:
			return errManyReplies
		}
		edit.Pins = []text.Pin{review.ReplyPin(thread.Comment, remark), thread.ReopeningPin(c.Author.Name)}
		if c.External { // A person who answers them takes the comment for theirs.
			first, _ := review.FrozenTextOf(view.Text, view.At).Amendable(thread.Comment)
			edit.Pins = append(edit.Pins, review.Release(thread.Comment, first.Remark)...)
		}
		return nil
	})
	if err == errReplyMade {
		return docs.Ack{Version: edit.Base, Duplicate: true}, nil
	}
	return ack, err
}

// anchor gives an edit what ties a new comment to its words. Admission refuses a range that is not in the text.
func anchor(c review.Comment, view *replica.Reading, edit *docs.Edit) {
	c.Quote = review.FrozenTextOf(view.Text, view.At).Quote(c.Range)
	if c.From < c.To && c.To <= view.Text.Len(view.At) {
		edit.Values = stored.Cover(view.Text, view.At, &c, view.KeyOf((*replica.Edit)(edit)))
	}
	edit.Pins = c.Pins()
}

// digest is the same for an internal comment as for one of format 11, whose retry may still come.
func (c Comment) digest() string {
	if len(c.Mentions) > 0 {
		return docs.Digest(c.Text, c.Base, c.Range, c.ReplyTo, c.External, c.Mentions)
	}
	if c.External {
		return docs.Digest(c.Text, c.Base, c.Range, c.ReplyTo, c.External)
	}
	return docs.Digest(c.Text, c.Base, c.Range, c.ReplyTo)
}

func hasThread(id string, thread *review.Thread) func(review.Text) bool {
	return func(t review.Text) (found bool) {
		*thread, found = t.Thread(id)
		return found
	}
}

// resolve counts the replies at the node that took the request too, while the host may be of the last release, which would not.
func (o *Ops) resolve(ctx context.Context, r Resolution) (docs.Ack, error) {
	if !r.Reopens && r.RepliesRead != nil && o.node.Format().Require(wire.Events) != nil {
		if err := o.checkRepliesRead(ctx, r); err != nil {
			return docs.Ack{}, err
		}
	}
	return methodResolve.On(ctx, o.node, r.Doc, r)
}

func (o *Ops) checkRepliesRead(ctx context.Context, r Resolution) error {
	for q := (ReviewListing{Doc: r.Doc, Fresh: true, Caller: r.Author.Name, Range: review.Everywhere, Limit: 1000}); ; {
		page, err := methodComments.Read(ctx, o.node, r.Doc, q)
		for _, thread := range page.List {
			if thread.ID == r.Comment && !thread.Resolved && len(thread.Replies) > *r.RepliesRead {
				return errUnreadReply
			}
		}
		if err != nil || !page.More {
			return err
		}
		q.Fresh, q.At, q.Skip = false, page.Version, q.Skip+len(page.List)
	}
}

func (o *Ops) resolveHere(ctx context.Context, r Resolution) (docs.Ack, error) {
	var thread review.Thread
	r.By = r.Author.Name
	o.node.OutwaitSilent(ctx, r.Doc)
	version, err := o.lookFor(ctx, replica.Read{Doc: r.Doc, Fresh: true}, errNoComment, hasThread(r.Comment, &thread))
	if err != nil || !thread.Needs(r.Resolution) || thread.Deleted && !thread.Changes(r.Resolution) {
		return docs.Ack{Version: version, Duplicate: true}, err
	}
	if thread.Deleted {
		return docs.Ack{}, errNoComment
	}
	if !r.Reopens && r.RepliesRead != nil && *r.RepliesRead < thread.Listed && thread.Changes(r.Resolution) {
		return docs.Ack{}, errUnreadReply
	}
	return o.docs.EditHere(ctx, docs.Edit{
		Doc: r.Doc, ID: review.UniqueID(review.Resolved, thread.Comment, rand.Uint64()), Author: r.Author, Base: version,
		Pins: []text.Pin{thread.Pin(r.Resolution)},
	})
}
