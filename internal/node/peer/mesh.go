// Package peer carries messages between nodes, as a full mesh on a best-effort basis.
//
// A link is this node's relation to one other. It has one control connection, a TCP connection for small
// messages that either end may dial, and on demand some bulk connections, over which large messages are
// striped. When a link has no working control connection, both kinds go through a node that reaches both ends.
// While a link loses packets, its small messages are repeated over many redundant connections instead.
//
// Messages arrive whole and unaltered or not at all, and in order while the route stays the same
// and does not use repetition.
package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/node/routes"
)

// Topic tells the receiver what a message or a stream is about. It means nothing here.
type Topic uint64

// Config describes one node. Every name has the form SITE/NODE.
type Config struct {
	Self string
	// Listener is the peer port. The Mesh closes it.
	Listener net.Listener
	// Peers maps the other nodes' names to their addresses.
	Peers map[string]string
	// TLS serves both ends of a connection, and must verify both. A node's name is its
	// certificate's common name. Nil means no encryption, and names taken on trust.
	TLS *tls.Config
	// Settings must be equal at two nodes, or they refuse each other with a [MismatchError].
	Settings map[string]string
	// Admit says whether to accept a node that dials in and is not a peer yet. Nil admits none.
	// It must not call the Mesh.
	Admit func(name string) bool
	// Receive is called from many goroutines, and may keep the payload. It must be quick:
	// while it runs its connection is not read, and after 700 ms that looks like a cut.
	Receive func(from string, topic Topic, payload []byte)
	// Changed, if set, hears of every change to a peer's Reachable, Via or Err, from one goroutine.
	Changed func(Status)
	// Rerouted, if set, hears that small messages to a node now take another connection, so that those on their way may be lost.
	Rerouted func(name string)
	// Arriving, if set, hears of each piece of a large message from a node, with the whole message's size, and what it answers if its sender has said.
	// Both must be quick, and must not call the Mesh.
	Arriving func(name string, bytes int, answers uint64)
	// Lengthened, if set, hears that messages to a node have left a relay for its own link, which lags. It must be as quick.
	Lengthened func(name string, roundTrip time.Duration)
	// Undelivered, if set, hears on each tick how long the oldest large message to each node, of those for edits and votes, has been on its way. It must be quick.
	Undelivered func(ages map[string]time.Duration)
	// Displaced, if set, makes a message for a process that is not listened to, because a later one has its name. It must be quick.
	Displaced func() (Topic, []byte)
	// MaxWaiting bounds the bytes of large messages that wait for one link, unless there is only one. Zero means MaxBulk.
	MaxWaiting int
	// Log defaults to slog's.
	Log *slog.Logger

	countPackets func(net.Conn) (packets, bool) // for tests, whose proxies lose no packets
}

// Mesh is one node's links. It is safe for concurrent use.
type Mesh struct {
	config   Config
	started  time.Time
	ctx      context.Context
	cancel   context.CancelFunc
	running  sync.WaitGroup
	changed  chan struct{}
	arrivals arrivals
	assembly assembly
	inflow   inflow
	gather   atomic.Int64

	byName sync.Map // links again, so that Send need not take mu

	// mu guards the fields below, and those of links and conns that name no other guard.
	mu             sync.Mutex
	links          map[string]*link
	router         *routes.Router
	listeners      map[Topic]*listener
	redundantDials int
	toldOfTwinsAt  time.Duration
	closed         bool
}

// New starts to accept and to dial.
func New(config Config) (*Mesh, error) {
	if config.Listener == nil || config.Receive == nil {
		return nil, errors.New("a mesh needs a Listener and a Receive function")
	}
	for name := range config.Peers {
		if !validName(name) {
			return nil, fmt.Errorf("the peer %q is not named SITE/NODE", name)
		}
	}
	if !validName(config.Self) {
		return nil, fmt.Errorf("this node, %q, is not named SITE/NODE", config.Self)
	}
	if config.Log == nil {
		config.Log = slog.Default()
	}
	if config.Rerouted == nil {
		config.Rerouted = func(string) {}
	}
	if config.Arriving == nil {
		config.Arriving = func(string, int, uint64) {}
	}
	if config.Undelivered == nil {
		config.Undelivered = func(map[string]time.Duration) {}
	}
	if config.countPackets == nil {
		config.countPackets = countPackets
	}
	settings := map[string]string{"link protocol": protocol}
	maps.Copy(settings, config.Settings)
	config.Settings = settings

	m := &Mesh{
		config: config, started: time.Now(), changed: make(chan struct{}, 1),
		router: routes.New(config.Self, rand.NewPCG(rand.Uint64(), 0)),
		links:  map[string]*link{}, listeners: map[Topic]*listener{},
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	for name, addr := range config.Peers {
		m.Add(name, addr)
	}
	m.running.Go(m.acceptAll)
	m.running.Go(m.keepTime)
	m.running.Go(m.reportChanges)
	return m, nil
}

func validName(name string) bool {
	site, node, _ := strings.Cut(name, "/")
	return site != "" && node != "" && len(name) <= 256
}

// now is never zero, so that zero can mean "never".
func (m *Mesh) now() time.Duration { return time.Since(m.started) + time.Hour }

// Gather has each control connection to a distant node write only so often, so that messages share packets. Zero ends that.
func (m *Mesh) Gather(every time.Duration) { m.gather.Store(int64(every)) }

// Add makes a node a peer, or changes its address. Without an address, that node must do the dialling.
func (m *Mesh) Add(name, addr string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if name == m.config.Self || m.closed {
		return
	}
	l := m.links[name]
	if l == nil {
		l = m.newLink(name)
	}
	l.addr, l.learned = addr, false
	l.review()
}

// Send queues a message and never blocks. It drops the message if the queue is full or the
// name is no peer's. With no route yet the message waits up to a second, and leaves together
// with the hello: do not ask Reachable first. A payload is copied, unless it is over 256 KB,
// when Send is SendBulk.
func (m *Mesh) Send(to string, topic Topic, payload []byte) {
	if len(payload) > maxSmall {
		m.SendBulk(to, topic, payload)
	} else if l := m.find(to); l != nil {
		l.send(topic, payload)
	}
}

func (m *Mesh) find(name string) *link {
	found, _ := m.byName.Load(name)
	l, _ := found.(*link)
	return l
}

// Close gives queued messages a moment to leave, and returns once Receive is no longer running.
func (m *Mesh) Close() error {
	m.mu.Lock()
	m.closed = true
	for _, l := range m.links {
		l.remove()
	}
	m.mu.Unlock()
	m.cancel()
	err := m.config.Listener.Close()
	m.running.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

func (m *Mesh) keepTime() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-m.ctx.Done():
			return
		case <-ticker.C:
		}
		m.mu.Lock()
		m.review()
		for _, l := range m.links {
			l.maintainBulk(m.now())
			l.maintainRedundantConns(m.now())
		}
		m.tellOfTwins(m.now())
		ages := m.undelivered(m.now())
		m.mu.Unlock()
		m.config.Undelivered(ages)
		m.assembly.expire(m.now())
	}
}

func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
