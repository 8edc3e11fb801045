package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
)

// Erase removes a document for good, with its named versions and history. It needs an administrator, as does the rest of this file.
func (c *Client) Erase(ctx context.Context, doc string) error {
	return c.IfMatch("").Erase(ctx, doc)
}

// Erase is the Client's, for one version of the document's legal hold.
func (v Conditional) Erase(ctx context.Context, doc string) error {
	return v.erase(ctx, doc, docPath(doc))
}

// DeleteVersion removes a named version for good.
func (c *Client) DeleteVersion(ctx context.Context, doc, name string) error {
	return c.IfMatch("").DeleteVersion(ctx, doc, name)
}

// DeleteVersion is the Client's, for one version of the document's legal hold.
func (v Conditional) DeleteVersion(ctx context.Context, doc, name string) error {
	return v.erase(ctx, doc, docPath(doc)+"/versions/"+url.PathEscape(name))
}

func (v Conditional) erase(ctx context.Context, doc, path string) (err error) {
	r := request{method: http.MethodDelete, path: path}
	if err = r.checkPath(); err == nil && v.etag == "" {
		_, v.etag, err = v.client.LegalHold(ctx, doc)
	}
	if err != nil && Code(err) != NoSuchDocument { // To erase a document again is no error.
		return err
	}
	return v.client.call(ctx, fenced(r, cmp.Or(v.etag, noVersion)), nil)
}

// PlaceLegalHold keeps a document from being erased, and its history from expiring.
func (c *Client) PlaceLegalHold(ctx context.Context, doc string) error {
	return c.IfMatch("").PlaceLegalHold(ctx, doc)
}

// PlaceLegalHold is the Client's, for one version.
func (v Conditional) PlaceLegalHold(ctx context.Context, doc string) error {
	return v.changeSetting(ctx, request{method: http.MethodPut, path: legalHoldPath(doc)})
}

// LiftLegalHold undoes PlaceLegalHold.
func (c *Client) LiftLegalHold(ctx context.Context, doc string) error {
	return c.IfMatch("").LiftLegalHold(ctx, doc)
}

// LiftLegalHold is the Client's, for one version.
func (v Conditional) LiftLegalHold(ctx context.Context, doc string) error {
	return v.changeSetting(ctx, request{method: http.MethodDelete, path: legalHoldPath(doc)})
}

// OnLegalHold reports whether a document is on legal hold. The answer is never stale.
func (c *Client) OnLegalHold(ctx context.Context, doc string) (bool, error) {
	held, _, err := c.LegalHold(ctx, doc)
	return held, err
}

// LegalHold is OnLegalHold, and also returns the hold's version.
func (c *Client) LegalHold(ctx context.Context, doc string) (held bool, etag ETag, err error) {
	var answer struct {
		Held bool `json:"held"`
	}
	etag, err = c.get(ctx, legalHoldPath(doc), fresh(), &answer)
	return answer.Held, etag, err
}

func legalHoldPath(doc string) string { return docPath(doc) + "/legal-hold" }
