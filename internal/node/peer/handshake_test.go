package peer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func enrol(t testing.TB, a *auth.Authority, name string) *tls.Config {
	dir := t.TempDir()
	must(0, a.Enrol(dir, name))
	return must(auth.LoadKeys(dir, name)).Peers
}

func newSecureNetwork(t testing.TB, a *auth.Authority, delay time.Duration, names ...string) *network {
	w := &network{proxies: map[[2]*node]*proxy{}}
	for _, name := range names {
		w.nodes = append(w.nodes, startNode(t, Config{Self: name, TLS: enrol(t, a, name)}))
	}
	w.join(t, delay)
	return w
}

func TestDifferentSettingsAreNamedAtBothEnds(t *testing.T) {
	t.Parallel()
	a := startNode(t, Config{Self: "a/1", Peers: map[string]string{"b/1": ""}, Settings: map[string]string{"pool limit": "5"}})
	b := startNode(t, Config{Self: "b/1", Peers: map[string]string{"a/1": a.addr()}, Settings: map[string]string{"pool limit": "7"}})
	b.Send(a.name, 1, []byte("early"))
	for n, want := range map[*node]MismatchError{a: {"b/1", "pool limit", "5", "7"}, b: {"a/1", "pool limit", "7", "5"}} {
		eventually(t, n.name+" reports the mismatch", func() bool {
			got, ok := errors.AsType[*MismatchError](n.Peers()[0].Err)
			return ok && *got == want
		})
	}
	if len(a.inbox) > 0 || a.Reachable(b.name) || b.Reachable(a.name) {
		t.Error("the nodes talk all the same")
	}
	b.Close()
	b = startNode(t, Config{Self: "b/1", Peers: map[string]string{"a/1": a.addr()}, Settings: map[string]string{"pool limit": "5"}})
	eventually(t, "the error clears", func() bool { return a.direct(b) && a.status(b).Err == nil })
}

func TestWrongNodeAtAnAddressGetsNothing(t *testing.T) {
	t.Parallel()
	ours, theirs := must(auth.NewAuthority()), must(auth.NewAuthority())
	for name, c := range map[string]struct {
		dialler  *tls.Config
		answerer Config
		want     string
	}{
		"another node":          {nil, Config{Self: "c/1"}, "c/1 answers at the address given for b/1"},
		"a node under b's name": {enrol(t, ours, "a/1"), Config{Self: "b/1", TLS: enrol(t, ours, "c/1")}, "it is for c/1, not b/1"},
		"another cluster's b":   {enrol(t, ours, "a/1"), Config{Self: "b/1", TLS: enrol(t, theirs, "b/1")}, "unknown authority"},
		"b without TLS":         {enrol(t, ours, "a/1"), Config{Self: "b/1"}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c.answerer.Admit = func(string) bool { return true }
			wrong := startNode(t, c.answerer)
			p := newProxy(t, wrong.addr())
			a := startNode(t, Config{Self: "a/1", TLS: c.dialler, Peers: map[string]string{"b/1": p.listener.Addr().String()}})
			a.Send("b/1", 1, []byte("secret"))
			eventually(t, "a is refused, and tries again", func() bool {
				err := a.Peers()[0].Err
				return p.accepted.Load() > 1 && (c.want == "" || err != nil && strings.Contains(err.Error(), c.want))
			})
			if len(wrong.inbox) > 0 || len(wrong.Peers()) > 0 {
				t.Error("the wrong node heard from a")
			}
		})
	}
}

// opening is a well-formed hello and message.
func opening(from, to string) []byte {
	var f framer
	h := hello{from: from, to: to, started: time.Now().UnixNano(), settings: map[string]string{"link protocol": protocol}}
	return f.encode(h.encode(&f), []byte{4, kindMessage, 1, 'h', 'i'})
}

// intrude returns what the node answers before it closes the connection.
func intrude(t *testing.T, addr string, config *tls.Config, say []byte) []byte {
	c := must(net.Dial("tcp", addr))
	defer c.Close()
	c.SetDeadline(time.Now().Add(generous))
	if config != nil {
		c = tls.Client(c, config)
	}
	c.Write(say)
	answer, err := io.ReadAll(c)
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		t.Error("the connection was left open")
	}
	return answer
}

