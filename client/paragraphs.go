package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// Slice is some words with their structure. The keys of a look and of a paragraph's properties are those of docs/structure.md.
type Slice struct {
	Document   string           `json:"document"`
	Text       string           `json:"text"`
	Runs       []SliceRun       `json:"runs,omitempty"`
	Paragraphs []SliceParagraph `json:"paragraphs,omitempty"` // one for each \n
}

// SliceRun is some characters with one look.
type SliceRun struct {
	Length int               `json:"length"`
	Look   map[string]string `json:"look,omitempty"`
}

type SliceParagraph struct {
	Props map[string]string `json:"props,omitempty"`
}

// NewParagraph is one line, without its \n.
type NewParagraph struct {
	Text string `json:"text" jsonschema:"one line, with no line end, and without a number that the document gives by itself"`
	// Like is the offset of a character in the base. The new paragraph gets its look, and the style and numbering of its paragraph.
	Like int `json:"like" jsonschema:"the offset of a word whose formatting it takes, with the style and numbering of that word's paragraph"`
}

// Addition puts whole paragraphs, such as a clause's heading and its body, before the line that starts at an offset of Base.
type Addition struct {
	// ID makes a retry harmless. The client numbers an addition that has none.
	ID          string         `json:"id"`
	Base        string         `json:"base"`
	At          int            `json:"-"`
	Paragraphs  []NewParagraph `json:"-"`
	Tokens      int64          `json:"tokens,omitempty"`
	Reservation string         `json:"reservation,omitempty"` // the Hold that it settles
	Mode        Mode           `json:"mode,omitempty"`        // Merge if it is empty
	Reason      string         `json:"reason,omitempty"`
	Author      string         `json:"author,omitempty"` // only without a credential
}

// ErrAddition refuses an Addition before it is sent.
var ErrAddition = errors.New("new paragraphs go at the start of a line; each is one line, and is like a character of the text")

// AddParagraphs is Edit for an Addition.
func (c *Client) AddParagraphs(ctx context.Context, doc string, a Addition) (Ack, error) {
	ack, err := c.addParagraphs(ctx, doc, a)
	if wasSent := ack.ID != ""; a.ID != "" && !wasSent && Code(err) == VersionTooOld {
		return c.recall(ctx, doc, a.ID, a.Author, err)
	}
	return ack, err
}

// recall acknowledges a request that can no longer be made, if an earlier copy of it is pending or in the history.
func (c *Client) recall(ctx context.Context, doc, id, author string, refusal error) (Ack, error) {
	for page, err := range c.Suggestions(ctx, doc, author, ReadOptions{Fresh: true}) {
		if err != nil {
			return Ack{ID: id}, err
		}
		if i := slices.IndexFunc(page.Items, func(s Suggestion) bool { return s.ID == id }); i >= 0 {
			return Ack{ID: id, Version: page.Version, State: page.Items[i].State, Duplicate: true}, nil
		}
	}
	for page, err := range c.History(ctx, doc, HistoryFilter{Author: author, Suggestions: true}, ReadOptions{Fresh: true}) {
		if err != nil {
			return Ack{ID: id}, err
		}
		if i := slices.IndexFunc(page.Items, func(e HistoryEntry) bool { return e.ID == id }); i >= 0 {
			return Ack{ID: id, Version: page.Items[i].Version, State: State(page.Items[i].State), Duplicate: true}, nil
		}
	}
	return Ack{ID: id}, refusal
}

// addParagraphs first reads what the paragraphs are to be like, which needs a usable base.
func (c *Client) addParagraphs(ctx context.Context, doc string, a Addition) (Ack, error) {
	if len(a.Paragraphs) == 0 || a.At < 0 {
		return Ack{}, ErrAddition
	}
	if a.At > 0 {
		if before, err := c.character(ctx, doc, a.Base, a.At-1); err != nil {
			return Ack{}, err
		} else if before.Text != "\n" {
			return Ack{}, ErrAddition
		}
	}
	slice, models := Slice{Document: doc}, map[int]character{}
	for _, p := range a.Paragraphs {
		if p.Like < 0 || strings.Contains(p.Text, "\n") {
			return Ack{}, ErrAddition
		}
		if _, known := models[p.Like]; !known {
			model, err := c.character(ctx, doc, a.Base, p.Like)
			if err != nil {
				return Ack{}, err
			}
			models[p.Like] = model
		}
		slice.add(p.Text, models[p.Like])
	}
	body := struct {
		*Addition
		Patches []any `json:"patches"`
	}{&a, []any{map[string]any{"at": a.At, "slice": slice}}}
	return c.post(ctx, doc, "/structure", &a.ID, a.Base, body)
}

// character is the slice of one.
type character struct {
	Slice
	Last SliceParagraph `json:"last"`
}

func (c *Client) character(ctx context.Context, doc, version string, at int) (character, error) {
	var answer struct {
		Version string
		Slice   character
	}
	err := c.look(ctx, doc, "/slice", ReadOptions{At: version, Range: &Range{From: at, To: at + 1}}, nil, &answer, &answer.Version)
	if err == nil && answer.Slice.Text == "" {
		err = ErrAddition
	}
	return answer.Slice, err
}

// add takes a model's formatting, but not its links and comments, nor its place in a table.
func (s *Slice) add(line string, model character) {
	look, props := maps.Clone(model.Runs[0].Look), maps.Clone(append(model.Paragraphs, model.Last)[0].Props)
	maps.DeleteFunc(look, func(key, _ string) bool { return strings.HasPrefix(key, "@") })
	delete(props, "in")
	delete(props, "doubt")
	s.Text += line + "\n"
	s.Runs = append(s.Runs, SliceRun{utf8.RuneCountInString(line) + 1, look})
	s.Paragraphs = append(s.Paragraphs, SliceParagraph{props})
}
