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
type mark struct {
	version string // of the last write that gave one
	covers  bool   // version includes all our writes
	node    string // this node holds all our writes; "" if we know of none that does
	writes  int
}

func (c *Client) wrote(doc, node, base, version string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.marks[doc] = c.marks[doc].after(node, base, version)
	if version == "" { // It may have made, named or erased the document.
		c.marks[listOfDocuments] = c.marks[listOfDocuments].after(node, "", "")
	}
}

// listOfDocuments has a mark too, under a name that no document has.
const listOfDocuments = ""

func (old mark) after(node, base, version string) mark {
	m := mark{version: cmp.Or(version, old.version), writes: old.writes + 1}
	hasEarlier := old.writes == 0 || old.covers && (old.version == base || version == "")
	if hasEarlier || old.node == node {
		m.node = node
	}
	m.covers = hasEarlier && version != ""
	return m
}

// includeWrites adds to a read at node what it takes to include our writes. Call the
// result with the version that the read gave, which makes the next one cheaper.
func (c *Client) includeWrites(doc, node string, query url.Values) (read func(version string)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := c.marks[doc]
	switch {
	case m.writes == 0 || query.Has("at"):
		return func(string) {}
	case query.Has("fresh"):
	case (m.covers || m.node == node) && !query.Has("after"):
		setIfAny(query, "after", m.version)
	case m.node != node:
		query.Set("fresh", "true")
	}
	return func(version string) {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.marks[doc].writes == m.writes {
			c.marks[doc] = mark{version, version != "", node, m.writes}
		}
	}
}

// awaitWrites makes sure that a node has our writes, before a request that cannot ask for them. Its text never goes backwards.
func (c *Client) awaitWrites(ctx context.Context, doc, node string) error {
	c.mu.Lock()
	hasWritten := c.marks[doc].writes > 0
	c.mu.Unlock()
	if !hasWritten {
		return nil
	}
	var d Document
	return c.readAt(ctx, node, doc, "", ReadOptions{Range: &Range{}}.query(), &d, &d.Version)
}

// readAt makes one attempt at a read that includes our writes. version points into answer.
func (c *Client) readAt(ctx context.Context, node, doc, kind string, asked url.Values, answer any, version *string) error {
	r := request{method: http.MethodGet, path: docPath(doc) + kind, query: maps.Clone(asked)}
	read := c.includeWrites(doc, node, r.query)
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
