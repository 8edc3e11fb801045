package attack

import (
	"context"
	"encoding/base64"
	"fmt"
	"strings"
	"time"
)

// These attacks make a node remember many small things.

func releaseMadeUpHolds(ctx context.Context, c *client) error {
	doc := neighbour(strings.Repeat("r", 100), 0)
	c.helper.create(ctx, 0, doc)
	flood(ctx, 32, func(site, n int) {
		handle := base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, "%s\n%[1]s/%0120d", c.name, n))
		c.send(ctx, site, "DELETE /v1/docs/"+doc+"/reservations/"+handle, nil)
	})
	return nil
}

func readLedgers(ctx context.Context, c *client) error {
	doc := neighbour(strings.Repeat("l", 110), 0)
	base := c.helper.create(ctx, 0, doc).Version
	charging, end := context.WithTimeout(ctx, 8*time.Second)
	defer end()
	flood(charging, 32, func(site, n int) {
		c.send(charging, site, editRoute(doc), fmt.Appendf(nil, `{"id":"%s/%0110d","base":%q,"tokens":1,"patches":[%s]}`, c.name, n, base, insertion("x")))
	})
	routes := []string{"GET /v1/pool/charges", "GET /v1/pool/charges", "GET /v1/pool/charges", "GET /v1/pool/spend?format=csv"}
	flood(ctx, manyConnections, func(site, n int) { c.ignore(ctx, site, routes[n%len(routes)], nil, 8*time.Second) })
	return nil
}

func callModels(ctx context.Context, c *client) error {
	doc := neighbour(strings.Repeat("m", 100), 0)
	c.helper.create(ctx, 0, doc)
	call := func(prompt string) []byte {
		return fmt.Appendf(nil, `{"model":%q,"max_tokens":1,"messages":[{"role":"user","content":%q}]}`, strings.Repeat("m", 120), prompt)
	}
	tiny, huge := call("a"), call(strings.Repeat("a", 2_000_000))
	flood(ctx, 50, func(site, n int) {
		body := tiny
		if n%200 < 3 {
			body = huge
		}
		c.send(ctx, site, "POST /v1/docs/"+doc+"/anthropic/v1/messages", body)
	})
	return nil
}

func shareAndUnshare(ctx context.Context, c *client) error {
	doc := neighbour(strings.Repeat("s", 100), 0)
	c.create(ctx, 0, doc)
	flood(ctx, 32, func(site, n int) {
		path := fmt.Sprintf("/v1/docs/%s/shares/%0128d", doc, n)
		c.send(ctx, site, "PUT "+path, fmt.Appendf(nil, `{"name":"%064d","role":"reader"}`, n))
		c.send(ctx, site, "GET /v1/docs/"+doc+"/shares?limit=1000", nil)
		c.send(ctx, site, "DELETE "+path, nil)
	})
	return nil
}

func raiseWalls(ctx context.Context, c *client) error {
	thousandFrom := func(first int) string {
		var names strings.Builder
		for i := range 1000 {
			fmt.Fprintf(&names, `,"%x"`, first+i)
		}
		return names.String()[1:]
	}
	docs := thousandFrom(0)
	flood(ctx, 32, func(site, n int) {
		c.send(ctx, site, fmt.Sprint("PUT /v1/admin/walls/w", n), fmt.Appendf(nil, `{"docs":[%s],"names":[%s]}`, docs, thousandFrom(1000*n)))
	})
	return nil
}
