package mcp

import (
	"context"

	"quillmesh.dev/quillmesh/client"
)

type findInput struct {
	Q      string `json:"q" jsonschema:"whole words that must all be there; put a phrase in quotation marks"`
	Matter string `json:"matter,omitempty"`
	After  string `json:"after,omitempty" jsonschema:"the next of the page before"`
}

const usualHits = 10

func searchDocuments(ctx context.Context, c *client.Client, in findInput) (client.Hits, error) {
	return c.SearchDocuments(ctx, client.SearchQuery{Words: in.Q, Matter: in.Matter, After: in.After, Limit: usualHits})
}
