package client

import (
	"context"
	"io"
	"net/http"
)

// SetLimit changes the pool's limit. It needs an administrator, as does the rest of this file.
func (c *Client) SetLimit(ctx context.Context, limit int64) error {
	return c.call(ctx, request{method: http.MethodPut, path: "/v1/pool/limit", body: map[string]int64{"limit": limit}}, nil)
}

// Revocation names one credential by its ID, or all that were issued to a name until now.
type Revocation struct {
	ID   string `json:"id,omitempty"`
	Name string `json:"name,omitempty"`
}

// Revoke has every site refuse some credentials from now on.
func (c *Client) Revoke(ctx context.Context, r Revocation) error {
	_, err := c.RevokeAndCheck(ctx, r)
	return err
}

// RevokeAndCheck is Revoke, and also reports whether any running node has been shown such a credential
// since it started. If none has, the name or ID may be mistyped.
func (c *Client) RevokeAndCheck(ctx context.Context, r Revocation) (seen bool, err error) {
	var answer struct {
		Seen bool `json:"seen"`
	}
	err = c.call(ctx, request{method: http.MethodPost, path: "/v1/admin/revocations", body: r}, &answer)
	return answer.Seen, err
}

// Backup writes a zip archive of every text, named version and ledger. After an error, discard what was written.
func (c *Client) Backup(ctx context.Context, to io.Writer) error {
	return c.download(ctx, "/v1/admin/backup", to)
}

// CopyDisk writes a copy of one node's disk: give the client only that node's URL. After an error, discard what was written.
func (c *Client) CopyDisk(ctx context.Context, to io.Writer) error {
	return c.download(ctx, "/v1/admin/disk", to)
}

func (c *Client) download(ctx context.Context, path string, to io.Writer) error {
	var archive *body
	err := c.retry(ctx, func(node string) (err error) {
		archive, err = c.open(ctx, node, request{method: http.MethodGet, path: path})
		return err
	})
	if err != nil {
		return err
	}
	defer archive.Close()
	_, err = io.Copy(to, archive)
	return err
}
