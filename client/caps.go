package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"quillmesh.dev/quillmesh/client/rest"
)

// Cap bounds a day's tokens for "agent:NAME" or "matter:ID". "agent:*" is for each agent that has no cap of its own.
type Cap = rest.ListedCap

// Price is whole millionths of the firm's currency for a million tokens of each kind, from some time on.
// A rate of 0 counts as left out. Input and Output are needed, and the cache's rates are otherwise that of Input.
type Price struct {
	From       time.Time `json:"from"`
	Input      int64     `json:"input"`
	CacheRead  int64     `json:"cache_read"`
	CacheWrite int64     `json:"cache_write"`
	Output     int64     `json:"output"`
	// ZeroIsFree makes a rate of 0 mean that such tokens cost nothing. A price that was read has it, if it has such a rate.
	ZeroIsFree bool `json:"-"`
}

func (p Price) body() map[string]any {
	body := map[string]any{"from": p.From}
	for field, rate := range map[string]int64{"input": p.Input, "cache_read": p.CacheRead, "cache_write": p.CacheWrite, "output": p.Output} {
		if rate != 0 || p.ZeroIsFree {
			body[field] = rate
		}
	}
	return body
}

// ModelPrices are all of one model's, earliest first.
type ModelPrices struct {
	Model  string  `json:"model"`
	Prices []Price `json:"prices"`
	// Conflict says that changes have raced, and the higher rates hold until the next.
	Conflict bool `json:"conflict,omitzero"`
}

func (m ModelPrices) markFreeRates() {
	for i, p := range m.Prices {
		m.Prices[i].ZeroIsFree = min(p.Input, p.CacheRead, p.CacheWrite, p.Output) == 0
	}
}

type pricesPage struct {
	Models []ModelPrices `json:"models"`
	Next   string        `json:"next"`
	Stale  bool          `json:"stale"`
}

const (
	capsPath   = "/v1/pool/caps"
	pricesPath = "/v1/pool/prices"
)

// Cap reads one, with every change that has been answered anywhere.
func (c *Client) Cap(ctx context.Context, id string) (found Cap, etag ETag, err error) {
	etag, err = c.get(ctx, capsPath+"/"+url.PathEscape(id), fresh(), &found)
	return found, etag, err
}

// Caps lists all that are set.
func (c *Client) Caps(ctx context.Context) (Page[Cap], error) {
	return allPages(ctx, c, capsPath, fresh(), func(page rest.CapsAnswer) ([]Cap, string, bool) { return page.Caps, page.Next, page.Stale })
}

// SetCap needs an administrator, and returns the sites that do not have the change yet. A limit of 0 pauses, and nil removes the cap.
// Once it returns, no site spends beyond the limit, counting what was spent earlier today.
func (c *Client) SetCap(ctx context.Context, id string, limit *int64) (waiting []string, err error) {
	return c.IfMatch("").SetCap(ctx, id, limit)
}

// SetCap is the Client's, for one version.
func (v Conditional) SetCap(ctx context.Context, id string, limit *int64) (waiting []string, err error) {
	path := capsPath + "/" + url.PathEscape(id)
	if v.etag == "" {
		if v.etag, err = v.client.get(ctx, path, freshWithoutUse(), new(Cap)); err != nil {
			return nil, err
		}
	}
	return v.changePolicy(ctx, path, map[string]*int64{"limit": limit})
}

// Prices reads a model's, with every change that has been answered anywhere.
func (c *Client) Prices(ctx context.Context, model string) (found ModelPrices, etag ETag, err error) {
	etag, err = c.get(ctx, pricesPath+"/"+idInPath(model), fresh(), &found)
	found.markFreeRates()
	return found, etag, err
}

// AllPrices lists the models that have any.
func (c *Client) AllPrices(ctx context.Context) (Page[ModelPrices], error) {
	return allPages(ctx, c, pricesPath, fresh(), func(page pricesPage) ([]ModelPrices, string, bool) {
		for _, model := range page.Models {
			model.markFreeRates()
		}
		return page.Models, page.Next, page.Stale
	})
}

// SetPrices replaces all of a model's. No call that has begun changes its cost. It is otherwise like SetCap.
func (c *Client) SetPrices(ctx context.Context, model string, prices []Price) (waiting []string, err error) {
	return c.IfMatch("").SetPrices(ctx, model, prices)
}

// SetPrices is the Client's, for one version.
func (v Conditional) SetPrices(ctx context.Context, model string, prices []Price) (waiting []string, err error) {
	if v.etag == "" {
		if _, v.etag, err = v.client.Prices(ctx, model); err != nil {
			return nil, err
		}
	}
	bodies := []any{}
	for _, price := range prices {
		bodies = append(bodies, price.body())
	}
	return v.changePolicy(ctx, pricesPath+"/"+idInPath(model), map[string]any{"prices": bodies})
}

// Now is the time by a node's clock, rounded down to a second. A price that is to hold at once holds from then, since calls are dated by the nodes.
func (c *Client) Now(ctx context.Context) (now time.Time, err error) {
	err = c.retry(ctx, func(node string) error {
		response, err := c.open(ctx, node, request{method: http.MethodGet, path: "/healthz"})
		if err != nil {
			return err
		}
		defer response.Close()
		now, err = http.ParseTime(response.date)
		return err
	})
	return now, err
}

// allPages reads a list of settings to its end.
func allPages[Answer, Item any](ctx context.Context, c *Client, path string, query url.Values, open func(Answer) (items []Item, next string, stale bool)) (all Page[Item], _ error) {
	for query.Set("limit", "1000"); ; {
		var page Answer
		if err := c.call(ctx, request{method: http.MethodGet, path: path, query: query}, &page); err != nil {
			return Page[Item]{}, err
		}
		items, next, stale := open(page)
		all.Items, all.Stale = append(all.Items, items...), all.Stale || stale
		if query.Set("after", next); next == "" {
			return all, nil
		}
	}
}
