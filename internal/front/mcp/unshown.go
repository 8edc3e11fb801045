package mcp

import (
	"context"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/formats/clause"
)

// unshown goes with every answer that has some of the text. Without it a model reads ten to the sixth as 106, and a reference by its old number.
type unshown struct {
	Unshown     []client.Unshown `json:"unshown,omitempty" jsonschema:"words that read otherwise in the contract than in the text"`
	MoreUnshown bool             `json:"more_unshown,omitempty" jsonschema:"some may be left out: ask for a narrower range"`
}

const mostUnshown, longestValue = 100, 200

// mostRanges bounds a call's work, since each range costs a pass over a formatted contract's paragraphs.
const mostRanges = usualMatches

func unshownIn(ctx context.Context, c *client.Client, doc, version string, ranges ...client.Range) (unshown, error) {
	all, err := c.Unshown(ctx, doc, version, ranges[:min(len(ranges), mostRanges)]...)
	out := unshown{all[:min(len(all), mostUnshown)], len(all) > mostUnshown || len(ranges) > mostRanges}
	for i, u := range out.Unshown {
		out.Unshown[i].Value = clause.Head(u.Value, longestValue)
	}
	return out, err
}
