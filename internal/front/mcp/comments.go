package mcp

import (
	"context"
	"fmt"
	"net/http"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A call's ID comes from its content, so a call that is made once more passes for a retry, and does nothing.
// These tools therefore succeed only if the comment then stands as the call asked.

var (
	errSaidBefore = &client.Error{Status: http.StatusPreconditionFailed, Code: string(problem.Changed),
		Detail: "you made this very comment before, and it has since been changed or deleted: to make it again, give a newer base"}
	errAmendedSince = &client.Error{Status: http.StatusPreconditionFailed, Code: string(problem.Changed),
		Detail: "this comment has been changed since that revision, and is not as you asked: get its revision from review, and give that"}
)

type commentInput struct {
	place
	Text     string   `json:"text"`
	Base     string   `json:"base,omitempty" jsonschema:"the version that from and to came from, or that a reply answers. Without it, a reply that repeats your earlier words in its thread is not added"`
	ReplyTo  string   `json:"reply_to,omitempty" jsonschema:"the ID of a comment"`
	Mentions []string `json:"mentions,omitempty" jsonschema:"the names of people or agents who are to be told of it"`
	External bool     `json:"external,omitempty" jsonschema:"lets the other side of the negotiation read it. Set it only if a person has told you to. An agent's own credential may not"`
}

type commentOutput struct {
	ID string `json:"id"`
}

func comment(ctx context.Context, c *client.Client, in commentInput) (out commentOutput, err error) {
	kind := "comment"
	if in.External {
		kind = "external comment"
	}
	if len(in.Mentions) > 0 {
		kind += fmt.Sprintf(" for %q", in.Mentions)
	}
	id, author, err := identify(ctx, c, fmt.Sprintf("%s %q %d %d %q %q", kind, in.Base, in.From, in.To, in.ReplyTo, in.Text))
	if err != nil {
		return out, err
	}
	ack, err := c.AddComment(ctx, in.Doc, client.NewComment{ID: id, Author: author, Text: in.Text, Base: in.Base, From: in.From, To: in.To, ReplyTo: in.ReplyTo, External: in.External, Mentions: in.Mentions})
	if err == nil && ack.Duplicate {
		err = checkRemark(ctx, c, in.Doc, id, errSaidBefore, func(r client.Remark) bool { return r.Text == in.Text && r.External == in.External })
	}
	return commentOutput{id}, err
}

type amendInput struct {
	Doc      string `json:"doc"`
	ID       string `json:"id" jsonschema:"of the comment or reply"`
	Revision int    `json:"revision,omitempty" jsonschema:"as review lists it"`
	Text     string `json:"text,omitempty"`
	External *bool  `json:"external,omitempty" jsonschema:"whether the other side may read it. An agent's own credential may not set it to true"`
	Delete   bool   `json:"delete,omitempty"`
}

func amendComment(ctx context.Context, c *client.Client, in amendInput) (commentOutput, error) {
	if in.Delete {
		return commentOutput{in.ID}, c.DeleteComment(ctx, in.Doc, in.ID)
	}
	audience := "kept"
	if in.External != nil {
		audience = fmt.Sprint(*in.External)
	}
	change := client.Amendment{Text: in.Text, External: in.External, Revision: in.Revision}
	var err error
	if audience != "false" || in.Text != "" { // One that only withholds is applied whatever its revision, so it must never pass for an earlier one.
		change.ID, change.Author, err = identify(ctx, c, fmt.Sprintf("amend %q %d %q %s", in.ID, in.Revision, in.Text, audience))
	}
	if err == nil {
		err = c.Amend(ctx, in.Doc, in.ID, change)
	}
	if err != nil {
		return commentOutput{}, err
	}
	return commentOutput{in.ID}, checkRemark(ctx, c, in.Doc, in.ID, errAmendedSince, func(r client.Remark) bool {
		return (in.Text == "" || r.Text == in.Text) && (in.External == nil || r.External == *in.External)
	})
}

// checkRemark gives the refusal unless a comment or a reply is there, and as it was asked for.
func checkRemark(ctx context.Context, c *client.Client, doc, id string, refusal error, asAsked func(client.Remark) bool) error {
	for page, err := range c.Comments(ctx, doc, client.ReadOptions{Fresh: true}) {
		if err != nil {
			return err
		}
		for _, thread := range page.Items {
			for _, remark := range append(thread.Replies, thread.Remark) {
				if remark.ID == id && asAsked(remark) {
					return nil
				}
			}
		}
	}
	return refusal
}
