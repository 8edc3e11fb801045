package mcp

import (
	"context"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/formats/clause"
)

// unshown goes with a range of the text. It costs a pass over the paragraphs, which is too much for each match of a search.
// Without it a model reads ten to the sixth as 106, and a reference by its old number.
type unshown struct {
	Unshown     []client.Unshown `json:"unshown,omitempty" jsonschema:"words that read otherwise in the contract than in the text"`
	MoreUnshown bool             `json:"more_unshown,omitempty" jsonschema:"some are left out: ask for a narrower range"`
}

const mostUnshown, longestValue = 100, 200

func unshownIn(ctx context.Context, c *client.Client, doc, version string, r client.Range) (unshown, error) {
	all, err := c.Unshown(ctx, doc, version, r)
	out := unshown{all[:min(len(all), mostUnshown)], len(all) > mostUnshown}
	for i, u := range out.Unshown {
		out.Unshown[i].Value = clause.Head(u.Value, longestValue)
	}
	return out, err
}
