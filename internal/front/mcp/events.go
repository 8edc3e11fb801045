package mcp

import (
	"context"

	"quillmesh.dev/quillmesh/client"
)

type eventsInput struct {
	After  string   `json:"after,omitempty" jsonschema:"the next of your last call, exactly. Without it you get no events, and a next that starts now"`
	Kinds  []string `json:"kinds,omitempty" jsonschema:"only these: created, changed, comment, suggestion, decision, turn, erased"`
	Matter string   `json:"matter,omitempty"`
	ToMe   bool     `json:"to_me,omitempty" jsonschema:"only comments that mention you"`
	Team   bool     `json:"my_teams,omitempty" jsonschema:"only the matters whose teams have you; with to_me, either"`
}

func events(ctx context.Context, c *client.Client, in eventsInput) (client.EventPage, error) {
	author, err := authorOf(ctx, c)
	if err != nil {
		return client.EventPage{}, err
	}
	return c.Events(ctx, client.EventOptions{After: in.After, Kinds: in.Kinds, Matter: in.Matter, ToMe: in.ToMe, Team: in.Team, Author: author})
}
