package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"quillmesh.dev/quillmesh/client/rest"
)

// WordReport says what an import found in a Word file.
type WordReport struct {
	Version     string `json:"version"`
	Paragraphs  int    `json:"paragraphs"`
	Suggestions int    `json:"suggestions"` // made from tracked changes
	Comments    int    `json:"comments"`
	Hidden      int    `json:"hidden"` // stretches of words that Word would not show, and that are not in the text
	// Kept is what will be exported as it came, but cannot be shown or edited.
	Kept []struct {
		What  string `json:"what"`
		Count int    `json:"count"`
	} `json:"kept"`
}

const wordType = "application/vnd.openxmlformats-officedocument.wordprocessingml.document"

// ImportWord creates a document from a .docx, whole or not at all. The error has the code "exists" if the name is taken.
// If that error is also Uncertain, an earlier attempt of this call may have made the document.
func (c *Client) ImportWord(ctx context.Context, doc string, file []byte) (report WordReport, err error) {
	err = c.call(ctx, request{method: http.MethodPut, path: docPath(doc) + "/docx", body: rawBody{wordType, file}}, &report)
	return report, err
}

// WordOptions chooses a Word file. With none, it may go to the other side: it has pending suggestions as tracked changes, and external comments.
type WordOptions struct {
	// Internal gives the firm's own copy, with internal comments, reasons and outdated suggestions too.
	Internal bool
	// Clean gives the agreed text only. While a conflict or an item to check is open, the refusal is Unsettled, unless Force is set.
	Clean, Force bool
}

// ExportWord is ExportWordWith for a file that may go to the other side.
func (c *Client) ExportWord(ctx context.Context, doc string, clean bool, to io.Writer) error {
	return c.ExportWordWith(ctx, doc, WordOptions{Clean: clean}, to)
}

// ExportWordWith writes any document as a .docx, with every edit acknowledged so far. After an error, discard what was written.
func (c *Client) ExportWordWith(ctx context.Context, doc string, options WordOptions, to io.Writer) error {
	query := url.Values{}
	for name, isSet := range map[string]bool{"internal": options.Internal, "clean": options.Clean, "force": options.Force} {
		if isSet {
			query.Set(name, "true")
		}
	}
	return c.download(ctx, request{path: docPath(doc) + "/docx", query: query}, copyFile(to))
}

// Layout says which cells hold some paragraphs, and what formatting and fields those have. docs/structure.md describes the whole answer.
type Layout struct {
	Version    string `json:"version"`
	Structured bool   `json:"structured"` // false if the whole document is plain text
	Paragraphs []struct {
		From  int `json:"from"`
		To    int `json:"to"`
		Cells []struct {
			Table string `json:"table"`
			Row   string `json:"row"`
			Cell  string `json:"cell"`
		} `json:"cells"`
		Runs   []rest.RunView `json:"runs"`
		Fields []rest.Field   `json:"fields"`
	} `json:"paragraphs"`
	Next int `json:"next"` // where the rest of the range begins, or 0
}

// Layout reads up to limit of the paragraphs that touch the options' range.
func (c *Client) Layout(ctx context.Context, doc string, limit int, options ReadOptions) (l Layout, err error) {
	err = c.look(ctx, doc, "/structure", options, url.Values{"limit": {strconv.Itoa(limit)}}, &l, &l.Version)
	return l, err
}
