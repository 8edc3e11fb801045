package client

import (
	"context"
	"slices"
	"time"
)

// A shortcut says that one node passes a document's requests on to another of its site.
type shortcut struct{ from, to string }

// pickFor is pick for a request about a document. It skips the hop to that node's neighbour, if we were given the neighbour's address.
func (c *Client) pickFor(doc string) string {
	nearest := c.pick()
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.shortcuts[doc]
	works := func(n node) bool { return n.url == s.to && time.Since(n.failed) > avoidFor }
	if s.from == nearest && slices.ContainsFunc(c.nodes, works) {
		return s.to
	}
	return nearest
}

// learnOwner takes in the owner that a node's answer has named. One that names none has the document itself.
func (c *Client) learnOwner(doc, node, owner string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	known := c.shortcuts[doc]
	switch {
	case owner != "" && node == known.to: // The document has moved on.
		c.shortcuts[doc] = shortcut{known.from, owner}
	case owner != "":
		c.shortcuts[doc] = shortcut{node, owner}
	case node == known.from:
		delete(c.shortcuts, doc)
	}
}

// retryFor is retry for a request about a document.
func (c *Client) retryFor(ctx context.Context, doc string, attempt func(node string) error) error {
	return c.retryCounting(ctx, doc, new(int), attempt)
}
