package client

import (
	"context"
	"net/http"
	"net/url"
)

// NameVersion keeps a version's text for ever. A name can be taken once.
func (c *Client) NameVersion(ctx context.Context, doc, name, version string) error {
	return c.call(ctx, request{method: http.MethodPut, path: versionPath(doc, name), body: map[string]string{"version": version}}, nil)
}

// ReadNamed returns the text of a named version.
func (c *Client) ReadNamed(ctx context.Context, doc, name string) (text string, err error) {
	var version struct{ Text string }
	err = c.call(ctx, request{method: http.MethodGet, path: versionPath(doc, name), query: fresh()}, &version)
	return version.Text, err
}

// VersionNames lists a document's named versions.
func (c *Client) VersionNames(ctx context.Context, doc string) (names []string, err error) {
	var list struct{ Versions []struct{ Name string } }
	err = c.call(ctx, request{method: http.MethodGet, path: docPath(doc) + "/versions", query: fresh()}, &list)
	for _, version := range list.Versions {
		names = append(names, version.Name)
	}
	return names, err
}

func versionPath(doc, name string) string { return docPath(doc) + "/versions/" + url.PathEscape(name) }
