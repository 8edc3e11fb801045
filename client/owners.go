package client

import "context"

// A shortcut says that one node passes a document's requests on to another of its site.
type shortcut struct{ from, to string }

// pickFor is pick for a request about a document. It skips the hop to that node's neighbour, if we were given the neighbour's address.
func (c *Client) pickFor(doc string) string {
	nearest := c.pick()
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.shortcuts[doc]
	owner := c.nodeAt(s.to)
	if s.from != nearest || owner == nil || owner.failedLately() {
		return nearest
	}
	if c.dialsAhead && !owner.isConnected() && c.nodeAt(nearest).isConnected() { // The hop is quicker than a handshake with a busy node.
		c.dialAhead(owner)
		return nearest
	}
	return s.to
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
