package api

import "quillmesh.dev/quillmesh/internal/core/review"

const watchMedia media = "text/event-stream"

// The package feed writes a watch's events by hand, for speed. These types only describe them, and a test holds the two together.

type watchReset struct {
	Version string `json:"version"`
	From    int    `json:"from,omitzero" jsonschema:"where a watched range starts in the whole text"`
	Text    string `json:"text" jsonschema:"to start over from"`
}

type watchChange struct {
	Version string      `json:"version"`
	From    int         `json:"from,omitzero" jsonschema:"where a watched range starts in the whole text"`
	Edits   []watchEdit `json:"edits" jsonschema:"to apply in order, each to the result of the last"`
}

type watchEdit struct {
	ID          string       `json:"id,omitzero" jsonschema:"absent in a catch-up, which has only patches"`
	Subject     string       `json:"subject,omitzero" jsonschema:"in the place of id, what an edit without patches is about"`
	Act         review.Act   `json:"act,omitzero" jsonschema:"what it records or decides"`
	Suggestions bool         `json:"suggestions,omitzero" jsonschema:"that list has changed"`
	Comments    bool         `json:"comments,omitzero" jsonschema:"that list has changed"`
	Structure   bool         `json:"structure,omitzero" jsonschema:"the structure has changed"`
	Author      string       `json:"author,omitzero"`
	Agent       bool         `json:"agent,omitzero"`
	Overlap     bool         `json:"overlap,omitzero" jsonschema:"someone else rewrote the same words at the same time"`
	Patches     []watchPatch `json:"patches"`
}

type watchPatch struct {
	At     int    `json:"at"`
	Delete int    `json:"delete,omitzero"`
	Insert string `json:"insert,omitzero"`
}

type watchStatus struct {
	Version     string `json:"version"`
	From        int    `json:"from,omitzero" jsonschema:"where a watched range starts in the whole text"`
	Stale       bool   `json:"stale"`
	StalenessMS int64  `json:"staleness_ms"`
}

// ofWatchEvents gives the schema of each event's data, by the event's name. OpenAPI 3.1 has no way of its own to say that.
func (s schemas) ofWatchEvents() object {
	return object{"reset": s.of(watchReset{}), "change": s.of(watchChange{}), "status": s.of(watchStatus{}), "cursor": s.of(watchCursor{})}
}
