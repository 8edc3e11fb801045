package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/node/reconciler"
	"quillmesh.dev/quillmesh/internal/node/rpc"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Runtime is all that operations may use of a node: running a Method at the node that hosts a shard, asking this node's own replicas,
// the clock, and the shares of memory. It gives no way to the disk, the links or placement.
type Runtime struct {
	config Config
	sites  []string
	site   mesh.Site

	life      context.Context
	workers   sync.WaitGroup
	stopping  atomic.Bool
	limping   atomic.Bool // see slow_disk.go
	loopPulse pulse

	format   *wire.Switch
	clock    *clock
	links    stampingLinks
	calls    *rpc.Exchange
	batching *batching

	directory *directory.Directory
	replicas  *reconciler.Reconciler[*loop.Host]
	board     *pool.Board
	budget    *budget
	policy    *policy.List

	readTimes    [mesh.Shards]shardReadTimes
	awakeAt      atomic.Int64 // when it last knew that it had missed no read time, or zero if it has no neighbour
	passingEarly atomic.Int64 // the requests that left for other sites before this node had caught up, and are still there
	guests       guests
	keeper       Keeper
	passed       atomic.Uint64 // all that other sites have taken
	weaned       atomic.Bool

	lastRetention atomic.Pointer[retentionRead]

	parts [methodNumbers]any // by the number of each method that they run
}

// Life ends when the node does.
func (n *Runtime) Life() context.Context { return n.life }

// Go runs work that must end with Life. The node waits for it before it closes its disk.
func (n *Runtime) Go(work func()) { n.workers.Go(work) }

// Format is the one that is on at this node. An operation that stores anything newer than the base must call Require.
func (n *Runtime) Format() wire.Format { return n.format.On() }

// Secure reports whether clients need credentials.
func (n *Runtime) Secure() bool { return n.config.TLS != nil }

func (n *Runtime) OwnSite() mesh.Site { return n.site }

func (n *Runtime) SiteName(site mesh.Site) string { return n.sites[site] }

// Hosted is the shards that are placed at this node.
func (n *Runtime) Hosted() placement.Set { return n.directory.Layout().Mine }

// Neighbour is the node of this site that hosts a shard, or nil for this one.
func (n *Runtime) Neighbour(shard mesh.Shard) *directory.Peer {
	return n.directory.Layout().Neighbour(shard)
}

// MayBeRunning is false of a node that is down, or to which there is no way.
func (n *Runtime) MayBeRunning(other *directory.Peer) bool {
	return n.links.Reachable(other.ID) && !other.Down(n.clock.Now())
}

// Board has what the pool's accounts last reported.
func (n *Runtime) Board() *pool.Board { return n.board }

// Now reads the monotonic clock that the replicas go by.
func (n *Runtime) Now() mesh.Instant { return n.clock.Now() }

// TimeOf is the time of an Instant, for time.Since.
func (n *Runtime) TimeOf(t mesh.Instant) time.Time { return n.clock.timeOf(t) }

// Today is the pool's day, or 0 if that is not known yet.
func (n *Runtime) Today() pool.Day { return n.clock.Today() }

// StampMS is the time that people are shown for what is done now.
func (n *Runtime) StampMS() int64 { return n.clock.StampMS() }

// Busy reports whether the node has so much to do that it gathers its work.
func (n *Runtime) Busy() bool { return n.batching.busy.Load() }

// AwaitShowing holds a feed back until the moment at which all of a busy node's feeds write.
func (n *Runtime) AwaitShowing() { n.batching.awaitShowing() }

// FeedBacklogs is the memory for what watchers have yet to read.
func (n *Runtime) FeedBacklogs() *memory.Pool { return n.budget.feeds }
