package client

import (
	"context"
	"net/http"
	"net/url"
)

// Erase removes a document for good, with its named versions and history. It needs an administrator, as does the rest of this file.
func (c *Client) Erase(ctx context.Context, doc string) error {
	return c.call(ctx, request{method: http.MethodDelete, path: docPath(doc)}, nil)
}

// DeleteVersion removes a named version for good.
func (c *Client) DeleteVersion(ctx context.Context, doc, name string) error {
	return c.call(ctx, request{method: http.MethodDelete, path: docPath(doc) + "/versions/" + url.PathEscape(name)}, nil)
}

// PlaceLegalHold keeps a document from being erased, and its history from expiring.
func (c *Client) PlaceLegalHold(ctx context.Context, doc string) error {
	return c.call(ctx, request{method: http.MethodPut, path: legalHoldPath(doc)}, nil)
}

// LiftLegalHold undoes PlaceLegalHold.
func (c *Client) LiftLegalHold(ctx context.Context, doc string) error {
	return c.call(ctx, request{method: http.MethodDelete, path: legalHoldPath(doc)}, nil)
}

// OnLegalHold reports whether a document is on legal hold.
func (c *Client) OnLegalHold(ctx context.Context, doc string) (bool, error) {
	var answer struct {
		Held bool `json:"held"`
	}
	err := c.call(ctx, request{method: http.MethodGet, path: legalHoldPath(doc)}, &answer)
	return answer.Held, err
}

func legalHoldPath(doc string) string { return docPath(doc) + "/legal-hold" }
