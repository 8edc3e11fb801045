package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// Status returns one node's view of the cluster, as docs/api.md describes it.
func (c *Client) Status(ctx context.Context) (status json.RawMessage, err error) {
	err = c.call(ctx, request{method: http.MethodGet, path: "/v1/status"}, &status)
	return status, err
}

// Retire has the two running sites retire the one that is away, so that either may restart without it.
func (c *Client) Retire(ctx context.Context, site string) error {
	return c.command(ctx, "retire", map[string]string{"site": site})
}

// Override says that a site is gone for good, with whatever only it knew. It may lose acknowledged edits.
func (c *Client) Override(ctx context.Context, site string) error {
	return c.command(ctx, "override", map[string]string{"site": site})
}

// TurnOnFormat finishes an upgrade. It is refused unless every node is running and reads the format, and it cannot be undone.
func (c *Client) TurnOnFormat(ctx context.Context, format int) error {
	return c.command(ctx, "format", map[string]int{"format": format})
}

// Drain starts moving a node's shards to its neighbours, or with false lets it host again.
func (c *Client) Drain(ctx context.Context, drain bool) error {
	return c.command(ctx, "drain", map[string]bool{"drain": drain})
}

// UnconfirmedRestores names the restores of the whole cluster after which only administrators get in. It waits for a node that can tell.
func (c *Client) UnconfirmedRestores(ctx context.Context) (ids []string, err error) {
	var status struct {
		Restores []string `json:"restores"`
	}
	err = c.retry(ctx, func(node string) error {
		if err := c.callAt(ctx, node, request{method: http.MethodGet, path: "/v1/me"}, nil); err != nil { // The status comes sooner than the node knows.
			return err
		}
		return c.callAt(ctx, node, request{method: http.MethodGet, path: "/v1/status"}, &status)
	})
	return status.Restores, err
}

// Reopen lets everyone in after those restores. It confirms that the revocations, walls, legal holds and erasures since the backup have been made again.
func (c *Client) Reopen(ctx context.Context, restores []string) error {
	return c.call(ctx, request{method: http.MethodPost, path: "/v1/admin/reopen", body: map[string][]string{"restores": restores}}, nil)
}

// command makes one attempt at one node, because it would mean something else at another.
func (c *Client) command(ctx context.Context, name string, body any) error {
	return c.callAt(ctx, c.pick(), request{method: http.MethodPost, path: "/v1/admin/" + name, body: body}, nil)
}
