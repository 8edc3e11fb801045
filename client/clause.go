package client

import (
	"context"
	"net/url"
	"strconv"
)

// Clause is part of a document with all that bears on it, at one version.
type Clause struct {
	Version     string            `json:"version"`
	Stale       bool              `json:"stale"`
	From        int               `json:"from"`
	To          int               `json:"to"`
	Next        int               `json:"next,omitempty" jsonschema:"where the paragraphs stop, if there is more: ask for the range from there"`
	Number      string            `json:"number,omitempty"`
	Headings    []Heading         `json:"headings" jsonschema:"of the sections that hold it, outermost first"`
	Paragraphs  []ClauseParagraph `json:"paragraphs"`
	Suggestions []Suggestion      `json:"suggestions" jsonschema:"undecided, so not in the text"`
	Comments    []Comment         `json:"comments"`
	More        bool              `json:"more,omitempty" jsonschema:"some suggestions or comments are left out: ask for a narrower range"`
}

// ClauseParagraph has the exact words of a range, which can be quoted.
type ClauseParagraph struct {
	From       int         `json:"from"`
	To         int         `json:"to"`
	Label      string      `json:"label,omitempty" jsonschema:"its computed number, which is not in the text"`
	Text       string      `json:"text"`
	Notes      []Note      `json:"notes,omitempty"`
	References []Reference `json:"references,omitempty"`
}

// Note is a footnote or an endnote, whose mark is at an offset.
type Note struct {
	ID    string `json:"id"`
	At    int    `json:"at"`
	Kind  string `json:"kind"`
	Label string `json:"label"`
	Text  string `json:"text"`
}

// Reference is a cross-reference.
type Reference struct {
	ID       string `json:"id"`
	From     int    `json:"from"`
	To       int    `json:"to"`
	TargetAt *int   `json:"target_at,omitempty" jsonschema:"the offset that it refers to"`
	Value    string `json:"value,omitempty" jsonschema:"what it should read, if its text is out of date"`
}

// ClauseOptions choose the clause that has a Number, or the innermost one Around an offset, or else the Range itself.
type ClauseOptions struct {
	ReadOptions
	Number string
	Around *int
}

// Clause reads one with its numbers, notes, comments and pending changes. Like Read, it includes this client's edits.
func (c *Client) Clause(ctx context.Context, doc string, options ClauseOptions) (found Clause, err error) {
	query := url.Values{}
	setIfAny(query, "number", options.Number)
	if options.Around != nil {
		query.Set("around", strconv.Itoa(*options.Around))
	}
	err = c.look(ctx, doc, "/clause", options.ReadOptions, query, &found, &found.Version)
	return found, err
}
