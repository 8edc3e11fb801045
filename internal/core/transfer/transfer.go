// Package transfer copies chunks between a shard's replicas.
//
// The receiver pulls. It asks only for the chunks that its disk lacks, a few at a time, checks each against its hash and
// writes it at once. So a transfer of any size takes little memory, and goes on where it stopped after a break or a restart.
// The same pulling fills the gaps that a snapshot leaves (refill.go), and fetches a large edit that did not arrive ahead of its entry (payload.go).
package transfer

import (
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/spare"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Peers is the other sites' replicas of the shard.
type Peers interface {
	// Reachable is the sites that answer.
	Reachable() mesh.SiteSet
	// Nearest picks one of the sites. It avoids those in failed, if it can.
	Nearest(sites, failed mesh.SiteSet) mesh.Site
	// Link describes the way to a site.
	Link(mesh.Site) health.Link
	// Send may lose the message.
	Send(to mesh.Site, m proto.Message)
	// Broadcast is Send to every site within reach.
	Broadcast(m proto.Message)
}

// Erasures is what the replica knows of erased documents, whose chunks must not be written again.
type Erasures interface {
	Erased(doc string) bool
	// HeardErased passes on a donor's word that an erasure is committed.
	HeardErased(doc string)
}

// Reply sends a message back to the replica that a request came from.
type Reply func(proto.Message)

// Config is what the parts of this package are made with.
type Config struct {
	Tables   document.Tables
	Peers    Peers
	Erasures Erasures
	Start    job.Starter
	Now      func() mesh.Instant
	Window   *Window
	// Budget paces the copies that nobody waits for. It may be nil.
	Budget *spare.Budget
	// Pulls and Pushes count the chunks that have been asked for, or pushed, and are not yet written. They and Disk may be nil.
	Pulls, Pushes *capacity.Share
	Disk          *capacity.Disk
	// Active reports whether this replica speaks for its site, so that it and the other sites' are all the copies that count.
	Active func() bool
	// Expect is told of each pushed payload that has reached this disk.
	Expect func(chunk.ID)
	// Retry is how long a small request may go unanswered before it is sent again.
	Retry time.Duration
	// RequestBytes is about how much one request asks for.
	RequestBytes int
	// BulkBytes is the size from which a reply outlasts a broken connection.
	BulkBytes int
}
