package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
)

// WordReport says what an import found in a Word file.
type WordReport struct {
	Version     string `json:"version"`
	Paragraphs  int    `json:"paragraphs"`
	Suggestions int    `json:"suggestions"` // made from tracked changes
	Comments    int    `json:"comments"`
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

// ExportWord writes any document as a .docx, with every edit acknowledged so far. Pending suggestions become tracked changes.
// A clean file has the agreed text only, with no tracked changes and no comments. After an error, discard what was written.
func (c *Client) ExportWord(ctx context.Context, doc string, clean bool, to io.Writer) error {
	query := url.Values{}
	if clean {
		query.Set("clean", "true")
	}
	return c.downloadWith(ctx, request{method: http.MethodGet, path: docPath(doc) + "/docx", query: query}, to)
}
