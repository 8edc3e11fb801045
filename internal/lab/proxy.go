package lab

import (
	"bytes"
	"errors"
	"net"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/alarm"
)

// window bounds what one connection holds in flight each way, as TCP's buffers do.
const window = 16 << 20

// serveProxy carries each connection to target, with out delaying what the dialler sends and back the answers.
func serveProxy(l net.Listener, target string, out, back *wire) {
	for {
		near, err := l.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // Out of descriptors, for now.
			time.Sleep(10 * time.Millisecond)
			continue
		}
		go carry(near.(*net.TCPConn), target, out, back)
	}
}

// A session is one connection through a proxy.
type session struct {
	near, far *net.TCPConn
	ended     chan struct{}
	once      sync.Once
}

func carry(near *net.TCPConn, target string, out, back *wire) {
	// Loopback connected at once. A real dialler could send only after the handshake's round trip.
	opens := time.Now().Add(out.delay() + back.delay())
	far, err := net.Dial("tcp", target)
	if err != nil {
		alarm.SleepUntil(opens)
		abort(near)
		return
	}
	s := &session{near: near, far: far.(*net.TCPConn), ended: make(chan struct{})}
	if !out.admit(s) {
		s.reset()
		return
	}
	defer out.forget(s)
	var both sync.WaitGroup
	both.Go(func() { s.pump(s.near, s.far, out, opens) })
	both.Go(func() { s.pump(s.far, s.near, back, opens) })
	both.Wait()
	s.near.Close()
	s.far.Close()
}

func (s *session) reset() {
	s.once.Do(func() {
		close(s.ended)
		abort(s.near)
		abort(s.far)
	})
}

func abort(conn *net.TCPConn) {
	conn.SetLinger(0)
	conn.Close()
}

// pump moves one direction's bytes, and then its end, each after the wire's delay.
func (s *session) pump(from, to *net.TCPConn, w *wire, opens time.Time) {
	line := newLine()
	go line.fill(from, w, opens)
	for lost := false; ; {
		alarm.SleepUntil(line.next())
		lost = lost || !w.passes(s.ended)
		due, last := line.takeDue()
		if !lost {
			lost = w.narrow.write(to, due) != nil
			if lost { // The receiver is gone, and its reset takes a while to come back.
				time.AfterFunc(w.delay(), s.reset)
			}
		}
		if last {
			if !lost {
				to.CloseWrite()
			}
			return
		}
	}
}

// A line holds bytes until they are due.
type line struct {
	mu      sync.Mutex
	changed sync.Cond
	chunks  []chunk
	size    int
}

// A chunk without data is the end of the stream.
type chunk struct {
	due  time.Time
	data []byte
}

func newLine() *line {
	l := &line{}
	l.changed.L = &l.mu
	return l
}

func (l *line) fill(from net.Conn, w *wire, opens time.Time) {
	buffer := make([]byte, 64<<10)
	var watch snagWatch
	for {
		n, err := from.Read(buffer)
		sent := time.Now()
		if sent.Before(opens) {
			sent = opens
		}
		if err != nil {
			l.put(chunk{due: sent.Add(w.delay())})
			return
		}
		w.carried.Add(int64(n))
		if !watch.caught(buffer[:n], w.snag.Load()) {
			l.put(chunk{sent.Add(w.delay()), bytes.Clone(buffer[:n])})
		}
	}
}

// A snagWatch looks for a word in a stream, also across two reads.
type snagWatch struct {
	tail  []byte
	found bool
}

func (s *snagWatch) caught(data []byte, word *[]byte) bool {
	if !s.found && word != nil && len(*word) > 0 {
		seen := append(s.tail, data...)
		s.found, s.tail = bytes.Contains(seen, *word), seen[max(len(seen)-len(*word), 0):]
	}
	return s.found
}

func (l *line) put(c chunk) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.size >= window {
		l.changed.Wait()
	}
	l.chunks = append(l.chunks, c)
	l.size += len(c.data)
	l.changed.Broadcast()
}

// next waits for a chunk, and returns when it is due.
func (l *line) next() time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.chunks) == 0 {
		l.changed.Wait()
	}
	return l.chunks[0].due
}

func (l *line) takeDue() (due net.Buffers, last bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for now := time.Now(); len(l.chunks) > 0 && !l.chunks[0].due.After(now); l.chunks = l.chunks[1:] {
		data := l.chunks[0].data
		l.chunks[0].data = nil
		l.size -= len(data)
		due, last = append(due, data), data == nil
	}
	l.changed.Broadcast()
	return due, last
}

// Delay carries one connection to target over a link that takes so long each way, and returns when it ends.
// It lets another system be measured on the same links.
func Delay(conn *net.TCPConn, target string, oneWay time.Duration) {
	carry(conn, target, newWire(oneWay), newWire(oneWay))
}
