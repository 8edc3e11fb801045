package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/client/rest"
)

// Heading opens a section of a document, which runs from From to To.
type Heading = rest.Heading

// Outline is a page of a document's headings.
type Outline struct {
	Version  string    `json:"version"`
	Length   int       `json:"length"`
	Stale    bool      `json:"stale"`
	Headings []Heading `json:"headings"`
	Next     int       `json:"next,omitempty"` // where the next page starts; 0 on the last
}

// OutlineOptions narrows an outline. A field left at zero takes the node's default.
type OutlineOptions struct {
	ReadOptions
	Depth, Limit int
}

// Outline lists headings. Like Read, it includes this client's edits.
func (c *Client) Outline(ctx context.Context, doc string, options OutlineOptions) (o Outline, err error) {
	more := numbers(map[string]int{"depth": options.Depth, "limit": options.Limit})
	err = c.look(ctx, doc, "/outline", options.ReadOptions, more, &o, &o.Version)
	return o, err
}

// Match is one place where some words occur.
type Match = rest.Match

// Found is a page of matches.
type Found struct {
	Version string  `json:"version"`
	Stale   bool    `json:"stale"`
	Matches []Match `json:"matches"`
	Total   int     `json:"total"`
	Next    int     `json:"next,omitempty"` // where the next page starts; 0 on the last
}

// SearchOptions narrows a search. A field left at zero takes the node's default.
type SearchOptions struct {
	ReadOptions
	// MatchCase tells "Term" from "term". It is off so that a search misses nothing; turn it on to find a defined term. Not measured;
	// journal/decisions/search-in-place.md is about searching.
	MatchCase      bool
	Limit, Context int
}

// Search finds literal words. Like Read, it includes this client's edits.
func (c *Client) Search(ctx context.Context, doc, words string, options SearchOptions) (f Found, err error) {
	more := numbers(map[string]int{"limit": options.Limit, "context": options.Context})
	more.Set("q", words)
	more.Set("case", strconv.FormatBool(options.MatchCase))
	err = c.look(ctx, doc, "/search", options.ReadOptions, more, &f, &f.Version)
	return f, err
}

func numbers(values map[string]int) url.Values {
	query := url.Values{}
	for key, n := range values {
		if n != 0 {
			query.Set(key, strconv.Itoa(n))
		}
	}
	return query
}

// Replacement is an edit that quotes its place instead of counting to it.
type Replacement struct {
	// ID makes a retry harmless. The client numbers a replacement that has none.
	ID string `json:"id"`
	// Base is the version that Old was read from.
	Base string `json:"base"`
	// Old must occur exactly once in the text at Base, between From and To if those are set.
	Old         string `json:"old"`
	New         string `json:"new"`
	From        int    `json:"from,omitempty"`
	To          int    `json:"to,omitempty"`
	Tokens      int64  `json:"tokens,omitempty"`
	Reservation string `json:"reservation,omitempty"` // the Hold that it settles
	Mode        Mode   `json:"mode,omitempty"`        // Merge if it is empty
	Reason      string `json:"reason,omitempty"`
	Author      string `json:"author,omitempty"` // only without a credential
}

// Replace is Edit for a Replacement. An Ambiguous refusal lists the places in its Matches.
func (c *Client) Replace(ctx context.Context, doc string, r Replacement) (Ack, error) {
	return c.post(ctx, doc, "/replace", &r.ID, r.Base, &r)
}

// Hold is tokens set aside for one edit.
type Hold struct {
	Reservation string `json:"reservation"` // for the edit that settles it, or for Release
	Tokens      int64  `json:"tokens"`
	Expires     string `json:"expires"`
}

// Reserve holds tokens for a coming edit of doc. The hold lapses after ttl, or a minute if that is 0.
func (c *Client) Reserve(ctx context.Context, doc string, tokens int64, ttl time.Duration) (h Hold, err error) {
	// Not NextID: that would leave a gap in the count of edits, and nodes remember gaps for ever.
	id, err := c.newName(ctx)
	if err != nil {
		return h, err
	}
	return c.ReserveWithID(ctx, doc, id, tokens, ttl)
}

// ReserveWithID is Reserve for a caller that may have to ask again. Asking under the same ID holds nothing more.
func (c *Client) ReserveWithID(ctx context.Context, doc, id string, tokens int64, ttl time.Duration) (h Hold, err error) {
	body := struct {
		ID     string `json:"id"`
		Tokens int64  `json:"tokens"`
		TTL    int64  `json:"ttl_ms,omitempty"`
	}{id, tokens, ttl.Milliseconds()}
	err = c.call(ctx, request{method: http.MethodPost, path: docPath(doc) + "/reservations", body: body, leavesDocument: true}, &h)
	return h, err
}

// Release returns a hold that will not be used. An administrator may release anyone's.
func (c *Client) Release(ctx context.Context, doc, reservation string) error {
	return c.call(ctx, request{method: http.MethodDelete, path: docPath(doc) + "/reservations/" + idInPath(reservation), leavesDocument: true}, nil)
}
