package routes

import (
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/liveness"
)

// Silence is acted on in two steps. Once a connection is not graded Up, messages take another route, which
// costs nothing if the grade is wrong. Closing the connection loses what is in flight, so that comes much later.
const (
	heartbeatEvery = 150 * time.Millisecond // on a connection with nothing else to say
	measureEvery   = 300 * time.Millisecond // on a busy one
	// CloseAfter is the silence after which a connection is closed.
	CloseAfter = 4 * time.Second
	// spareFor lets both ends move to a better connection before its dialler closes this one.
	spareFor = 2 * time.Second
	// LaggingFrom is the round trip from which a connection is used only for want of another. When a slow
	// period ends, its bytes still wait behind those that were sent during it, and a new connection's do not.
	LaggingFrom = time.Second
)

// Heartbeat proves that a connection works both ways, and times it.
type Heartbeat struct {
	Hearing bool          // the sender hears the receiver
	Stamp   time.Duration // the sender's clock
	Echo    time.Duration // the receiver's last stamp plus the time since it came, or 0
}

// Socket does a connection's I/O. It must not block, nor call the Router.
type Socket interface {
	// SendHeartbeat and SendAdvertisement report whether there was room.
	SendHeartbeat(Heartbeat) bool
	// SendAdvertisement names the nodes that this one reaches directly, and so can relay to.
	SendAdvertisement(names []string) bool
	// Spoke reports whether anything has been sent since the last call.
	Spoke() bool
	// Drop closes the connection, which its link has already forgotten.
	Drop()
}

// Conn is what is known of one connection's health. Heard, Hearing and RoundTrip are safe for concurrent use.
type Conn struct {
	socket  Socket
	dialled bool   // by this node
	number  uint64 // its place among its dialler's attempts
	opened  time.Duration

	detector  liveness.Detector
	roundTrip atomic.Int64

	greeted     bool  // the other end's hello has been accepted
	peerStarted int64 // when the other end's process started, by its own clock
	heardBack   bool  // the other end says that it hears us
	worked      bool  // at some time
	chosenAt    time.Duration

	toldHearing bool
	spokeAt     time.Duration
	heartbeatAt time.Duration
	clockGap    time.Duration // their stamp less our clock when it came
	stamped     bool

	reaches     map[string]bool // from their advertisement
	toldEdition int             // of ours
}

// NewConn is for a connection that has just opened.
func NewConn(socket Socket, dialled bool, number uint64, now time.Duration) *Conn {
	return &Conn{socket: socket, dialled: dialled, number: number, opened: now, chosenAt: now}
}

func (c *Conn) Socket() Socket        { return c.socket }
func (c *Conn) Dialled() bool         { return c.dialled }
func (c *Conn) Number() uint64        { return c.number }
func (c *Conn) Opened() time.Duration { return c.opened }
func (c *Conn) Greeted() bool         { return c.greeted }
func (c *Conn) PeerStarted() int64    { return c.peerStarted }

// RoundTrip is the latest measure, or 0.
func (c *Conn) RoundTrip() time.Duration { return time.Duration(c.roundTrip.Load()) }

// Greet records the other end's hello. If this node dialled, that is an answer to its own.
func (c *Conn) Greet(peerStarted int64, now time.Duration) {
	c.greeted, c.peerStarted = true, peerStarted
	c.Heard(now)
	if c.dialled {
		c.heardBack = true
		c.roundTrip.Store(int64(now - c.opened))
	}
}

// Heard records that some bytes have come.
func (c *Conn) Heard(now time.Duration) { c.detector.Heard(mesh.Instant(now)) }

// Hearing reports whether the failure detector grades the connection Up.
func (c *Conn) Hearing(now time.Duration) bool {
	return c.detector.Grade(mesh.Instant(now)) == liveness.Up
}

// Works reports whether the connection carries messages both ways.
func (c *Conn) Works(now time.Duration) bool { return c.heardBack && c.Hearing(now) }

// LastSign is when the connection last looked alive.
func (c *Conn) LastSign() time.Duration { return max(c.opened, time.Duration(c.detector.HeardAt())) }

func (c *Conn) lagging() bool { return c.RoundTrip() >= LaggingFrom }

// keepAlive sends a heartbeat if one is due.
func (c *Conn) keepAlive(now time.Duration) {
	if c.socket.Spoke() {
		c.spokeAt = now
	}
	hearing := c.Hearing(now)
	idle := now-c.spokeAt >= heartbeatEvery-Tick/2
	unmeasured := now-c.heartbeatAt >= measureEvery
	if hearing == c.toldHearing && !idle && !unmeasured {
		return
	}
	heartbeat := Heartbeat{Hearing: hearing, Stamp: now}
	if c.stamped {
		heartbeat.Echo = now + c.clockGap
	}
	if c.socket.SendHeartbeat(heartbeat) {
		c.socket.Spoke()
		c.toldHearing, c.spokeAt, c.heartbeatAt = hearing, now, now
	}
}

// takeHeartbeat reports whether the heartbeat changes what is thought of the connection.
func (c *Conn) takeHeartbeat(h Heartbeat, now time.Duration) (changed bool) {
	c.clockGap, c.stamped = h.Stamp-now, true
	wasLagging := c.lagging()
	if h.Echo > 0 && h.Echo <= now {
		c.roundTrip.Store(int64(now - h.Echo))
	} else if h.Hearing {
		c.roundTrip.CompareAndSwap(0, int64(now-c.opened)) // It answers our hello.
	}
	changed = c.heardBack != h.Hearing || c.lagging() != wasLagging
	c.heardBack = h.Hearing
	return changed
}
