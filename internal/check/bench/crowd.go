package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// watchEverywhere adds watchers of the hottest document until the cluster has n, the mirrors included.
func (r *run) watchEverywhere(n int) {
	for _, s := range r.homes {
		r.addWatchers(r.watching, s, n/3-1, fromNewest)
	}
	r.addWatchers(r.watching, r.homes[0], r.RangeWatchers, fromRange)
}

// A beginning is where a watch starts.
type beginning int

const (
	fromNewest beginning = iota // the version that the mirror has
	fromReset                   // the whole text
	fromRange                   // a range at a random place, which is all that it follows
)

const watchedRange = 5000

// addWatchers starts watchers that cost the node as much as any, and us very little: they only drain.
func (r *run) addWatchers(ctx context.Context, s *site, n int, from beginning) {
	if n <= 0 || !r.plays(0) {
		return
	}
	m, opened := r.docs[0].mirrors[s.index], make(chan watchSocket)
	open := func(wait time.Duration) { r.watchers.Go(func() { m.openWatchSocket(ctx, wait, from, opened) }) }
	r.watchers.Go(func() {
		sweep(ctx, opened, func() {
			r.retries.count(reconnected)
			open(time.Second)
		})
	})
	// They are started in turn, and keep no goroutine. Thousands at once would stall the proxies in this process.
	r.watchers.Go(func() {
		for i, began := 0, time.Now(); i < n && ctx.Err() == nil; i++ {
			time.Sleep(time.Until(began.Add(time.Duration(i) * 200 * time.Microsecond)))
			open(0)
		}
	})
}

const reconnected = "a draining watcher connected again"

// A watchSocket is the socket of a watch, taken out of Go's hands so that no arrival wakes anything.
type watchSocket int

// openWatchSocket tries to open a watch until it can hand one over, or ctx ends.
func (m *mirror) openWatchSocket(ctx context.Context, wait time.Duration, from beginning, opened chan<- watchSocket) {
	for ; sleep(ctx, wait) == nil; wait = time.Second {
		fd, err := m.openWatch(from)
		if err != nil {
			m.run.retries.count(reconnected)
			continue
		}
		select {
		case opened <- watchSocket(fd):
		case <-ctx.Done():
			syscall.Close(fd)
		}
		return
	}
}

func (m *mirror) openWatch(from beginning) (fd int, err error) {
	c, err := m.doc.sender(m.site).dial()
	if err != nil {
		return 0, err
	}
	socket := c.Conn
	if secure, ok := socket.(*tls.Conn); ok { // What nobody reads need not be decrypted.
		socket = secure.NetConn()
	}
	defer socket.Close()
	line := "GET /v1/docs/" + m.doc.name + "/watch"
	switch from {
	case fromNewest:
		line += "?since=" + m.newest.Load().version
	case fromRange:
		at := rand.IntN(cmp.Or(m.run.Size, 3_000_000))
		line += fmt.Sprintf("?from=%d&to=%d", at, at+watchedRange)
	}
	if m.run.Gzip {
		asking := *c.endpoint
		asking.headers += "Accept-Encoding: gzip\r\n"
		c.endpoint = &asking
	}
	if err := c.send("", line, nil); err != nil {
		return 0, err
	}
	if h, err := c.readHead(); err != nil || h.status != http.StatusOK {
		return 0, errors.Join(err, fmt.Errorf("answered %d", h.status))
	}
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	var dupErr error
	err = raw.Control(func(original uintptr) { fd, dupErr = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(err, dupErr)
}

// sweep empties every socket in turn, many times a second, until ctx ends. It calls lost for each whose stream ends.
func sweep(ctx context.Context, opened <-chan watchSocket, lost func()) {
	var watchSockets []watchSocket
	scratch := make([]byte, 1<<20)
	for next := time.After(0); ; {
		select {
		case t := <-opened:
			watchSockets = append(watchSockets, t)
		case <-next:
			watchSockets = slices.DeleteFunc(watchSockets, func(t watchSocket) bool {
				ended := !t.empty(scratch)
				if ended {
					lost()
				}
				return ended
			})
			next = time.After(20*time.Millisecond + time.Duration(len(watchSockets))*10*time.Microsecond)
		case <-ctx.Done():
			for _, t := range watchSockets {
				syscall.Close(int(t))
			}
			return
		}
	}
}

// empty throws away what has arrived, which Linux does without copying it. It reports whether the stream goes on.
func (t watchSocket) empty(scratch []byte) bool {
	for {
		n, _, err := unix.Recvfrom(int(t), scratch, unix.MSG_TRUNC|unix.MSG_DONTWAIT)
		switch {
		case err == unix.EAGAIN || err == unix.EINTR || 0 < n && n < len(scratch):
			return true
		case n <= 0:
			syscall.Close(int(t))
			return false
		}
	}
}
