package api

import (
	"cmp"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/ops/reviews"
	"quillmesh.dev/quillmesh/internal/problem"
)

type commentRequest struct {
	ID       string   `json:"id" jsonschema:"chosen as an edit's is, and not that of any edit"`
	Text     string   `json:"text"`
	Base     string   `json:"base,omitzero" jsonschema:"the version that from and to refer to; not for a reply"`
	From     *int     `json:"from,omitzero"`
	To       *int     `json:"to,omitzero"`
	ReplyTo  string   `json:"reply_to,omitzero" jsonschema:"the ID of a comment"`
	Mentions []string `json:"mentions,omitempty" jsonschema:"up to 20 names of people or agents, whose events then have it under to=me"`
	External bool     `json:"external,omitzero" jsonschema:"lets it go to the other side in a Word file; not for an agent"`
	Author   string   `json:"author,omitzero" jsonschema:"with security on, only the credential's name"`
}

type commentAnswer struct {
	ID        string `json:"id"`
	Version   string `json:"version"`
	Duplicate bool   `json:"duplicate"`
}

var errAgentShares = problem.New(problem.Forbidden,
	"only a person can let a comment go to the other side: leave external out")

func (s *server) comment(c *call) error {
	var request commentRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	comment, err := c.checkedComment(request)
	if err != nil {
		return err
	}
	ack, err := reviews.CommentOp.Do(&c.req, comment)
	if err != nil {
		return err
	}
	return c.reply(commentAnswer{comment.ID, ack.Version, ack.Duplicate})
}

func (c *call) checkedComment(r commentRequest) (reviews.Comment, error) {
	author, err := c.who.writer(r.ID, r.Author)
	comment := reviews.Comment{Doc: c.doc, ID: r.ID, Author: author, Text: r.Text, ReplyTo: idOfAlias(r.ReplyTo), External: r.External, Mentions: r.Mentions}
	if err = cmp.Or(err, checkMentions(r.Mentions)); err != nil {
		return comment, err
	}
	switch {
	case r.External && author.Agent:
		return comment, errAgentShares
	case r.Text == "":
		return comment, problem.New(problem.BadRequest, "a comment needs some text")
	case r.ReplyTo != "":
		return comment, nil
	case r.Base == "" || r.From == nil || r.To == nil || *r.From < 0 || *r.To < *r.From:
		return comment, problem.New(problem.BadRequest, "a comment needs base, from and to, with from not beyond to; a reply needs reply_to")
	}
	comment.Base, comment.Range = r.Base, review.Range{From: min(*r.From, maxOffset), To: min(*r.To, maxOffset)}
	return comment, nil
}

const maxMentions = 20

func checkMentions(names []string) error {
	if len(names) > maxMentions || slices.Contains(names, "") {
		return problem.New(problem.BadRequest, "mentions may have up to %d names, none of them empty", maxMentions)
	}
	for _, name := range names {
		if err := checkPerson("a name in mentions", name); err != nil {
			return err
		}
	}
	return nil
}

type amendRequest struct {
	Text     *string `json:"text,omitzero"`
	External *bool   `json:"external,omitzero" jsonschema:"true is for its author, if that is a person; any editor may send false"`
	ID       string  `json:"id,omitzero" jsonschema:"of this change, so that a late retry cannot undo a later one; or the header Idempotency-Key"`
	Revision *int    `json:"revision,omitzero" jsonschema:"as it was listed: the change is refused if there has been another since"`
	Author   string  `json:"author,omitzero" jsonschema:"with security on, only the credential's name"`
}

type amendAnswer struct {
	Version   string `json:"version"`
	Duplicate bool   `json:"duplicate"`
}

func (s *server) amendComment(c *call) error {
	var r amendRequest
	if err := s.decode(c, &r); err != nil {
		return err
	}
	change := review.Amendment{Key: cmp.Or(r.ID, c.r.Header.Get("Idempotency-Key")), External: r.External}
	switch {
	case r.Text == nil && r.External == nil:
		return problem.New(problem.BadRequest, "a change to a comment needs text, external or both")
	case r.Text != nil && *r.Text == "":
		return problem.New(problem.BadRequest, "a comment needs some text: to remove it, send DELETE")
	case len(change.Key) > longestAmendmentKey:
		return problem.New(problem.BadRequest, "the ID of a change may have up to %d bytes", longestAmendmentKey)
	case r.Text != nil:
		change.Text = *r.Text
	}
	return s.amend(c, reviews.Amendment{Amendment: change, Revision: r.Revision}, r.Author)
}

const longestAmendmentKey = 255

func (s *server) deleteComment(c *call) error {
	return s.amend(c, reviews.Amendment{Amendment: review.Amendment{Delete: true}}, "")
}

// amend is given the author that the request's body names, if any.
func (s *server) amend(c *call, a reviews.Amendment, author string) (err error) {
	a.Doc = c.doc
	if a.Remark, a.Author, err = c.subjectAndActor(); err == nil && author != "" {
		a.Author, err = c.who.actor(author)
	}
	if err != nil {
		return err
	}
	if a.Author.Agent && a.External != nil && *a.External {
		return errAgentShares
	}
	ack, err := reviews.AmendOp.Do(&c.req, a)
	if err != nil {
		return err
	}
	return c.reply(amendAnswer{ack.Version, ack.Duplicate})
}

type resolvedAnswer struct {
	Resolved bool   `json:"resolved"`
	Version  string `json:"version"`
}

var resolveParameters = append([]parameter{{"key", "string", "of this request, so that a late retry cannot undo a later one"}}, actorParameters...)

var repliesParameter = parameter{"replies", "integer", "how many the caller has read; an open thread that has more gets 412 changed"}

func (s *server) resolve(c *call) error       { return c.setResolved(true) }
func (s *server) reopenComment(c *call) error { return c.setResolved(false) }

func (c *call) setResolved(resolved bool) error {
	q := c.query()
	change := review.Resolution{Key: q.Get("key"), Reopens: !resolved}
	var repliesRead *int
	if q.Has("replies") {
		repliesRead = new(q.number("replies", 0, 0, math.MaxInt))
	}
	if q.err != nil {
		return q.err
	}
	if len(change.Key) > longestAmendmentKey {
		return problem.New(problem.BadRequest, "a key may have up to %d bytes", longestAmendmentKey)
	}
	id, actor, err := c.subjectAndActor()
	if err != nil {
		return err
	}
	request := reviews.Resolution{Resolution: change, Doc: c.doc, Comment: id, Author: actor, RepliesRead: repliesRead}
	ack, err := reviews.ResolveOp.Do(&c.req, request)
	if err != nil {
		return err
	}
	return c.reply(resolvedAnswer{resolved, ack.Version})
}

type commentsAnswer struct {
	reviewPage
	Comments []reviews.Thread `json:"comments"`
}

func (s *server) comments(c *call) error {
	listing, err := c.reviewListing()
	if err != nil {
		return err
	}
	found, err := reviews.CommentsOp.Do(&c.req, listing)
	if err == nil {
		err = c.chargePage(found.Bytes)
	}
	if err != nil {
		return err
	}
	return s.replyWithIDs(c, commentsAnswer{c.pageOf(listing, found.ReviewPage, len(found.List)), found.List})
}
