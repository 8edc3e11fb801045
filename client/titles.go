package client

import (
	"context"
	"net/http"
	"time"
)

// Summary is a document's line in the list.
type Summary struct {
	Name    string    `json:"name"`
	Title   string    `json:"title,omitempty"`
	Changed time.Time `json:"changed,omitzero"` // the latest time of any edit, suggestion, comment or title
}

// Find returns up to limit documents whose names sort beyond after, and whose name or title has all the words.
// It also returns the after of the next page, if any. A page may be empty and still have a next.
func (c *Client) Find(ctx context.Context, words, after string, limit int) (docs []Summary, next string, err error) {
	var page struct {
		Docs []Summary
		Next string
	}
	query := numbers(map[string]int{"limit": limit})
	setIfAny(query, "q", words)
	setIfAny(query, "after", after)
	err = c.call(ctx, request{method: http.MethodGet, path: "/v1/docs", query: query}, &page)
	return page.Docs, page.Next, err
}

// List is Find for every document, and gives only their names.
func (c *Client) List(ctx context.Context, after string, limit int) (names []string, next string, err error) {
	docs, next, err := c.Find(ctx, "", after, limit)
	for _, doc := range docs {
		names = append(names, doc.Name)
	}
	return names, next, err
}

// Describe returns a document's title, with every change acknowledged anywhere so far.
func (c *Client) Describe(ctx context.Context, doc string) (summary Summary, err error) {
	err = c.call(ctx, request{method: http.MethodGet, path: docPath(doc) + "/title", query: ReadOptions{Fresh: true}.query()}, &summary)
	return summary, err
}

// SetTitle gives a document a title of up to 240 bytes, or none. Its name never changes.
func (c *Client) SetTitle(ctx context.Context, doc, title string) error {
	return c.call(ctx, request{method: http.MethodPut, path: docPath(doc) + "/title", body: map[string]string{"title": title}}, nil)
}
