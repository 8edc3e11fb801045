package client

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// Share lets a name or a group read, suggest in or edit one document. Its ID is the caller's choice, and cannot be used again.
type Share struct {
	ID    string `json:"id"`
	Name  string `json:"name,omitempty"`
	Group string `json:"group,omitempty"`
	Role  string `json:"role"`
	By    string `json:"by,omitempty"`
}

// Wall keeps names and groups out of some documents, whatever else they are granted. Its ID is like a share's.
type Wall struct {
	ID     string   `json:"id"`
	Docs   []string `json:"docs"`
	Names  []string `json:"names,omitempty"`
	Groups []string `json:"groups,omitempty"`
	Reason string   `json:"reason,omitempty"`
	By     string   `json:"by,omitempty"`
	// Here has the first node that answers enforce it, even if its site is cut off. See Spread.
	Here bool `json:"-"`
}

// IssuedCredential describes a credential that a node has issued or been shown.
type IssuedCredential struct {
	ID      string    `json:"id"`
	Name    string    `json:"name"`
	Role    string    `json:"role"`
	Docs    []string  `json:"docs"`
	Groups  []string  `json:"groups,omitempty"`
	Issued  time.Time `json:"issued"`
	Expires time.Time `json:"expires"`
	SignOn  bool      `json:"sign_on,omitempty"`
	Revoked bool      `json:"revoked"`
}

func sharesPath(doc string) string { return "/v1/docs/" + url.PathEscape(doc) + "/shares" }

const wallsPath = "/v1/admin/walls"

// Share makes a share.
func (c *Client) Share(ctx context.Context, doc string, s Share) error {
	return c.call(ctx, fenced(request{method: http.MethodPut, path: sharesPath(doc) + "/" + url.PathEscape(s.ID), body: s}, ""), nil)
}

// Unshare ends a share. If there is none, it gives an error, and a request to make one under that ID that is still on its way will fail.
func (c *Client) Unshare(ctx context.Context, doc, id string) error {
	return c.lift(ctx, sharesPath(doc), id)
}

// RaiseWall makes a wall. It needs an administrator, as do LiftWall, Walls and Credentials.
func (c *Client) RaiseWall(ctx context.Context, w Wall) error {
	_, err := c.RaiseWallAndDescribe(ctx, w)
	return err
}

// RaiseWallAndDescribe is RaiseWall, and returns the node's answer.
func (c *Client) RaiseWallAndDescribe(ctx context.Context, w Wall) (spread Spread, err error) {
	err = c.call(ctx, fenced(request{method: http.MethodPut, path: wallsPath + "/" + url.PathEscape(w.ID), query: hereIf(w.Here), body: w}, ""), &spread)
	return spread, err
}

// LiftWall ends a wall.
func (c *Client) LiftWall(ctx context.Context, id string) error { return c.lift(ctx, wallsPath, id) }

// lift names the rule's version, so that it does nothing once the rule has been asked for again.
func (c *Client) lift(ctx context.Context, list, id string) error {
	r := request{method: http.MethodDelete, path: list + "/" + url.PathEscape(id)}
	if err := r.checkPath(); err != nil {
		return err
	}
	etag, err := c.versionInList(ctx, list, url.Values{"id": {id}})
	if err != nil {
		return err
	}
	return c.call(ctx, fenced(r, cmp.Or(etag, noVersion)), nil)
}

// Shares lists all of a document's. Like the next two lists, it says whether the site that gave it is stale.
func (c *Client) Shares(ctx context.Context, doc string) (Page[Share], error) {
	return listAll(ctx, c, sharesPath(doc), func(p *accessPage) []Share { return p.Shares })
}

// Walls lists all that stand.
func (c *Client) Walls(ctx context.Context) (Page[Wall], error) {
	return listAll(ctx, c, wallsPath, func(p *accessPage) []Wall { return p.Walls })
}

// Credentials lists all that any node has issued or been shown.
func (c *Client) Credentials(ctx context.Context) (Page[IssuedCredential], error) {
	return listAll(ctx, c, "/v1/admin/credentials", func(p *accessPage) []IssuedCredential { return p.Credentials })
}

// accessPage is a page of any of the three lists.
type accessPage struct {
	Shares      []Share            `json:"shares"`
	Walls       []Wall             `json:"walls"`
	Credentials []IssuedCredential `json:"credentials"`
	Next        string             `json:"next"`
}

func listAll[T any](ctx context.Context, c *Client, path string, items func(*accessPage) []T) (all Page[T], err error) {
	for after := ""; ; {
		var page accessPage
		err := c.retry(ctx, func(node string) error {
			response, err := c.open(ctx, node, request{method: http.MethodGet, path: path, query: url.Values{"after": {after}}})
			if err != nil {
				return err
			}
			defer response.Close()
			all.Stale = all.Stale || response.stale
			return json.NewDecoder(response).Decode(&page)
		})
		if err != nil {
			return Page[T]{}, err
		}
		all.Items, after = append(all.Items, items(&page)...), page.Next
		if after == "" {
			return all, nil
		}
	}
}
