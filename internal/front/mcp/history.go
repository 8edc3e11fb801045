package mcp

import (
	"context"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/formats/clause"
)

// mostHistoryWords bounds each entry, since one may be the import of a whole contract. It is in code points.
const mostHistoryWords = 1000

type historyInput struct {
	place
	Author string `json:"author,omitempty" jsonschema:"only this author's changes"`
}

type historyOutput struct {
	Version string                `json:"version"`
	Stale   bool                  `json:"stale"`
	Entries []client.HistoryEntry `json:"entries"`
	More    bool                  `json:"more,omitempty" jsonschema:"older ones are left out"`
}

func history(ctx context.Context, c *client.Client, in historyInput) (historyOutput, error) {
	return in.latest(ctx, c, client.HistoryFilter{Author: in.Author, Runs: true})
}

func outcomes(ctx context.Context, c *client.Client, in place) (historyOutput, error) {
	author, err := authorOf(ctx, c)
	if err != nil {
		return historyOutput{}, err
	}
	return in.latest(ctx, c, client.HistoryFilter{Author: author, Suggestions: true})
}

func (p place) latest(ctx context.Context, c *client.Client, filter client.HistoryFilter) (historyOutput, error) {
	var options client.ReadOptions
	if p.From > 0 || p.To > 0 {
		options = p.options()
	}
	var list reviewOutput
	entries, err := firstOf(c.History(ctx, p.Doc, filter, options), &list, shorten)
	return historyOutput{list.Version, list.Stale, entries, list.More}, err
}

func shorten(e *client.HistoryEntry) (bytes int) {
	if len(e.Patches) > mostReviewed {
		e.Patches, e.Truncated = e.Patches[:mostReviewed], true
	}
	for i, whole := range e.Patches {
		most := mostHistoryWords / len(e.Patches)
		e.Patches[i] = client.HistoryPatch{Deleted: clause.Head(whole.Deleted, most), Inserted: clause.Head(whole.Inserted, most)}
		e.Truncated = e.Truncated || e.Patches[i] != whole
		bytes += len(whole.Deleted) + len(whole.Inserted)
	}
	return bytes
}
