package client

import (
	"context"
	"io"
	"net/http"
	"time"
)

// When a node fails, all its clients come to its neighbours at once, just as those are busiest. Their TLS handshakes would then
// make the longest waits. So a client that is in use keeps a connection open to the node that it would go to next.

const (
	// idleFor is how long a connection stays open unused.
	idleFor = 30 * time.Second
	// renewAfter is how long a standby connection goes without a request.
	renewAfter = idleFor * 2 / 3
	// standByAfter spares a short-lived program the second handshake.
	standByAfter = 2 * time.Second
)

func (n *node) isConnected() bool { return time.Since(n.heard) < idleFor && n.heard.After(n.failed) }

// standBy is called whenever a node has answered. A client that is not in use so asks nothing, and needs no goroutine.
func (c *Client) standBy(answered string) {
	if !c.dialsAhead {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodeAt(answered).heard = time.Now()
	if time.Since(c.made) < standByAfter {
		return
	}
	for i := range c.nodes {
		if next := &c.nodes[i]; next.url != answered && !next.failedLately() {
			c.dialAhead(next)
			return
		}
	}
}

// dialAhead opens a connection to a node, or keeps it open. It needs the client's lock, and does not wait.
func (c *Client) dialAhead(n *node) {
	if time.Since(n.dialled) < renewAfter || n.isConnected() && time.Since(n.heard) < renewAfter {
		return
	}
	n.dialled = time.Now()
	go func() {
		if c.greet(n.url) != nil {
			return // The request that next goes there finds out whether the node has failed.
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		n.heard = time.Now()
	}()
}

// greet shows the credential, since a node closes strangers' connections first.
func (c *Client) greet(node string) error {
	greeting, err := c.build(node, request{method: http.MethodGet, path: "/healthz"})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.patience)
	defer cancel()
	response, err := c.http.Do(greeting.WithContext(ctx))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
