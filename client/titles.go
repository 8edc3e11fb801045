package client

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"time"
)

// Summary is a document's line in the list.
type Summary struct {
	Name    string     `json:"name"`
	Title   string     `json:"title,omitempty"`
	Changed time.Time  `json:"changed,omitzero"` // the latest time of any edit, suggestion, comment or title
	Matter  string     `json:"matter,omitempty"`
	Unseen  bool       `json:"unseen,omitempty"` // in a list: it has changed since the caller's place, see MarkSeen
	Open    OpenCounts `json:"open,omitzero"`    // in a list
	ETag    ETag       `json:"-"`                // of the title, from Describe
}

// DocPage is part of the list of documents, as one site knows it.
type DocPage struct {
	Docs    []Summary `json:"docs"`
	Next    string    `json:"next,omitempty"`    // the next page's after, or "" on the last. A page may be empty and still have one.
	Partial bool      `json:"partial,omitempty"` // some documents are still to be counted, so Open may be out of date
	Stale   bool      `json:"stale"`
}

// Find returns up to limit documents whose names sort beyond after, and whose name or title has all the words. It includes this client's own changes.
func (c *Client) Find(ctx context.Context, words, after string, limit int) (DocPage, error) {
	return c.FindPage(ctx, DocQuery{Words: words, After: after, Limit: limit})
}

// DocQuery asks for a page of the list. The zero value asks for the first, by name.
type DocQuery struct {
	Words  string // that the name or the title must all have
	Matter string
	Order  string // "name", "title", or "changed" for the latest first
	After  string // the Next of the page before
	Limit  int
	Fresh  bool // include all that has been acknowledged anywhere so far
}

// FindPage is Find, in any order and for one matter too.
func (c *Client) FindPage(ctx context.Context, q DocQuery) (DocPage, error) {
	query := url.Values{}
	if q.Fresh {
		query = fresh()
	}
	return c.find(ctx, setIfAny(setIfAny(setIfAny(query, "q", q.Words), "matter", q.Matter), "order", q.Order), q.After, q.Limit)
}

// List gives the names of the documents, with all that have been created anywhere so far. It also returns the after of the next page, if any.
func (c *Client) List(ctx context.Context, after string, limit int) (names []string, next string, err error) {
	page, err := c.find(ctx, fresh(), after, limit)
	for _, doc := range page.Docs {
		names = append(names, doc.Name)
	}
	return names, page.Next, err
}

func (c *Client) find(ctx context.Context, query url.Values, after string, limit int) (page DocPage, err error) {
	maps.Copy(query, numbers(map[string]int{"limit": limit}))
	c.includeWrites(listOfDocuments, setIfAny(query, "after", after))
	err = c.call(ctx, request{method: http.MethodGet, path: "/v1/docs", query: query}, &page)
	return page, err
}

// Describe returns a document's title, with every change acknowledged anywhere so far.
func (c *Client) Describe(ctx context.Context, doc string) (summary Summary, err error) {
	summary.ETag, err = c.get(ctx, docPath(doc)+"/title", fresh(), &summary)
	return summary, err
}

// SetTitle gives a document a title of up to 240 bytes, or none. Its name never changes.
func (c *Client) SetTitle(ctx context.Context, doc, title string) error {
	return c.IfMatch("").SetTitle(ctx, doc, title)
}

// SetTitle is the Client's, for one version.
func (v Conditional) SetTitle(ctx context.Context, doc, title string) error {
	return v.changeSetting(ctx, request{method: http.MethodPut, path: docPath(doc) + "/title", body: map[string]string{"title": title}})
}
