package conns

import (
	"net"
	"net/http"
	"time"
)

// The bytes that come with a request may begin the next one's header, which net/http then parses with no further read.
// They cannot be seen from here, because of TLS. So they count only if net/http has begun a header and then wants more of it, which is rare.

// expectHead follows each change of state. Unless TLS or the express lane has read ahead too, only net/http's own buffer can hold any.
func (c *trackedConn) expectHead(state http.ConnState) {
	most := int64(longestHead)
	if state == http.StateIdle && !c.limiter.secure {
		most = shortHead
	}
	c.headBegun.Store(false)
	c.drained.Store(false)
	c.readAhead.Store(most)
}

// SetReadDeadline is how net/http starts its ReadHeaderTimeout, which it does once it has a header's first bytes. It sets none while it is idle.
func (c *trackedConn) SetReadDeadline(t time.Time) error {
	c.headBegun.Store(c.inHead.Load() && !t.IsZero())
	return c.Conn.SetReadDeadline(t)
}

// countReadAhead precedes a read. Those bytes have been parsed already, so if there is no room for them the connection cannot wait.
func (c *trackedConn) countReadAhead() error {
	if !c.headBegun.Load() {
		if c.inHead.Load() && !c.drained.Swap(true) { // At most a part of a TLS record is left, which came since the last time.
			c.usedUp.Store(c.drainedAt.Swap(c.read.Load()))
		}
		return nil
	}
	bytes := min(c.readAhead.Swap(0), c.read.Load()-c.usedUp.Load())
	if bytes == 0 {
		return nil
	}
	if _, counted, _ := c.account.countHead(int(bytes)); !counted {
		c.Close()
		return net.ErrClosed
	}
	return nil
}
