package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"time"

	"quillmesh.dev/quillmesh/client/rest"
)

// HistoryEntry is one change to a document.
type HistoryEntry struct {
	Byline
	Tokens     int64          `json:"tokens"`
	Reason     string         `json:"reason,omitempty"`
	State      string         `json:"state" jsonschema:"applied, accepted, rejected or outdated"`
	DecidedBy  string         `json:"decided_by,omitempty"`
	Rejection  string         `json:"rejection,omitempty" jsonschema:"why it was rejected"`
	Formatting bool           `json:"formatting,omitempty"`
	Truncated  bool           `json:"truncated,omitempty"`
	Version    string         `json:"version" jsonschema:"the document just after it"`
	Edits      int            `json:"edits,omitempty" jsonschema:"of a run of typing: how many edits it has"`
	Since      time.Time      `json:"since,omitzero" jsonschema:"of a run of typing: the time of its first edit"`
	Patches    []HistoryPatch `json:"patches"`
}

// HistoryPatch is some words as their author saw them, and what took their place.
type HistoryPatch = rest.HistoryPatch

// HistoryFilter picks entries. Its zero value picks every change.
type HistoryFilter struct {
	Author      string
	Suggestions bool // also those that were rejected or found outdated
	// Runs gives a person's run of typing as one entry, in whole words. It is off because a program that traces an edit looks for its ID;
	// turn it on for people to read. See journal/decisions/history-from-the-log.md.
	Runs bool
}

// History lists changes, newest first. With a range in the options, it lists those that made that range, deletions included.
func (c *Client) History(ctx context.Context, doc string, filter HistoryFilter, options ReadOptions) iter.Seq2[Page[HistoryEntry], error] {
	type answer struct {
		pageHead
		Entries []HistoryEntry
	}
	query := url.Values{"author": {filter.Author}}
	if filter.Suggestions {
		query.Set("suggestions", "true")
	}
	if filter.Runs {
		query.Set("runs", "true")
	}
	return pages(ctx, c, doc, "/history", options, query, func(a *answer) []HistoryEntry { return a.Entries })
}

// PastText is a document as it once was.
type PastText struct {
	Version string `json:"version"`
	Text    string `json:"text"`
	Stale   bool   `json:"stale"` // The document may have been erased since.
}

// ReadVersion reads a version of any age, for as long as the history holds it.
func (c *Client) ReadVersion(ctx context.Context, doc, version string) (PastText, error) {
	return c.readPast(ctx, doc, url.Values{"version": {version}})
}

// ReadAsOf reads the version just after the last change that was made by a time.
func (c *Client) ReadAsOf(ctx context.Context, doc string, at time.Time) (PastText, error) {
	return c.readPast(ctx, doc, url.Values{"time": {at.Format(time.RFC3339Nano)}})
}

func (c *Client) readPast(ctx context.Context, doc string, query url.Values) (past PastText, err error) {
	err = c.call(ctx, request{method: http.MethodGet, path: docPath(doc) + "/history/text", query: query}, &past)
	return past, err
}

// GoBack makes the text at base read as it did at an earlier version, by one edit. It returns a version that has that edit.
// The edit's ID comes from the two versions, so repeating the call changes nothing more.
func (c *Client) GoBack(ctx context.Context, doc, base, earlier string) (version string, err error) {
	name, err := c.Name(ctx)
	if err != nil {
		return "", err
	}
	sum := sha256.Sum256([]byte(base + " " + earlier))
	id := fmt.Sprintf("%s/%x:1", cmp.Or(name, "go"), sum[:12])
	return c.act(ctx, doc, "/restore", map[string]string{"id": id, "base": base, "version": earlier})
}

// Revert suggests undoing what an author has done since a time, and returns the IDs of those suggestions.
// It leaves alone what they do once the call has begun, however often the request has to be sent.
func (c *Client) Revert(ctx context.Context, doc, author string, since time.Time) (suggestions []string, err error) {
	id, err := c.NextID(ctx)
	if err != nil {
		return nil, err
	}
	now, err := c.Read(ctx, doc, ReadOptions{Range: &Range{}, Fresh: true})
	if err != nil {
		return nil, err
	}
	var answer struct {
		Version     string
		Suggestions []string
	}
	body := map[string]any{"id": id, "base": now.Version, "author": author, "since": since}
	_, err = c.write(ctx, doc, "", func(node string) (Ack, error) {
		err := c.callAt(ctx, node, request{method: http.MethodPost, path: docPath(doc) + "/revert", body: body}, &answer)
		return Ack{Version: answer.Version}, err
	})
	return answer.Suggestions, err
}
