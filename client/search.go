package client

import (
	"context"
	"net/http"
	"net/url"
)

// SearchQuery asks for the documents whose agreed text has some words.
type SearchQuery struct {
	Words  string // each whole, and in any case. Quotation marks ask for a phrase.
	Matter string
	After  string // the Next of the page before
	Limit  int    // 100 if zero
}

// Hit is one place in one document.
type Hit struct {
	Doc         string `json:"doc"`
	Matter      string `json:"matter,omitempty"`
	Version     string `json:"version"` // to which From and To belong
	From        int    `json:"from"`
	To          int    `json:"to"`
	Label       string `json:"label,omitempty"` // the paragraph's computed number
	Excerpt     string `json:"excerpt"`
	ExcerptFrom int    `json:"excerpt_from"` // the offset at which the excerpt begins
}

// Hits has one for each document, in the order of their names.
type Hits struct {
	Matches []Hit  `json:"matches"`
	Next    string `json:"next,omitempty"`    // "" on the last page. A page may be short and still have one.
	Partial bool   `json:"partial,omitempty"` // some documents are still to be indexed, and may be missing
	Stale   bool   `json:"stale"`
}

// SearchDocuments gives one page of the documents that the caller may read, and that have all the words.
func (c *Client) SearchDocuments(ctx context.Context, q SearchQuery) (hits Hits, err error) {
	query := numbers(map[string]int{"limit": q.Limit})
	if query.Set("q", q.Words); c.hasWritten() {
		query.Set("fresh", "true")
	}
	err = c.call(ctx, request{method: http.MethodGet, path: "/v1/search", query: setIfAny(setIfAny(query, "matter", q.Matter), "after", q.After)}, &hits)
	return hits, err
}

func (c *Client) hasWritten() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.marks) > 0
}

// OpenCounts is what waits in a document.
type OpenCounts struct {
	Suggestions int `json:"suggestions"`
	Comments    int `json:"comments"` // threads that are not resolved
	Conflicts   int `json:"conflicts"`
	ToCheck     int `json:"to_check"`
}

// NeedsQuery asks for the documents that need the caller.
type NeedsQuery struct {
	Words  string // that the name or the title must all have
	Matter string
	Author string // who the caller is, only without a credential
	After  string // the Next of the page before
	Limit  int    // 100 if zero
}

// NeedsMe gives one page of the documents in which a thread awaits the caller, or something is to be decided in a matter that the caller edits.
func (c *Client) NeedsMe(ctx context.Context, q NeedsQuery) (DocPage, error) {
	query := url.Values{"needs": {"me"}}
	for name, value := range map[string]string{"q": q.Words, "matter": q.Matter, "author": q.Author} {
		setIfAny(query, name, value)
	}
	if c.hasWritten() {
		query.Set("fresh", "true")
	}
	return c.find(ctx, query, q.After, q.Limit)
}
