package client

import (
	"context"
	"net/http"
	"net/url"
)

// List returns up to limit documents whose names sort beyond after, and the after of the next page, if any.
func (c *Client) List(ctx context.Context, after string, limit int) (docs []string, next string, err error) {
	var page struct {
		Docs []struct{ Name string }
		Next string
	}
	query := setIfAny(numbers(map[string]int{"limit": limit}), "after", after)
	err = c.call(ctx, request{method: http.MethodGet, path: "/v1/docs", query: query}, &page)
	for _, doc := range page.Docs {
		docs = append(docs, doc.Name)
	}
	return docs, page.Next, err
}

// NameVersion keeps a version's text for ever. A name can be taken once.
func (c *Client) NameVersion(ctx context.Context, doc, name, version string) error {
	return c.call(ctx, request{method: http.MethodPut, path: versionPath(doc, name), body: map[string]string{"version": version}}, nil)
}

// ReadNamed returns the text of a named version.
func (c *Client) ReadNamed(ctx context.Context, doc, name string) (text string, err error) {
	var version struct{ Text string }
	err = c.call(ctx, request{method: http.MethodGet, path: versionPath(doc, name)}, &version)
	return version.Text, err
}

func versionPath(doc, name string) string { return docPath(doc) + "/versions/" + url.PathEscape(name) }
