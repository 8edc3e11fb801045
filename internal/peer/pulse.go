package peer

import (
	"time"

	"quillmesh.dev/quillmesh/internal/wire"
)

// Silence is judged in two steps. Suspicion is quick and costs nothing if it is wrong: messages
// take another route, and come back when the trunk speaks again. Closing loses what is in flight.
const (
	beatEvery    = 150 * time.Millisecond // on a trunk with nothing else to say
	measureEvery = 300 * time.Millisecond // on a busy one
	suspectAfter = 700 * time.Millisecond
	closeAfter   = 4 * time.Second
	// spareFor lets both ends move to a better trunk before its dialler closes this one.
	spareFor = 2 * time.Second
	// slowAfter is the round trip from which a trunk is used only for want of another. When a slow
	// spell ends, its bytes still wait behind those that were sent during it, and a new trunk's do not.
	slowAfter = time.Second
)

// beat proves a trunk both ways, and times it.
type beat struct {
	hearing bool          // the sender hears the receiver
	stamp   time.Duration // the sender's clock
	echo    time.Duration // the receiver's last stamp plus the time since it came, or 0
}

// pulse is what a trunk knows of its own health.
type pulse struct {
	heardBack   bool // the other end says that it hears us
	worked      bool // at some time
	toldHearing bool
	spokeAt     time.Duration
	beatAt      time.Duration
	chosenAt    time.Duration
	clockGap    time.Duration // their stamp less our clock when it came
	stamped     bool

	reaches    map[string]bool // their advert
	toldAdvert int             // the edition of ours that they have
}

// works reports whether the trunk carries messages both ways.
func (c *conn) works(now time.Duration) bool { return c.heardBack && c.hearing(now) }

func (c *conn) slow() bool { return time.Duration(c.roundTrip.Load()) >= slowAfter }

// keepAlive sends a beat if one is due.
func (c *conn) keepAlive(now time.Duration) {
	if c.takeSpoke() {
		c.spokeAt = now
	}
	hearing := c.hearing(now)
	if hearing == c.toldHearing && now-c.spokeAt < beatEvery-tick/2 && now-c.beatAt < measureEvery {
		return
	}
	w := wire.Writer{kindBeat}
	w.Bool(hearing)
	w.Int(int64(now))
	if c.stamped {
		w.Int(int64(now + c.clockGap))
	} else {
		w.Int(0)
	}
	if c.enqueue(w, nil) {
		c.takeSpoke()
		c.toldHearing, c.spokeAt, c.beatAt = hearing, now, now
	}
}

func (c *conn) takeSpoke() (spoke bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	spoke, c.spoke = c.spoke, false
	return spoke
}

func (c *conn) takeBeat(b beat) {
	l, now := c.link, c.link.mesh.now()
	c.clockGap, c.stamped = b.stamp-now, true
	wasSlow := c.slow()
	if b.echo > 0 && b.echo <= now {
		c.roundTrip.Store(int64(now - b.echo))
	} else if b.hearing {
		c.roundTrip.CompareAndSwap(0, int64(now-c.opened)) // It answers our hello.
	}
	if c.heardBack != b.hearing || c.slow() != wasSlow {
		c.heardBack = b.hearing
		l.review()
	}
}

// spent reports whether a trunk should be closed. One never answered is its dial's business.
func (c *conn) spent(now time.Duration) bool {
	l := c.link
	silent := c.greeted && now-max(c.lastSign(), l.mesh.thawedAt) > closeAfter
	return silent || c.dialled && l.direct && c != l.trunk && now-max(c.chosenAt, l.mesh.thawedAt) > spareFor
}
