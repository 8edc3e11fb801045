package client

import (
	"context"
	"maps"
	"net/url"
	"strconv"
)

// Range is the characters from From up to To.
type Range struct{ From, To int }

// ReadOptions narrows a read. Set at most one of At, After and Fresh.
type ReadOptions struct {
	Range *Range // only this part; &Range{} asks for the version and length alone
	At    string // exactly this version
	After string // a version that includes this one
	// Fresh rules out a text that lacks an acknowledged edit. It is off because it waits for another site, and fails at one that is cut off; turn
	// it on before acting on what others wrote. Its gain was not measured; see journal/decisions/staying-fresh.md.
	Fresh bool // a version that includes every edit acknowledged anywhere so far
	Local bool // from the site's own copy, and never through another site
}

// Document is a text at one version.
type Document struct {
	Text    string `json:"text"`
	Length  int    `json:"length"` // of the whole document
	Version string `json:"version"`
	Site    string `json:"site"`
	Stale   bool   `json:"stale"`
	// StalenessMS bounds the age of any acknowledged edit that the site lacks.
	StalenessMS int64 `json:"staleness_ms"`
}

// Read returns a document's text. Unless At is set it includes every edit acknowledged to this client.
func (c *Client) Read(ctx context.Context, doc string, options ReadOptions) (d Document, err error) {
	err = c.look(ctx, doc, "", options, nil, &d, &d.Version)
	return d, err
}

// look makes any kind of read include our writes. version points into answer.
func (c *Client) look(ctx context.Context, doc, kind string, options ReadOptions, more url.Values, answer any, version *string) error {
	return c.retryFor(ctx, doc, func(node string) error {
		query := options.query()
		maps.Copy(query, more)
		return c.readAt(ctx, node, doc, kind, query, answer, version)
	})
}

func (o ReadOptions) query() url.Values {
	query := url.Values{}
	if o.Range != nil {
		query.Set("from", strconv.Itoa(o.Range.From))
		query.Set("to", strconv.Itoa(o.Range.To))
	}
	setIfAny(query, "at", o.At)
	setIfAny(query, "after", o.After)
	if o.Fresh {
		query.Set("fresh", "true")
	}
	if o.Local {
		query.Set("local", "true")
	}
	return query
}

// fresh is the query of a call whose result has no way to say that it is stale.
func fresh() url.Values { return url.Values{"fresh": {"true"}} }

func setIfAny(query url.Values, key, value string) url.Values {
	if value != "" {
		query.Set(key, value)
	}
	return query
}

// Passage is a range of characters that has one author.
type Passage struct {
	From int `json:"from"`
	To   int `json:"to"`
	Author
}

// Passages says who wrote each part of a document.
func (c *Client) Passages(ctx context.Context, doc string, options ReadOptions) ([]Passage, error) {
	var answer struct {
		Version  string
		Passages []Passage
	}
	err := c.look(ctx, doc, "/passages", options, nil, &answer, &answer.Version)
	return answer.Passages, err
}
