package mcp

import (
	"context"
	"fmt"
	"iter"

	"quillmesh.dev/quillmesh/client"
)

// mostReviewed is how many items of each list an answer has.
const mostReviewed = 20

type reviewOutput struct {
	Version     string              `json:"version"`
	Suggestions []client.Suggestion `json:"suggestions"`
	Conflicts   []client.Conflict   `json:"conflicts"`
	Comments    []client.Comment    `json:"comments"`
	More        bool                `json:"more,omitempty" jsonschema:"some are left out: ask for a narrower range"`
}

func review(ctx context.Context, c *client.Client, in place) (out reviewOutput, err error) {
	options := in.options()
	out.Suggestions, err = firstOf(c.Suggestions(ctx, in.Doc, "", options), &out)
	if err != nil {
		return out, err
	}
	options.At = out.Version
	out.Conflicts, err = firstOf(c.Conflicts(ctx, in.Doc, options), &out)
	if err != nil {
		return out, err
	}
	out.Comments, err = firstOf(c.Comments(ctx, in.Doc, options), &out)
	return out, err
}

// firstOf takes the start of a list, and notes its version and whether it goes on.
func firstOf[T any](list iter.Seq2[client.Page[T], error], out *reviewOutput) (items []T, err error) {
	for page, err := range list {
		if err != nil {
			return nil, err
		}
		out.Version, items = page.Version, append(items, page.Items...)
		if len(items) > mostReviewed {
			out.More = true
			return items[:mostReviewed], nil
		}
	}
	return items, nil
}

type commentInput struct {
	place
	Text    string `json:"text"`
	Base    string `json:"base,omitempty" jsonschema:"the version that from and to came from; not for a reply"`
	ReplyTo string `json:"reply_to,omitempty" jsonschema:"the ID of a comment"`
}

type commentOutput struct {
	ID string `json:"id"`
}

func comment(ctx context.Context, c *client.Client, in commentInput) (out commentOutput, err error) {
	id, author, err := identify(ctx, c, fmt.Sprintf("comment %q %d %d %q %q", in.Base, in.From, in.To, in.ReplyTo, in.Text))
	if err != nil {
		return out, err
	}
	out.ID, err = c.Comment(ctx, in.Doc, client.NewComment{ID: id, Author: author, Text: in.Text, Base: in.Base, From: in.From, To: in.To, ReplyTo: in.ReplyTo})
	return out, err
}
