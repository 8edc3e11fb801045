package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"maps"
	"net/http"
	"net/url"
)

// ETag names one version of a setting: a title, a budget, a legal hold, a matter, a filing or the pool's limit.
//
// A call that changes one names the version that it replaces: the one given to [Client.IfMatch], or else the one that it finds.
// If the setting has changed since, the call does nothing, and its error has the code [Changed].
// So a call that was given up never undoes a later one, however late its request arrives.
type ETag string

// Conditional changes a setting only if that is still at one version.
type Conditional struct {
	client *Client
	etag   ETag // or "" for the one that a fresh read finds
}

// IfMatch is for a change that rests on what the caller has read:
//
//	budget, err := c.FreshBudget(ctx, "lease")
//	budget.AgentLimit = nil
//	err = c.IfMatch(budget.ETag).SetBudget(ctx, "lease", budget.Limits)
func (c *Client) IfMatch(etag ETag) Conditional { return Conditional{c, etag} }

// errLeftOut refuses to lift a limit that the caller has not seen. A node would take the version that the client has found for consent.
func errLeftOut(field string) error {
	detail := "leaving " + field + " out would lift what is set, so nothing was changed: give it, or name the version that you read with IfMatch"
	return &Error{Status: http.StatusPreconditionRequired, Code: PreconditionRequired, Detail: detail}
}

// noVersion matches none.
const noVersion ETag = `"none"`

// get is call for a GET whose answer has an ETag.
func (c *Client) get(ctx context.Context, path string, query url.Values, answer any) (etag ETag, err error) {
	err = c.retry(ctx, func(node string) (err error) {
		etag, err = c.getAt(ctx, node, path, query, answer)
		return err
	})
	return etag, err
}

func (c *Client) getAt(ctx context.Context, node, path string, query url.Values, answer any) (ETag, error) {
	response, err := c.open(ctx, node, request{method: http.MethodGet, path: path, query: query})
	if err != nil {
		return "", err
	}
	defer response.Close()
	return response.etag, json.NewDecoder(response).Decode(answer)
}

// fenced gives a request a key, which all its attempts share, and the version that it may replace, if there is one.
func fenced(r request, ifMatch ETag) request {
	r.header = http.Header{"Idempotency-Key": {rand.Text()}}
	if ifMatch != "" {
		r.header.Set("If-Match", string(ifMatch))
	}
	return r
}

// freshWithoutUse lets a budget or a cap be changed though its site cannot tell what is used.
func freshWithoutUse() url.Values { return url.Values{"fresh": {"true"}, "used": {"false"}} }

// changeSetting sends a request to the path at which its setting is read.
func (v Conditional) changeSetting(ctx context.Context, r request) (err error) {
	if v.etag == "" {
		if v.etag, err = v.client.get(ctx, r.path, freshWithoutUse(), new(struct{})); err != nil {
			return err
		}
	}
	return v.client.call(ctx, fenced(r, v.etag), nil)
}

// versionInList reads the version of a share, a wall or a name's revocations.
// If no node can be sure of it, any node's will do, since a site that is cut off can still shut someone out.
func (c *Client) versionInList(ctx context.Context, path string, query url.Values) (etag ETag, err error) {
	tries := 0
	err = c.retry(ctx, func(node string) (err error) {
		asked := maps.Clone(query)
		if tries++; tries <= len(c.nodes) {
			maps.Copy(asked, fresh())
		}
		etag, err = c.getAt(ctx, node, path, asked, new(struct{}))
		return err
	})
	return etag, err
}

// Spread says how far a wall or a revocation has got.
type Spread struct {
	// Waiting is the sites that do not have it yet. One that is cut off goes on serving what it had, until it heals or is given the change with Here.
	Waiting []string `json:"waiting"`
	// Confirmed means that two sites have saved it. Only a request with Here is answered without that.
	Confirmed bool `json:"confirmed"`
}

func hereIf(here bool) url.Values {
	if !here {
		return nil
	}
	return url.Values{"here": {"true"}}
}
