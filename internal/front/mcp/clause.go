package mcp

import (
	"cmp"
	"context"

	"quillmesh.dev/quillmesh/client"
)

type clauseInput struct {
	place
	Number string `json:"number,omitempty" jsonschema:"such as 4.2(a); from and to then say where to look for it"`
	Around *int   `json:"around,omitempty" jsonschema:"in place of those: an offset in the clause, as search gives"`
	At     string `json:"at,omitempty" jsonschema:"the version that the offsets came from"`
}

type clauseOutput struct {
	client.Clause
	unshown
	Truncated bool `json:"truncated,omitempty" jsonschema:"very long notes, suggestions or comments have been cut short"`
}

// mostParagraphs bounds an answer of very short ones, each of which costs far more than its words.
const mostParagraphs = 200

func readClause(ctx context.Context, c *client.Client, in clauseInput) (clauseOutput, error) {
	options := client.ClauseOptions{Number: in.Number, Around: in.Around}
	if in.From != 0 || in.To != 0 || in.Number == "" && in.Around == nil {
		options.ReadOptions = in.options()
	}
	options.At = in.At
	found, err := c.Clause(ctx, in.Doc, options)
	if len(found.Paragraphs) > mostParagraphs {
		found.Next, found.Paragraphs = found.Paragraphs[mostParagraphs].From, found.Paragraphs[:mostParagraphs]
	}
	var list reviewOutput
	var beside []*string
	for _, p := range found.Paragraphs {
		for i := range p.Notes {
			beside = append(beside, &p.Notes[i].Text)
		}
		for i := range p.References {
			if p.References[i].Value != "" {
				beside = append(beside, &p.References[i].Value)
			}
		}
	}
	cut(beside, longestRead, &list.Truncated)
	found.Suggestions, found.Comments = fewOf(found.Suggestions, &found.More), fewOf(found.Comments, &found.More)
	for i := range found.Suggestions {
		list.shortenSuggestion(&found.Suggestions[i])
	}
	for i := range found.Comments {
		list.shortenComment(&found.Comments[i])
	}
	out := clauseOutput{Clause: found, Truncated: list.Truncated}
	if err == nil {
		out.unshown, err = unshownIn(ctx, c, in.Doc, found.Version, client.Range{From: found.From, To: cmp.Or(found.Next, found.To)})
	}
	return out, err
}
