package mcp

import (
	"context"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/formats/clause"
)

const (
	// mostReviewed is how many items of each list an answer has.
	mostReviewed = 20
	// mostReviewedWords bounds each item, in code points. The MCP library copies an answer several times, outside the node's budget.
	mostReviewedWords = 8000
	// mostFetched is the bytes of words after which no further page of a list is fetched.
	mostFetched = 1 << 20
)

type reviewOutput struct {
	Version     string              `json:"version"`
	Stale       bool                `json:"stale"`
	Suggestions []client.Suggestion `json:"suggestions"`
	Conflicts   []client.Conflict   `json:"conflicts"`
	Comments    []client.Comment    `json:"comments"`
	More        bool                `json:"more,omitempty" jsonschema:"some are left out: ask for a narrower range"`
	Truncated   bool                `json:"truncated,omitempty" jsonschema:"very long words, or very many patches or replies, have been cut short"`
}

func review(ctx context.Context, c *client.Client, in place) (out reviewOutput, err error) {
	options := in.options()
	out.Suggestions, err = firstOf(c.Suggestions(ctx, in.Doc, "", options), &out, out.shortenSuggestion)
	if err != nil {
		return out, err
	}
	options.At = out.Version
	out.Conflicts, err = firstOf(c.Conflicts(ctx, in.Doc, options), &out, out.shortenConflict)
	if err != nil {
		return out, err
	}
	out.Comments, err = firstOf(c.Comments(ctx, in.Doc, options), &out, out.shortenComment)
	return out, err
}

// firstOf takes the start of a list, and notes its version, whether it is stale and whether it goes on. Shorten returns the bytes of words that an item had.
func firstOf[T any](list iter.Seq2[client.Page[T], error], out *reviewOutput, shorten func(*T) int) (items []T, err error) {
	fetched := 0
	for page, err := range list {
		if err != nil {
			return nil, err
		}
		out.Version, out.Stale = page.Version, out.Stale || page.Stale
		for _, item := range page.Items {
			if len(items) == mostReviewed || fetched > mostFetched {
				out.More = true
				return items, nil
			}
			fetched += shorten(&item)
			items = append(items, item)
		}
	}
	return items, nil
}

func (out *reviewOutput) shortenSuggestion(s *client.Suggestion) int {
	var words []*string
	s.Patches = fewOf(s.Patches, &out.Truncated)
	for i := range s.Patches {
		words, s.Patches[i].Slice = append(words, &s.Patches[i].Old, &s.Patches[i].New), nil
	}
	s.Formats, s.Objects = fewOf(s.Formats, &out.Truncated), fewOf(s.Objects, &out.Truncated)
	if s.In != nil {
		words = append(words, &s.In.Text)
	}
	if s.On != nil {
		words = append(words, &s.On.Old)
	}
	return cut(words, mostReviewedWords, &out.Truncated)
}

func (out *reviewOutput) shortenConflict(c *client.Conflict) int {
	words := []*string{&c.Original}
	for i := range c.Rivals {
		words = append(words, &c.Rivals[i].Text)
	}
	for i := range c.Wordings {
		words = append(words, &c.Wordings[i].Text)
	}
	bytes := cut(words, mostReviewedWords, &c.Cut)
	out.Truncated = out.Truncated || c.Cut
	return bytes
}

func (out *reviewOutput) shortenComment(c *client.Comment) int {
	words := []*string{&c.Text, &c.Quote}
	c.Replies = fewOf(c.Replies, &out.Truncated)
	for i := range c.Replies {
		words = append(words, &c.Replies[i].Text)
	}
	return cut(words, mostReviewedWords, &out.Truncated)
}

func fewOf[T any](parts []T, truncated *bool) []T {
	if len(parts) <= mostReviewed {
		return parts
	}
	*truncated = true
	return slices.Clone(parts[:mostReviewed])
}

// cut gives each string an equal part of so many code points, if together they are longer. It returns the bytes that they had.
func cut(words []*string, most int, truncated *bool) (bytes int) {
	length := 0
	for _, s := range words {
		bytes, length = bytes+len(*s), length+utf8.RuneCountInString(*s)
	}
	if length > most {
		*truncated = true
		for _, s := range words {
			*s = strings.Clone(clause.Head(*s, most/len(words)))
		}
	}
	return bytes
}
