// Package node runs one process of a cluster: it hosts replicas, gives them
// their disk, links and clocks, and takes any request to the replica that can answer it.
//
// Every method is safe for concurrent use and returns within about three and a half seconds.
// Every error is a *problem.Error, or the context's own.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/cluster"
	"quillmesh.dev/quillmesh/internal/feed"
	"quillmesh.dev/quillmesh/internal/group"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/peer"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/probe"
	"quillmesh.dev/quillmesh/internal/replica"
	"quillmesh.dev/quillmesh/internal/revocation"
	"quillmesh.dev/quillmesh/internal/rpc"
	"quillmesh.dev/quillmesh/internal/store"
)

// Config is all that a node is told.
type Config struct {
	Cluster     cluster.Cluster
	Self        cluster.Node // one of Cluster.Nodes
	Dir         string
	Memory      memory.Size
	TLS         *tls.Config // between nodes; nil for none
	ClockOffset time.Duration
	Build       string // shown in Status
}

// Node is one running node.
type Node struct {
	config  Config
	sites   []string
	site    mesh.Site
	run     uint64
	started time.Time

	life    context.Context
	end     context.CancelCauseFunc
	workers sync.WaitGroup
	wired   chan struct{} // closed once messages can be handled

	hadDisk bool // one that it set aside as damaged, so this is no founding
	disk    *store.Store
	runner  *loop.Runner
	links   *peer.Mesh
	group   *group.Group
	calls   *rpc.Exchange
	feeds   *feed.Hub
	gate    *pool.Gate
	board   *pool.Board
	shared  *replica.Shared

	revocations *revocation.List

	contacts contacts
	layout   atomic.Pointer[layout]
	relaying sync.Mutex // held to change the layout
	unsaved  chan struct{}

	// hosts are the replicas that answer for this site, and learners those that are being copied here.
	hosts, learners [mesh.Shards]atomic.Pointer[loop.Host]
	lastSeated      [mesh.Shards]atomic.Pointer[loop.Host] // though it may have stopped, for its heir
	steward         steward
	ready           atomic.Bool
	stopping        atomic.Bool
	draining        atomic.Bool
	busy            atomic.Bool
	forcedUntil     atomic.Int64

	posting  sync.Mutex // held for statuses, and for the sets that pongs report with them
	statuses *probe.Board
	moves    moves
	urgent   atomic.Uint64 // the shards that want a probe now
	probeNow chan struct{}

	texts     texts
	ledgers   ledgers
	listeners atomic.Pointer[[]func([]byte)]
}

// Start opens the node's disk and peer port. The node then finds the others by itself.
func Start(config Config) (*Node, error) {
	sites := config.Cluster.Sites()
	site := mesh.Site(slices.Index(sites, config.Self.Site))
	n := &Node{
		config: config, sites: sites, site: site, run: rand.Uint64() | 1, started: time.Now(),
		wired: make(chan struct{}), unsaved: make(chan struct{}, 1), probeNow: make(chan struct{}, 1),
		gate: pool.NewGate(site, config.Cluster.PoolPeriod), board: pool.NewBoard(site, config.Cluster.PoolLimit),
	}
	n.statuses, n.ledgers.open = probe.NewBoard(n.run), map[uint64]*ledger{}
	n.shared = replica.NewShared(config.Memory.Documents(), func() time.Duration { return time.Since(n.started) })
	n.life, n.end = context.WithCancelCause(context.Background())
	n.calls = rpc.New(n.life, func(to string, message []byte) { n.links.Send(to, topicCall, message) }, n.serve)
	n.feeds = feed.NewHub(n.life, func(doc string) feed.Source { return &source{node: n, doc: doc} })

	listener, err := net.Listen("tcp", config.Self.PeerListen)
	if err != nil {
		return nil, err
	}
	if err := n.openDisk(); err != nil {
		listener.Close()
		return nil, err
	}
	if err := n.connect(listener); err != nil {
		n.disk.Close()
		return nil, err
	}
	n.runner = loop.NewRunner(n.disk, loopClock{n})
	for _, work := range []func(){n.steer, n.keepProbing, n.keepReporting, n.keepSaving, n.keepJoining, n.keepRevocations, n.keepComparingClocks} {
		n.workers.Go(work)
	}
	return n, nil
}

// Site is the name of this node's site.
func (n *Node) Site() string { return n.config.Self.Site }

// Name is this node's name within its site.
func (n *Node) Name() string { return n.config.Self.Name }

// Ready reports whether the replicas that this node hosts have caught up and may answer.
// Once ready, a node stays so until it is closed: cut off, it still serves reads, marked stale.
func (n *Node) Ready() bool { return n.ready.Load() && !n.stopping.Load() }

// Failed is closed if the node cannot go on. Close then says why.
func (n *Node) Failed() <-chan struct{} { return n.life.Done() }

// Close stops the node. After store.ErrDamaged, starting it again sets the damaged data aside.
func (n *Node) Close() error {
	n.stopping.Store(true)
	n.retireAbsent()
	n.end(nil)
	n.workers.Wait()
	n.runner.Close()
	n.steward.hush.Keep(false)
	n.group.Close()
	n.links.Close()
	err := context.Cause(n.life)
	if errors.Is(err, context.Canceled) {
		err = n.saveTable()
	}
	slog.Info("stopped")
	return errors.Join(err, n.disk.Close())
}

// instantsStart keeps the zero Instant, which means never, far in the past.
const instantsStart = mesh.Instant(24 * time.Hour)

func (n *Node) now() mesh.Instant { return instantsStart.Add(time.Since(n.started)) }

// timeOf turns an instant into a reading of the monotonic clock.
func (n *Node) timeOf(t mesh.Instant) time.Time {
	if t == 0 {
		return time.Unix(0, 0)
	}
	return n.started.Add(t.Sub(instantsStart))
}

func (n *Node) wall() time.Time { return time.Now().Add(n.config.ClockOffset) }

func (n *Node) clock() replica.Clock {
	t := time.Now()
	now, wall := instantsStart.Add(t.Sub(n.started)), t.Add(n.config.ClockOffset)
	return replica.ReadClock(n.gate, now, wall)
}

// loopClock is the node's time, for its loop.
type loopClock struct{ node *Node }

func (c loopClock) Now() mesh.Instant    { return c.node.now() }
func (c loopClock) Clock() replica.Clock { return c.node.clock() }

// every calls f at once, and then at intervals until the node ends.
func (n *Node) every(interval time.Duration, f func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for n.life.Err() == nil {
		f()
		select {
		case <-ticker.C:
		case <-n.life.Done():
		}
	}
}

// signal wakes whoever waits on a channel of capacity one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
