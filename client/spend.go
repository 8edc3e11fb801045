package client

import (
	"context"
	"maps"
	"net/http"
	"net/url"
)

// Limits cap a day's tokens for a document, and for each agent in it. Nil is no cap.
type Limits struct {
	Limit      *int64 `json:"limit"`
	AgentLimit *int64 `json:"agent_limit"`
}

// Budget is a document's caps, and what it has spent or holds today.
type Budget struct {
	Limits
	Day   string `json:"day"`
	Used  int64  `json:"used"`
	Stale bool   `json:"stale"`
	ETag  ETag   `json:"-"`
}

// Budget returns a document's budget.
func (c *Client) Budget(ctx context.Context, doc string) (b Budget, err error) {
	b.ETag, err = c.get(ctx, docPath(doc)+"/budget", nil, &b)
	return b, err
}

// FreshBudget is Budget with every change that was acknowledged anywhere before now. Use it, with its ETag, to change one cap and keep the other.
func (c *Client) FreshBudget(ctx context.Context, doc string) (b Budget, err error) {
	b.ETag, err = c.get(ctx, docPath(doc)+"/budget", fresh(), &b)
	return b, err
}

// SetBudget replaces both of a document's caps. Once it returns, no site spends beyond them.
// Limits{} removes both. To remove one and set the other, use [Client.IfMatch].
func (c *Client) SetBudget(ctx context.Context, doc string, limits Limits) error {
	return c.IfMatch("").SetBudget(ctx, doc, limits)
}

// SetBudget is the Client's, for one version.
func (v Conditional) SetBudget(ctx context.Context, doc string, limits Limits) error {
	if v.etag == "" && (limits.Limit == nil) != (limits.AgentLimit == nil) {
		var now Limits
		var err error
		switch v.etag, err = v.client.get(ctx, docPath(doc)+"/budget", freshWithoutUse(), &now); {
		case err != nil:
			return err
		case now.Limit != nil && limits.Limit == nil:
			return errLeftOut("Limit")
		case now.AgentLimit != nil && limits.AgentLimit == nil:
			return errLeftOut("AgentLimit")
		}
	}
	return v.changeSetting(ctx, request{method: http.MethodPut, path: docPath(doc) + "/budget", body: limits})
}

// SpendQuery chooses the charges to add up. The zero value is all of today's, by document, agent and model.
type SpendQuery struct {
	Doc, Agent, Model string
	Matter            string // its team may ask
	Day               string // the last day
	Days              int    // how many, up to that one
	Month             string // such as "2027-01", in place of those two
	By                string // some of "doc", "agent", "model", "matter" and "for", with commas between them, or just "day"
}

// SpendRow is the sum of some of one day's charges, or one month's.
type SpendRow struct {
	Day     string `json:"day,omitempty"`
	Doc     string `json:"doc,omitempty"`
	Agent   string `json:"agent,omitempty"`
	Model   string `json:"model,omitempty"`
	Matter  string `json:"matter,omitempty"`
	For     string `json:"for,omitempty"`
	Tokens  int64  `json:"tokens"`
	Charges int64  `json:"charges"`
	// Tokens is the sum of what the gateway Measured, and what agents only Declared.
	Measured int64 `json:"measured"`
	Declared int64 `json:"declared"`
	// These add up to Measured.
	Input      int64 `json:"input"`
	CacheRead  int64 `json:"cache_read"`
	CacheWrite int64 `json:"cache_write"`
	Output     int64 `json:"output"`
	Unknown    int64 `json:"unknown"`
	// Cost is in millionths of the firm's currency. It leaves out the Unpriced tokens.
	Cost     int64 `json:"cost"`
	Unpriced int64 `json:"unpriced"`
	// Hidden is only in the row with no names. It is that row's tokens in documents or matters that the caller may not see.
	Hidden int64 `json:"hidden,omitempty"`
}

func (q SpendQuery) request(more url.Values) request {
	r := request{method: http.MethodGet, path: "/v1/pool/spend", query: numbers(map[string]int{"days": q.Days, "limit": 1000})}
	maps.Copy(r.query, fresh())
	if q.Doc != "" {
		r.path = docPath(q.Doc) + "/spend"
	}
	for name, value := range map[string]string{"agent": q.Agent, "model": q.Model, "matter": q.Matter, "day": q.Day, "month": q.Month, "by": q.By} {
		setIfAny(r.query, name, value)
	}
	for name := range more {
		setIfAny(r.query, name, more.Get(name))
	}
	return r
}

// Spend returns every row, in order of day, document, agent and model, with every charge acknowledged anywhere so far.
func (c *Client) Spend(ctx context.Context, q SpendQuery) ([]SpendRow, error) {
	bill, err := c.Bill(ctx, q)
	return bill.Rows, err
}

// Bill is a month's rows. Once it is Final, they never change.
type Bill struct {
	Rows  []SpendRow `json:"rows"`
	Final bool       `json:"final"`
}

// Bill is Spend, for a query that has a Month.
func (c *Client) Bill(ctx context.Context, q SpendQuery) (Bill, error) {
	for all, after := (Bill{Final: true}), ""; ; {
		var page struct {
			Bill
			Next string `json:"next"`
		}
		if err := c.call(ctx, q.request(url.Values{"after": {after}}), &page); err != nil {
			return Bill{}, err
		}
		all, after = Bill{append(all.Rows, page.Rows...), all.Final && page.Final}, page.Next
		if after == "" {
			return all, nil
		}
	}
}

// SpendCSV returns the same rows as a CSV file.
func (c *Client) SpendCSV(ctx context.Context, q SpendQuery) (file []byte, err error) {
	rows, err := c.lines(ctx, q.request(url.Values{"format": {"csv"}}))
	if err != nil {
		return nil, err
	}
	return rows.Bytes(), nil
}
