package client

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
)

// A mark is what the next read of a document must include. Versions are opaque, so the client knows
// that one includes another only when it built the one on the other, or a node told it so.
// One URL may stand for all the sites, so no request counts on what an earlier one found there.
type mark struct {
	covering string // a version that includes all our writes; "" if we know of none
	writes   int
}

func (c *Client) wrote(doc, base, version string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.marks[doc] = c.marks[doc].after(base, version)
	if version == "" { // It may have made, named or erased the document.
		c.marks[listOfDocuments] = c.marks[listOfDocuments].after("", "")
	}
}

// listOfDocuments has a mark too, under a name that no document has.
const listOfDocuments = ""

func (old mark) after(base, version string) mark {
	if hasEarlier := old.writes == 0 || old.covering != "" && old.covering == base; !hasEarlier {
		version = ""
	}
	return mark{version, old.writes + 1}
}

// includeWrites adds to a read what it takes to include our writes. Call the
// result with the version that the read gave, which makes the next one cheaper.
func (c *Client) includeWrites(doc string, query url.Values) (read func(version string)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.marks[doc]
	switch {
	case m.writes == 0 || query.Has("at"):
		return func(string) {}
	case query.Has("fresh"):
	case m.covering != "" && cmp.Or(query.Get("after"), m.covering) == m.covering:
		query.Set("after", m.covering)
	default:
		query.Set("fresh", "true")
	}
	return func(version string) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.marks[doc].writes == m.writes {
			c.marks[doc] = mark{version, m.writes}
		}
	}
}

// versionWithWrites gives one that includes all our writes to a document, or "" if there are none.
func (c *Client) versionWithWrites(ctx context.Context, doc, node string) (string, error) {
	c.mu.Lock()
	hasWritten := c.marks[doc].writes > 0
	c.mu.Unlock()
	if !hasWritten {
		return "", nil
	}
	var d Document
	err := c.readAt(ctx, node, doc, "", ReadOptions{Range: &Range{}}.query(), &d, &d.Version)
	return d.Version, err
}

// readAt makes one attempt at a read that includes our writes. version points into answer.
func (c *Client) readAt(ctx context.Context, node, doc, kind string, asked url.Values, answer any, version *string) error {
	r := request{method: http.MethodGet, path: docPath(doc) + kind, query: maps.Clone(asked)}
	read := c.includeWrites(doc, r.query)
	err := c.callAt(ctx, node, r, answer)
	if isOurs := r.query.Has("after") && !asked.Has("after"); isOurs && (Code(err) == VersionTooOld || Code(err) == "bad_request") {
		// A restore may have given our version up. A fresh read has whatever is left of our writes.
		r.query.Del("after")
		r.query.Set("fresh", "true")
		err = c.callAt(ctx, node, r, answer)
	}
	if err == nil {
		read(*version)
	}
	return err
}
