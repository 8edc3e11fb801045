package bench

import (
	"net"
	"time"
)

// A sender's workers are its pool of connections. As with our clients, a connection is opened before it is needed,
// and nothing waits for a handshake while another connection comes free.

const (
	// idleLimit ends the connections that a burst left behind, which would count as the node's memory.
	idleLimit = 5 * time.Second
	// turnAfter is how long a connection that is kept goes without an edit. A node closes a new one that stays unused for 30 s.
	turnAfter = 2 * idleLimit
	// dialsAtOnce keeps a slow moment of a node from bringing it thousands of handshakes.
	dialsAtOnce = 256
)

type idler struct {
	*worker
	since time.Duration
}

// dispatch finds an edit or a batch its connection. It is called with the sender's lock.
func (l *sender) dispatch(e *edit) {
	switch last := len(l.idle) - 1; {
	case l.closed:
		return
	case last < 0:
		l.queue = append(l.queue, e)
	case l.run.now()-l.idle[0].since > turnAfter:
		l.idle[0].inbox <- e
		l.idle = l.idle[1:]
	default:
		l.idle[last].inbox <- e
		l.idle = l.idle[:last]
	}
	l.hire()
}

// warm opens connections ahead of need, and keeps so many.
func (l *sender) warm(workers int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keep = workers
	l.hire()
}

// hire dials for the edits that queue, and for the connections that are to be kept. It is called with the sender's lock.
func (l *sender) hire() {
	isShort := func() bool { return l.dialling < len(l.queue) || l.workers < l.keep && !l.failedLately() }
	for !l.closed && isShort() && l.dialling < dialsAtOnce && (l.workers == 0 || l.site.allowance.Load() > 0) {
		l.workers++
		l.dialling++
		l.site.allowance.Add(-1)
		go l.work()
	}
}

// release is called with the sender's lock.
func (l *sender) release(workers int) {
	l.workers -= workers
	l.site.allowance.Add(int64(workers))
}

func (l *sender) work() {
	w := &worker{sender: l, inbox: make(chan *edit, 1)}
	defer w.hangUp()
	if err := w.connect(); err != nil {
		l.failed.Store(int64(l.run.now()))
		for _, e := range l.dialFailed() {
			l.fail(e, err)
		}
		return
	}
	l.mu.Lock()
	l.dialling--
	l.mu.Unlock()
	for e := l.next(w); e != nil; e = l.next(w) {
		w.carry(e)
	}
}

func (w *worker) connect() (err error) {
	l := w.sender
	if l.isSilent.Load() {
		return errSilent
	}
	l.beginWait(w)
	defer l.endWait(w)
	w.conn, err = l.dialUntilSilent()
	return err
}

// dialFailed returns the edits that queue, unless a connection is open that will come free for them.
func (l *sender) dialFailed() (stranded []*edit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dialling--
	if l.release(1); l.workers == l.dialling {
		stranded, l.queue = l.queue, nil
	}
	return stranded
}

// next waits for a worker's next edit. It returns nil once the worker is not needed, or has lost its connection.
func (l *sender) next(w *worker) *edit {
	l.mu.Lock()
	switch {
	case l.closed || w.conn == nil:
		close(w.inbox)
		l.release(1)
	case len(l.queue) > 0:
		w.inbox <- l.queue[0]
		l.queue = l.queue[1:]
	default:
		now := l.run.now()
		l.idle = append(l.idle, idler{w, now})
		if oldest := l.idle[0]; l.workers > l.keep && now-oldest.since > idleLimit {
			close(oldest.inbox)
			l.idle = l.idle[1:]
			l.release(1)
		}
	}
	l.hire()
	l.mu.Unlock()
	return <-w.inbox
}

// lend gives a free connection away for good. It returns nil if there is none, or the node has not just shown that it is there.
func (l *sender) lend() net.Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := len(l.idle) - 1
	if last < 0 || !l.site.lookout.WasHeard(l.url) {
		return nil
	}
	w, lent := l.idle[last], l.idle[last].conn.Conn
	l.idle, w.conn = l.idle[:last], nil
	close(w.inbox)
	l.release(1)
	lent.SetDeadline(time.Time{})
	return lent
}

// distrustIdle is for a node that has fallen silent or broken a connection. Its other connections are probably lost too.
func (l *sender) distrustIdle() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dismissIdle()
}

// dismissIdle is called with the sender's lock.
func (l *sender) dismissIdle() {
	for _, w := range l.idle {
		close(w.inbox)
	}
	l.release(len(l.idle))
	l.idle = nil
}
