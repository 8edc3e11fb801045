package peer

import (
	"fmt"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/node/routes"
)

// Two processes may run under one name, if a node has been replaced and not ended. Only one is listened to.
// That is the later, and the earlier is displaced. But the earlier processes of two sites can go on without
// this node, so it never displaces both: that would make two clusters.

// tellDisplacedEvery spaces out the messages of Config.Displaced, which may be long.
const tellDisplacedEvery = 500 * time.Millisecond

// hearsOtherThan reports whether a process is heard under the link's name that did not begin at the given time.
func (l *link) hearsOtherThan(started int64) bool {
	return slices.ContainsFunc(l.policy.Conns(), func(c *routes.Conn) bool {
		return c.Greeted() && c.PeerStarted() != started && c.Hearing(l.mesh.now())
	})
}

// checkNamesake refuses a process that would displace a running one, while one is displaced at another site.
func (l *link) checkNamesake(h hello) error {
	if !l.policy.Direct() || h.started <= l.policy.PeerStarted() {
		return nil
	}
	for _, other := range l.mesh.links {
		if routes.SiteOf(other.name) != routes.SiteOf(l.name) && other.policy.Direct() && other.hearsOtherThan(other.policy.PeerStarted()) {
			return fmt.Errorf("two processes run as %s, and two as %s: end the ones that have been replaced", l.name, other.name)
		}
	}
	return nil
}

// noteListenedTo follows each review of the link.
func (l *link) noteListenedTo() {
	if l.policy.Direct() {
		l.listenedTo.Store(l.policy.PeerStarted())
	} else {
		l.listenedTo.Store(0)
	}
}

// isDisplaced is for the goroutine that reads the connection, as is tellDisplaced.
func (c *conn) isDisplaced() bool { return c.PeerStarted() < c.link.listenedTo.Load() }

func (c *conn) tellDisplaced() {
	m := c.link.mesh
	if m.now()-c.toldDisplacedAt < tellDisplacedEvery || m.config.Displaced == nil {
		return
	}
	if c.toldDisplacedAt == 0 {
		m.config.Log.Warn("two processes run under one name, and only the later is listened to", "peer", c.link.name, "earlier", c.socket.RemoteAddr().String())
	}
	c.toldDisplacedAt = m.now()
	topic, payload := m.config.Displaced()
	c.enqueue(appendHead(nil, kindMessage, "", topic), payload)
}
