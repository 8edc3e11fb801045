package peer

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
)

// Addr is a node's name, as the address of a stream.
type Addr string

func (a Addr) Network() string { return "quillmesh" }
func (a Addr) String() string  { return string(a) }

// Dial opens a stream to a node that listens on the topic. A stream is its own connection
// to the peer port, checked like any other. It is never relayed, so it suits nodes of one site.
func (m *Mesh) Dial(ctx context.Context, to string, topic Topic) (net.Conn, error) {
	m.mu.Lock()
	addr := ""
	if l := m.links[to]; l != nil {
		addr = l.addr
	}
	m.mu.Unlock()
	if addr == "" {
		return nil, fmt.Errorf("dial %s: its address is not known", to)
	}
	ctx, cancel := context.WithTimeout(ctx, patientDial)
	defer cancel()
	s, err := m.connect(ctx, to, addr)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", to, err)
	}
	keep := context.AfterFunc(ctx, func() { s.Close() })
	st := &stream{socket: s, local: Addr(m.config.Self), remote: Addr(to)}
	if err = m.openStream(st, topic); !keep() {
		err = ctx.Err()
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("dial %s: %w", to, err)
	}
	return st, nil
}

func (m *Mesh) openStream(st *stream, topic Topic) (err error) {
	if _, err := st.socket.Write(m.hello(string(st.remote), forStream, uint64(topic)).encode(&st.out)); err != nil {
		return err
	}
	var answer hello
	if answer, st.in, err = readHello(st.socket); err != nil {
		return err
	}
	return m.checkAnswer(answer, string(st.remote))
}

// Listen yields the streams that are dialled on a topic. Each one's RemoteAddr is its node's name.
func (m *Mesh) Listen(topic Topic) net.Listener {
	m.mu.Lock()
	defer m.mu.Unlock()
	ctx, cancel := context.WithCancel(m.ctx)
	l := &listener{Addr(m.config.Self), make(chan net.Conn), ctx.Done(), cancel}
	m.listeners[topic] = l
	return l
}

func (m *Mesh) acceptStream(s socket, h hello, in *unframer) error {
	m.mu.Lock()
	listener, welcome := m.listeners[Topic(h.number)], m.admit(h.from) != nil
	m.mu.Unlock()
	if listener == nil || !welcome {
		return fmt.Errorf("%s is not a peer, or nothing listens on topic %d", h.from, h.number)
	}
	st := &stream{socket: s, in: in, local: Addr(m.config.Self), remote: Addr(h.from)}
	if _, err := s.Write(m.hello(h.from, forStream, h.number).encode(&st.out)); err != nil {
		return err
	}
	select {
	case listener.streams <- st:
		return nil
	case <-listener.done:
		return net.ErrClosed
	}
}

type listener struct {
	addr    Addr
	streams chan net.Conn
	done    <-chan struct{}
	cancel  func()
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case st := <-l.streams:
		return st, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Close() error {
	l.cancel()
	return nil
}

// stream is a socket whose bytes travel in frames.
type stream struct {
	socket
	local, remote Addr

	reading sync.Mutex
	in      *unframer
	writing sync.Mutex
	out     framer
	encoded []byte
}

func (st *stream) LocalAddr() net.Addr  { return st.local }
func (st *stream) RemoteAddr() net.Addr { return st.remote }

func (st *stream) Read(p []byte) (int, error) {
	st.reading.Lock()
	defer st.reading.Unlock()
	return st.in.Read(p)
}

func (st *stream) Write(p []byte) (written int, err error) {
	st.writing.Lock()
	defer st.writing.Unlock()
	for part := range slices.Chunk(p, maxWrite) {
		st.encoded = st.out.encode(st.encoded[:0], part)
		if _, err := st.socket.Write(st.encoded); err != nil {
			return written, err
		}
		written += len(part)
	}
	return written, nil
}
