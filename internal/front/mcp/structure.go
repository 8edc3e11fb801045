package mcp

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"quillmesh.dev/quillmesh/client"
)

type moveInput struct {
	Doc  string `json:"doc"`
	Base string `json:"base" jsonschema:"the version that from, to and at came from"`
	From int    `json:"from"`
	To   int    `json:"to" jsonschema:"for a whole clause, just behind its line end"`
	At   int    `json:"at" jsonschema:"where it goes, outside that range; for a whole clause, the start of a line"`
	payment
	Mode   client.Mode `json:"mode,omitempty" jsonschema:"if_unchanged if absent; suggest leaves the text as it is, for a person to decide"`
	Reason string      `json:"reason,omitempty" jsonschema:"why, in a sentence, for whoever reviews it"`
}

func move(ctx context.Context, c *client.Client, in moveInput) (client.Ack, error) {
	mode := cmp.Or(in.Mode, client.IfUnchanged)
	cost, err := in.cost()
	if err != nil {
		return client.Ack{}, err
	}
	id, author, err := identify(ctx, c, fmt.Sprintf("move %q %d %d %d %s", in.Base, in.From, in.To, in.At, mode))
	if err != nil {
		return client.Ack{}, err
	}
	ack, err := c.Move(ctx, in.Doc, client.Movement{
		ID: id, Author: author, Mode: mode, Reason: in.Reason,
		Base: in.Base, From: in.From, To: in.To, At: in.At, Tokens: cost, Reservation: in.Reservation,
	})
	if errors.Is(err, client.ErrMovement) {
		err = badInput(err.Error())
	}
	return ack, err
}

type additionInput struct {
	Doc        string                `json:"doc"`
	Base       string                `json:"base" jsonschema:"the version that the offsets came from"`
	At         int                   `json:"at" jsonschema:"the start of the line that is to follow them"`
	Paragraphs []client.NewParagraph `json:"paragraphs"`
	payment
	Mode   client.Mode `json:"mode,omitempty" jsonschema:"if_unchanged if absent; suggest leaves the text as it is, for a person to decide"`
	Reason string      `json:"reason,omitempty" jsonschema:"why, in a sentence, for whoever reviews it"`
}

// mostAdded bounds the reads that one call makes.
const mostAdded = 200

func addParagraphs(ctx context.Context, c *client.Client, in additionInput) (client.Ack, error) {
	if in.Base == "" || len(in.Paragraphs) > mostAdded {
		return client.Ack{}, badInput(fmt.Sprintf("give a base, and at most %d paragraphs", mostAdded))
	}
	mode := cmp.Or(in.Mode, client.IfUnchanged)
	cost, err := in.cost()
	if err != nil {
		return client.Ack{}, err
	}
	id, author, err := identify(ctx, c, fmt.Sprintf("add %q %d %#v %s", in.Base, in.At, in.Paragraphs, mode))
	if err != nil {
		return client.Ack{}, err
	}
	ack, err := c.AddParagraphs(ctx, in.Doc, client.Addition{
		ID: id, Author: author, Mode: mode, Reason: in.Reason,
		Base: in.Base, At: in.At, Paragraphs: in.Paragraphs, Tokens: cost, Reservation: in.Reservation,
	})
	if errors.Is(err, client.ErrAddition) {
		err = badInput(err.Error())
	}
	return ack, err
}

// badInput refuses a call for which no request was sent.
func badInput(detail string) error {
	return &client.Error{Status: 400, Code: "bad_request", Detail: detail}
}

type toCheckOutput struct {
	Version string               `json:"version"`
	Stale   bool                 `json:"stale"`
	Items   []client.ItemToCheck `json:"items"`
	More    bool                 `json:"more,omitempty" jsonschema:"some are left out: ask for a narrower range. Loose items come last, in any range"`
}

func toCheck(ctx context.Context, c *client.Client, in place) (toCheckOutput, error) {
	var list reviewOutput
	items, err := firstOf(c.ToCheck(ctx, in.Doc, in.options()), &list, func(it *client.ItemToCheck) int { return len(it.Text) })
	return toCheckOutput{list.Version, list.Stale, items, list.More}, err
}

type checkInput struct {
	Doc    string `json:"doc"`
	Base   string `json:"base" jsonschema:"the version that to_check gave"`
	ID     string `json:"id" jsonschema:"of the item"`
	Action string `json:"action" jsonschema:"confirm, place or remove"`
	At     int    `json:"at,omitempty" jsonschema:"where to place a note or a picture, or the clause that a reference is to name"`
	To     int    `json:"to,omitempty" jsonschema:"to place a link or a field: the end of its words, which begin at at"`
}

func check(ctx context.Context, c *client.Client, in checkInput) (client.Ack, error) {
	var action client.Check
	switch {
	case in.Action == "confirm":
		action = client.Confirm(in.ID)
	case in.Action == "remove":
		action = client.Remove(in.ID)
	case in.Action == "place" && in.To > 0:
		action = client.PlaceOn(in.ID, in.At, in.To)
	case in.Action == "place":
		action = client.Place(in.ID, in.At)
	default:
		return client.Ack{}, badInput("action must be confirm, place or remove")
	}
	id, author, err := identify(ctx, c, fmt.Sprintf("check %q %#v", in.Base, action))
	if err != nil {
		return client.Ack{}, err
	}
	return c.Check(ctx, in.Doc, client.Checking{ID: id, Author: author, Base: in.Base, Checks: []client.Check{action}})
}
