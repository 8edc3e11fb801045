package client

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// homing brings a watch back from a node that it took only because a nearer one had failed.
// Until then its events come a longer way, and cost the cluster twice if that node must get them from a neighbour.
type homing struct {
	client    *Client
	doc, node string
	lookAt    time.Time
	isReady   atomic.Bool
}

// spreadOver keeps a node that returns from getting all its watches back at once.
const spreadOver = 20 * time.Second

func (c *Client) newHoming(doc, node string) *homing {
	h := &homing{client: c, doc: doc, node: node}
	h.lookLater()
	return h
}

func (h *homing) lookLater() { h.lookAt = time.Now().Add(avoidFor + rand.N(spreadOver)) }

// isDue reports whether a nearer node has said that it is ready. It never waits for one, since that may be dead.
func (h *homing) isDue() bool {
	if time.Now().After(h.lookAt) {
		h.lookLater()
		if home := h.client.pickFor(h.doc); h.client.isNearer(home, h.node) {
			go func() { h.isReady.Store(h.client.lookout.IsReady(home)) }()
		}
	}
	return h.isReady.Load()
}

func (c *Client) isNearer(a, b string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	place := func(url string) int { return slices.IndexFunc(c.nodes, func(n node) bool { return n.url == url }) }
	return place(a) < place(b)
}
