package peer

import (
	"time"

	"quillmesh.dev/quillmesh/internal/node/liveness"
	"quillmesh.dev/quillmesh/internal/node/routes"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Package routes decides which control connection or relay a link uses. Here a link is its Transport, and a control connection its Socket.

// Bulk and redundant connections are given the same times as control connections.
const (
	tick         = routes.Tick
	suspectAfter = liveness.SlowAfter
	closeAfter   = routes.CloseAfter
	dialEvery    = routes.DialEvery
	patientDial  = routes.PatientDial
)

// review runs on each tick.
func (m *Mesh) review() {
	now := m.now()
	for _, l := range m.links {
		if l.learned && now-l.policy.ReachedAt() > forgetAfter {
			l.remove()
		}
	}
	m.router.Review(now)
}

// review follows an event on this link.
func (l *link) review() { l.policy.Review(l.mesh.now()) }

func connOf(c *routes.Conn) *conn {
	if c == nil {
		return nil
	}
	return c.Socket().(*conn)
}

// controlConn is the link's best, which may not work.
func (l *link) controlConn() *conn { return connOf(l.policy.Best()) }

func (l *link) controlConns() (controlConns []*conn) {
	for _, c := range l.policy.Conns() {
		controlConns = append(controlConns, connOf(c))
	}
	return controlConns
}

// via is the link to the relay, if one is in use.
func (l *link) via() *link {
	if via := l.policy.Via(); via != nil {
		return via.Transport().(*link)
	}
	return nil
}

func (l *link) CanDial() bool { return l.addr != "" }

func (l *link) Dial(number uint64, limit time.Duration) {
	addr := l.addr
	l.mesh.running.Go(func() { l.dial(addr, forControl, number, limit) })
}

func (l *link) Redundant(now time.Duration) bool { return l.repetitionWorks(now) }
func (l *link) Mended(now time.Duration)         { l.renewBulkConns(now) }
func (l *link) Changed()                         { nudge(l.mesh.changed) }

func (l *link) Route(route *routes.Conn, now time.Duration) {
	l.setRoute(connOf(route), now)
	l.reachable.Store(l.policy.Reachable())
	l.noteListenedTo()
}

func (c *conn) SendHeartbeat(h routes.Heartbeat) bool {
	w := wire.Writer{kindBeat}
	w.Bool(h.Hearing)
	w.Int(int64(h.Stamp))
	w.Int(int64(h.Echo))
	return c.enqueue(w, nil)
}

func readHeartbeat(r *wire.Reader) routes.Heartbeat {
	return routes.Heartbeat{Hearing: r.Bool(), Stamp: time.Duration(r.Int()), Echo: time.Duration(r.Int())}
}

func (c *conn) SendAdvertisement(names []string) bool {
	w := wire.Writer{kindAdvertisement}
	w.Count(len(names))
	for _, name := range names {
		w.Text(name)
	}
	return c.enqueue(w, nil)
}

func readAdvertisement(r *wire.Reader) (names []string) {
	for range r.Count() {
		names = append(names, r.Text())
	}
	return names
}

func (c *conn) Spoke() (spoke bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	spoke, c.spoke = c.spoke, false
	return spoke
}

func (c *conn) Drop() { c.link.drop(c) }