func TestStrangersGetNothing(t *testing.T) {
	t.Parallel()
	authority := must(auth.NewAuthority())
	secure, plain := newSecureNetwork(t, authority, 0, "a/1", "b/1"), newNetwork(t, 0, "a/1", "b/1")
	foreign := enrol(t, must(auth.NewAuthority()), "b/1")
	foreign.InsecureSkipVerify = true
	foreign.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &foreign.Certificates[0], nil }
	outdated := enrol(t, authority, "b/1")
	outdated.MinVersion, outdated.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	asB := opening("b/1", "a/1")
	for name, c := range map[string]struct {
		at  *network
		tls *tls.Config
		say []byte
	}{
		"HTTP":                          {plain, nil, []byte("GET / HTTP/1.1\r\n\r\n")},
		"noise":                         {plain, nil, noise(1 << 20)},
		"noise after the magic":         {plain, nil, append([]byte(magic), noise(1<<20)...)},
		"a huge hello":                  {plain, nil, new(framer).encode([]byte(magic), []byte{0xff, 0xff, 0xff, 0xff, 0x7f})},
		"an unknown node":               {plain, nil, opening("x/1", "a/1")},
		"the node's own name":           {plain, nil, opening("a/1", "a/1")},
		"no TLS":                        {secure, nil, asB},
		"no certificate":                {secure, &tls.Config{InsecureSkipVerify: true}, asB},
		"another cluster's certificate": {secure, foreign, asB},
		"another node's certificate":    {secure, enrol(t, authority, "c/1"), asB},
		"TLS 1.2":                       {secure, outdated, asB},
	} {
		if answer := intrude(t, c.at.nodes[0].addr(), c.tls, c.say); len(answer) > 0 || len(c.at.nodes[0].inbox) > 0 {
			t.Errorf("%s: was answered %q, and delivered %d messages", name, answer, len(c.at.nodes[0].inbox))
		}
	}
	for _, w := range []*network{secure, plain} {
		w.settle(t)
		exchange(t, w.nodes[0], w.nodes[1])
	}
	// The same words are accepted from the node that they name.
	genuine := must(tls.Dial("tcp", secure.nodes[0].addr(), enrol(t, authority, "b/1")))
	defer genuine.Close()
	genuine.Write(asB)
	secure.nodes[0].expect(t, secure.nodes[1], 1, []byte("hi"))
}

func TestSilentStrangersMakeWayForAPeer(t *testing.T) {
	var a arrivals
	oldest, far := net.Pipe()
	a.add(oldest)
	for range maxArrivals {
		c, _ := net.Pipe()
		defer a.add(c)()
	}
	far.SetDeadline(time.Now().Add(generous))
	if _, err := far.Read(make([]byte, 1)); err != io.EOF || a.waiting.Len() != maxArrivals {
		t.Errorf("%d wait, and the oldest reads %v", a.waiting.Len(), err)
	}
}

func TestStreams(t *testing.T) {
	t.Parallel()
	w := newSecureNetwork(t, must(auth.NewAuthority()), 0, "a/1", "a/2")
	a, b := w.nodes[0], w.nodes[1]
	if _, err := a.Dial(t.Context(), b.name, 7); err == nil {
		t.Error("dialled a topic on which nothing listens")
	}
	listener := b.Listen(7)
	ctx, cancel := context.WithCancel(t.Context())
	near := must(a.Dial(ctx, b.name, 7))
	cancel() // is for the dial only
	far := must(listener.Accept())
	if far.RemoteAddr().String() != a.name {
		t.Errorf("the stream is from %s", far.RemoteAddr())
	}
	far.SetReadDeadline(time.Now())
	if _, err := far.Read(make([]byte, 1)); err == nil {
		t.Error("read past the deadline")
	}
	far.SetReadDeadline(time.Time{})
	go func() {
		near.Write(noise(1 << 20))
		near.Close()
	}()
	if got := must(io.ReadAll(far)); !bytes.Equal(got, noise(1<<20)) {
		t.Errorf("read %d bytes, or the wrong ones", len(got))
	}
	far.Close()
	b.Close()
	if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}
