package client

import (
	"context"
	"errors"
	"iter"
	"net/http"
)

// Movement moves the characters [From, To) to the offset At, with their formatting, numbers and notes. All three refer to the text at Base.
// To move a whole clause, take in its \n, and put it at the start of a line.
type Movement struct {
	// ID makes a retry harmless. The client numbers a movement that has none.
	ID           string `json:"id"`
	Base         string `json:"base"`
	From, To, At int    `json:"-"`
	Tokens       int64  `json:"tokens,omitempty"`
	Reservation  string `json:"reservation,omitempty"` // the Hold that it settles
	Mode         Mode   `json:"mode,omitempty"`        // Merge if it is empty
	Reason       string `json:"reason,omitempty"`
	Author       string `json:"author,omitempty"` // only without a credential
}

// ErrMovement refuses a Movement before it is sent.
var ErrMovement = errors.New("a move needs a range that is not empty, and a place outside it")

// Move is Edit for a Movement.
func (c *Client) Move(ctx context.Context, doc string, m Movement) (ack Ack, err error) {
	if m.From >= m.To || m.From <= m.At && m.At <= m.To {
		return Ack{}, ErrMovement
	}
	deletion := Patch{At: m.From, Delete: m.To - m.From}
	insertion := map[string]any{"at": m.At, "copy": map[string]any{"version": m.Base, "from": m.From, "to": m.To}}
	body := struct {
		*Movement
		Patches []any `json:"patches"`
	}{&m, []any{deletion, insertion}}
	if m.At < m.From {
		body.Patches = []any{insertion, deletion}
	}
	return c.post(ctx, doc, "/edits", &m.ID, m.Base, body)
}

// post sends a body that is an edit, and first numbers it if the ID in it is empty.
func (c *Client) post(ctx context.Context, doc, path string, id *string, base string, body any) (ack Ack, err error) {
	if *id == "" {
		if *id, err = c.NextID(ctx); err != nil {
			return Ack{}, err
		}
	}
	ack, err = c.write(ctx, doc, base, func(node string) (ack Ack, err error) {
		err = c.callAt(ctx, node, request{method: http.MethodPost, path: docPath(doc) + path, body: body}, &ack)
		return ack, err
	})
	ack.ID = *id
	return ack, err
}

// ItemToCheck is a note, a picture, a link or a reference that an edit has left in doubt.
type ItemToCheck struct {
	ID       string   `json:"id"`
	Kind     string   `json:"kind"`
	State    string   `json:"state"`        // "unsure" if it is in the text, or "loose" if it has no place
	At       *int     `json:"at,omitempty"` // nil if it is loose
	Text     string   `json:"text"`
	Edit     string   `json:"edit"` // the ID of the edit that left it so, if one did
	Reason   string   `json:"reason"`
	Value    string   `json:"value,omitempty"`     // what a reference would read if it followed its target
	TargetAt *int     `json:"target_at,omitempty"` // where the clause that a typed reference means begins: Place makes it a live one
	Rivals   []string `json:"rivals,omitempty"`    // the other wordings that concurrent edits gave a note
}

// ToCheck lists the items in the options' range, and then those that are loose.
func (c *Client) ToCheck(ctx context.Context, doc string, options ReadOptions) iter.Seq2[Page[ItemToCheck], error] {
	type answer struct {
		pageHead
		Items []ItemToCheck
	}
	return pages(ctx, c, doc, "/to-check", options, nil, func(a *answer) []ItemToCheck { return a.Items })
}

// Check is what a person does about one item to check. Confirm, Place, PlaceOn and Remove make one.
type Check struct {
	Op   string `json:"op"`
	Item string `json:"id"`
	At   int    `json:"at,omitempty"`
	From int    `json:"from,omitempty"`
	To   int    `json:"to,omitempty"`
}

// Confirm takes an item that is in the text off the list, as it is.
func Confirm(item string) Check { return Check{Op: "confirm", Item: item} }

// Place puts a note, a picture or a bookmark at an offset. It points a broken reference at the clause there.
func Place(item string, at int) Check { return Check{Op: "place", Item: item, At: at} }

// PlaceOn gives a link or a field the words [from, to).
func PlaceOn(item string, from, to int) Check {
	return Check{Op: "place", Item: item, From: from, To: to}
}

// Remove removes an item from the document. A link or a field leaves its words.
func Remove(item string) Check { return Check{Op: "remove_object", Item: item} }

// Checking is an edit that deals with some items to check, all of them or none. An agent may not send one.
type Checking struct {
	// ID makes a retry harmless. The client numbers one that has none.
	ID string `json:"id"`
	// Base is the version at which they were listed.
	Base   string  `json:"base"`
	Checks []Check `json:"operations"`
	Author string  `json:"author,omitempty"` // only without a credential
}

// Check is Edit for a Checking.
func (c *Client) Check(ctx context.Context, doc string, checking Checking) (Ack, error) {
	return c.post(ctx, doc, "/structure", &checking.ID, checking.Base, &checking)
}
