package peer

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"

	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	magic = "QMSH"
	// protocol changes only with an incompatible change to a record after the hello.
	protocol = "2"
	maxHello = 8 << 10
)

type purpose uint8

const (
	forControl purpose = iota
	forBulk
	forStream
	forRedundant
	purposes
)

// hello is the first record each way. The dialler does not wait for the answer.
//
// Its fields are fixed for ever, and are not protobuf, so that any two builds can tell each other why they will not talk.
// A later build may add settings, or a protobuf message after the last field. This build ignores both.
type hello struct {
	from, to string
	started  int64 // when the sender's process began: of two with one name, the later is preferred
	purpose  purpose
	number   uint64 // a control connection's place among its dialler's attempts, or a stream's topic
	settings map[string]string
}

func (m *Mesh) hello(to string, p purpose, number uint64) hello {
	return hello{m.config.Self, to, m.started.UnixNano(), p, number, m.config.Settings}
}

// encode returns the first bytes of a connection.
func (h hello) encode(f *framer) []byte {
	var w, record wire.Writer
	w.Text(h.from)
	w.Text(h.to)
	w.Int(h.started)
	w.Uint(uint64(h.purpose))
	w.Uint(h.number)
	w.Count(len(h.settings))
	for name, value := range h.settings {
		w.Text(name)
		w.Text(value)
	}
	record.Bytes(w)
	return f.encode([]byte(magic), record)
}

var errStranger = errors.New("it does not speak the peer protocol")

// readHello spends nothing on a connection until it has seen the magic.
func readHello(source io.Reader) (hello, *unframer, error) {
	var start [len(magic)]byte
	if _, err := io.ReadFull(source, start[:]); err != nil {
		return hello{}, nil, err
	}
	if bytes.HasPrefix(start[:], []byte("\x16\x03")) {
		return hello{}, nil, errors.New("it speaks TLS, but this node was started with --insecure")
	} else if string(start[:]) != magic {
		return hello{}, nil, errStranger
	}
	in := newUnframer(source)
	record, err := in.record(maxHello)
	if err != nil {
		return hello{}, nil, err
	}
	r := wire.NewReader(record)
	h := hello{r.Text(), r.Text(), r.Int(), purpose(r.Below(uint64(purposes))), r.Uint(), map[string]string{}}
	for range r.Count() {
		name := r.Text()
		h.settings[name] = r.Text()
	}
	if r.Err() != nil || !validName(h.from) {
		return hello{}, nil, errStranger
	}
	return h, in, nil
}

// MismatchError says that two nodes were started with different settings, and will not talk.
type MismatchError struct {
	Peer, Setting string
	Ours, Theirs  string
}

func (e *MismatchError) Error() string {
	return fmt.Sprintf("%s has %s %q, but this node has %q: start every node with the same",
		e.Peer, e.Setting, e.Theirs, e.Ours)
}

// agree checks that a hello is meant for this node, and that it has the same value for each of this node's settings.
func (m *Mesh) agree(h hello) error {
	if h.to != m.config.Self {
		return fmt.Errorf("%s looks for %s at the address of %s: check its list of peers", h.from, h.to, m.config.Self)
	}
	ours := m.config.Settings
	for _, name := range slices.Sorted(maps.Keys(ours)) {
		if ours[name] != h.settings[name] {
			return &MismatchError{h.from, name, ours[name], h.settings[name]}
		}
	}
	return nil
}

// checkAnswer is agree for the dialler, which knows whom it wants.
func (m *Mesh) checkAnswer(h hello, want string) error {
	if h.from != want {
		return fmt.Errorf("%s answers at the address given for %s: check the list of peers", h.from, want)
	}
	return m.agree(h)
}

// socket is a connection, with TLS if the mesh has it.
type socket struct {
	net.Conn
	tcp net.Conn
}

// Close does not say goodbye in TLS, which on a dead connection would block.
func (s socket) Close() error { return s.tcp.Close() }

var errImpostor = errors.New("wrong certificate")

// proves checks a name against the certificate at the other end.
func (s socket) proves(name string) error {
	secure, ok := s.Conn.(*tls.Conn)
	if !ok {
		return nil
	}
	chains := secure.ConnectionState().VerifiedChains
	if len(chains) == 0 {
		return fmt.Errorf("%w: %s showed none", errImpostor, name)
	}
	if holder := chains[0][0].Subject.CommonName; holder != name {
		return fmt.Errorf("%w: it is for %s, not %s", errImpostor, holder, name)
	}
	return nil
}
