package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"quillmesh.dev/quillmesh/client/rest"
)

// Pool is one day of the token pool, as one site knows it.
type Pool struct {
	Day   string `json:"day"`
	Limit int64  `json:"limit"`
	Spent int64  `json:"spent"`
	Held  int64  `json:"held"`
	Stale bool   `json:"stale"`

	Owed        int64 `json:"owed,omitempty"`        // the part of Held that is for model calls
	Overrun     int64 `json:"overrun,omitempty"`     // what providers billed beyond all headroom; it is not in Spent
	Unrecovered int64 `json:"unrecovered,omitempty"` // the overruns of all days that have yet to be made up for
}

// Charge is one row of the ledger.
type Charge = rest.ChargeAnswer

// Pool returns the pool for a day, such as an Ack's, or for today if day is "".
func (c *Client) Pool(ctx context.Context, day string) (p Pool, err error) {
	err = c.call(ctx, request{method: http.MethodGet, path: "/v1/pool", query: setIfAny(url.Values{}, "day", day)}, &p)
	return p, err
}

// Charges returns a day's whole ledger, or today's if day is "", with every charge acknowledged anywhere so far.
func (c *Client) Charges(ctx context.Context, day string) (charges []Charge, err error) {
	r := request{method: http.MethodGet, path: "/v1/pool/charges", query: setIfAny(fresh(), "day", day)}
	ledger, err := c.lines(ctx, r)
	if err != nil {
		return nil, err
	}
	return readCharges(ledger)
}

// OpenHold is a reservation that has been neither settled nor released.
type OpenHold struct {
	Doc        string `json:"doc"`
	ID         string `json:"id"`
	Holder     string `json:"holder"`
	Credential string `json:"credential,omitempty"` // for Revoke
	Hold
}

// HoldPage is part of the list of open holds, as one site knows it.
type HoldPage struct {
	Holds []OpenHold `json:"holds"`
	Next  string     `json:"next"` // the next page's after, or "" on the last
	Stale bool       `json:"stale"`
}

// Holds returns up to limit open holds, or 100 if that is 0: only one holder's, unless that is "".
// An administrator sees everyone's, and others see only their own.
func (c *Client) Holds(ctx context.Context, holder, after string, limit int) (page HoldPage, err error) {
	query := setIfAny(setIfAny(numbers(map[string]int{"limit": limit}), "after", after), "holder", holder)
	err = c.call(ctx, request{method: http.MethodGet, path: "/v1/pool/holds", query: query}, &page)
	return page, err
}

func readCharges(ledger io.Reader) (charges []Charge, err error) {
	for rows := json.NewDecoder(ledger); ; {
		var charge Charge
		if err := rows.Decode(&charge); err == io.EOF {
			return charges, nil
		} else if err != nil {
			return nil, err
		}
		charges = append(charges, charge)
	}
}
