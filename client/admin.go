package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"time"
)

const (
	limitPath       = "/v1/pool/limit"
	revocationsPath = "/v1/admin/revocations"
)

// Limit returns the pool's limit, as it was last set.
func (c *Client) Limit(ctx context.Context) (limit int64, etag ETag, err error) {
	var answer struct {
		Limit int64 `json:"limit"`
	}
	etag, err = c.get(ctx, limitPath, fresh(), &answer)
	return answer.Limit, etag, err
}

// SetLimit changes the pool's limit. It needs an administrator, as does the rest of this file.
func (c *Client) SetLimit(ctx context.Context, limit int64) error {
	return c.IfMatch("").SetLimit(ctx, limit)
}

// SetLimit is the Client's, for one version.
func (v Conditional) SetLimit(ctx context.Context, limit int64) error {
	return v.changeSetting(ctx, request{method: http.MethodPut, path: limitPath, body: map[string]int64{"limit": limit}})
}

// Revocation names one credential by its ID, or all that were issued to a name until now.
type Revocation struct {
	ID   string `json:"id,omitempty"`
	Name string `json:"name,omitempty"`
	// Here has the first node that answers enforce it, even if its site is cut off. See Spread.
	Here bool `json:"-"`
}

// Revoke has every site refuse some credentials from now on.
func (c *Client) Revoke(ctx context.Context, r Revocation) error {
	_, err := c.RevokeAndCheck(ctx, r)
	return err
}

// RevokeAndCheck is Revoke, and also reports whether any running node has been shown such a credential
// since it started. If none has, the name or ID may be mistyped.
func (c *Client) RevokeAndCheck(ctx context.Context, r Revocation) (seen bool, err error) {
	revoked, err := c.RevokeAndDescribe(ctx, r)
	return revoked.Seen, err
}

// Revoked describes a revocation that has been made.
type Revoked struct {
	Spread
	// At is by the node's clock. A name's credentials that are dated later, and that no node had been shown, are not covered.
	At time.Time `json:"at"`
	// Seen is what RevokeAndCheck reports.
	Seen bool `json:"seen"`
}

// RevokeAndDescribe is Revoke, and returns the node's answer.
func (c *Client) RevokeAndDescribe(ctx context.Context, r Revocation) (revoked Revoked, err error) {
	var etag ETag
	if r.Name != "" { // A credential's ID is never used again, so its revocation cannot come too late.
		if etag, err = c.versionInList(ctx, revocationsPath, url.Values{"name": {r.Name}}); err != nil {
			return Revoked{}, err
		}
	}
	err = c.call(ctx, fenced(request{method: http.MethodPost, path: revocationsPath, query: hereIf(r.Here), body: r}, etag), &revoked)
	return revoked, err
}

// Backup writes a zip archive of every text, named version and ledger. After an error, discard what was written.
func (c *Client) Backup(ctx context.Context, to io.Writer) error {
	return c.download(ctx, request{path: "/v1/admin/backup"}, copyZip(to))
}

// IsAdministrator reports whether the credential is an administrator's, or the cluster asks for none.
func (c *Client) IsAdministrator(ctx context.Context) (bool, error) {
	var me struct {
		Role   string
		Secure bool
	}
	if err := c.call(ctx, request{method: http.MethodGet, path: "/v1/me"}, &me); err != nil {
		return false, err
	}
	return !me.Secure || me.Role == "administrator", nil
}

// Author is who wrote some words.
type Author struct {
	Name  string `json:"author"`
	Agent bool   `json:"agent,omitempty"`
}

// RestoreEdit is Edit for words from a backup. They get the given author, and cost nothing. The edit needs an ID.
func (c *Client) RestoreEdit(ctx context.Context, doc string, edit Edit, by Author) (Ack, error) {
	body := struct {
		Edit
		Author
	}{edit, by}
	return c.write(ctx, doc, edit.Base, func(node string) (ack Ack, err error) {
		err = c.callAt(ctx, node, request{method: http.MethodPost, path: restorePath(doc) + "/edits", body: body}, &ack)
		return ack, err
	})
}

// RestoreVersion puts back a named version from a backup, which the given author named. The document's own text is not touched.
func (c *Client) RestoreVersion(ctx context.Context, doc, name, author string, text []byte) error {
	path := restorePath(doc) + "/versions/" + url.PathEscape(name) + "/text"
	return c.call(ctx, request{method: http.MethodPut, path: path, query: url.Values{"author": {author}}, body: rawBody{"text/plain; charset=utf-8", text}}, nil)
}

func restorePath(doc string) string { return "/v1/admin/restore/" + url.PathEscape(doc) }

// CopyDisk writes a copy of all that one site's disks hold: give the client only URLs of that site.
// It waits until the site has a full copy. After an error, discard what was written.
func (c *Client) CopyDisk(ctx context.Context, to io.Writer) error {
	return c.download(ctx, request{path: "/v1/admin/disk"}, copyZstd(to))
}

// Audit writes the audit log of every site, one JSON record a line. The filter may have who, doc, action and since.
// It reports whether the log may lack records, because the site is cut off or its disk was damaged.
func (c *Client) Audit(ctx context.Context, filter url.Values, to io.Writer) (stale bool, err error) {
	err = c.download(ctx, request{path: "/v1/admin/audit", query: withEndMark(filter)}, func(log *body) error {
		stale = log.stale
		return copyLines(&withoutBlankLines{to: to}, log)
	})
	return stale, err
}

// withoutBlankLines drops what a node sends only to show that it is still searching.
type withoutBlankLines struct {
	to     io.Writer
	inLine bool
}

func (w *withoutBlankLines) Write(p []byte) (int, error) {
	kept := make([]byte, 0, len(p))
	for _, b := range p {
		if b != '\n' || w.inLine {
			kept = append(kept, b)
		}
		w.inLine = b != '\n'
	}
	if _, err := w.to.Write(kept); err != nil {
		return 0, err
	}
	return len(p), nil
}
