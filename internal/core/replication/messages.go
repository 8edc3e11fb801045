// Package replication moves entries and votes between the replicas of a shard.
//
// A Sender pushes each new entry once, and a Fetcher asks for whatever did not arrive. Messages may be lost,
// repeated or overtaken. Nothing here decides what is committed, so a mistake costs only time.
package replication

import (
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/peers"
	"quillmesh.dev/quillmesh/internal/core/precedence"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// BulkBytes is the size from which a message would hold up acknowledgements, and so goes by another connection.
const BulkBytes = 256 << 10

// Logs is what replication needs of a shardlog.Logs.
type Logs interface {
	Held() mesh.Vector
	Trimmed() mesh.Vector
	Written() mesh.Vector
	Durable() mesh.Vector
	Committed() mesh.Vector
	Voted() mesh.Vector
	VoteOf(mesh.Site) mesh.Vector
	Received(ballot shardlog.Ballot, from mesh.Vector) mesh.Vector
	Expected(ballot shardlog.Ballot, from mesh.Vector) mesh.Vector
	LaterViewOverflowed() bool
	Bytes(mesh.Site) int
	Run(site mesh.Site, after, through uint64, limit int) shardlog.Run
	Runs(after, through mesh.Vector, limit int) []shardlog.Run
	Trim(site mesh.Site, seq uint64)
}

// Config is shared by a replica's Sender and Fetcher. They only read Health and Peers.
type Config struct {
	Site   mesh.Site
	Logs   Logs
	Health *health.Detector
	Peers  *peers.Table
	Now    func() mesh.Instant
	// AbsentTails bounds the entries that all the node's shards keep for a site that is away. It may be nil. On its return
	// that site fetches them all at once, ahead of any text that is wanted, whereas the texts of a snapshot wait their turn.
	AbsentTails *capacity.Share

	Beat       time.Duration // for which syncs and messages gather, if no acknowledgement waits for them
	FetchAfter time.Duration // that entries known to exist may take to arrive unasked
	Retry      time.Duration // of a message that had no answer
	MaxLag     time.Duration // behind the others' commits, beyond which a replica is not caught up
	FetchBytes int           // of each log, in one answer
	TailBytes  int           // of applied entries, kept for a site that lags
}

func (c *Config) others() mesh.SiteSet { return mesh.Everyone.Without(c.Site) }

// Update carries a replica's progress, which includes its vote, and entries as they are in its view.
type Update struct {
	Progress peers.Progress
	View     *view.View // when the receiver may not know it
	Runs     []shardlog.Run
	Fetched  uint64 // the number of the Fetch that it answers, if any
	Awaited  bool   // acknowledgements wait for the receiver's vote on these entries
	// Bound is the least stamp of the sender's entries beyond Progress.Held.
	Bound precedence.Stamp
}

// Size is about the length of its encoding.
func (u *Update) Size() int { return 160 + shardlog.Size(u.Runs) }

func (u *Update) Write(w *wire.Writer) {
	u.Progress.Write(w)
	w.Uint(u.Fetched)
	w.Bool(u.Awaited)
	w.Uint(uint64(u.Bound))
	shardlog.WriteRuns(w, u.Runs)
	if u.View == nil {
		w.EmptyExtension()
	} else {
		pb.Write(w, &pb.UpdateExtension{View: u.View.Proto()})
	}
}

func ReadUpdate(r *wire.Reader) Update {
	u := Update{Progress: peers.ReadProgress(r), Fetched: r.Uint(), Awaited: r.Bool(), Bound: precedence.Stamp(r.Uint()), Runs: shardlog.ReadRuns(r)}
	if extension := r.Bytes(); len(extension) > 0 {
		if err := u.readExtension(extension); err != nil {
			r.Fail()
		}
	}
	return u
}

func (u *Update) readExtension(data []byte) error {
	var extension pb.UpdateExtension
	if err := proto.Unmarshal(data, &extension); err != nil || extension.View == nil {
		return err
	}
	v, err := view.FromProto(extension.View)
	u.View = &v
	return err
}

// Fetch asks for the entries beyond those that its sender has.
type Fetch struct {
	Number uint64
	View   shardlog.Ballot
	Have   mesh.Vector
	// Committed is what its sender has in any later view. The donor may be in one by now, and again at the next try.
	Committed mesh.Vector
}

func (f *Fetch) Proto() *pb.Fetch {
	return &pb.Fetch{Number: f.Number, View: f.View.Proto(), Have: pb.Numbers(f.Have), Committed: pb.Numbers(f.Committed)}
}

func FetchFromProto(m *pb.Fetch) Fetch {
	return Fetch{m.Number, shardlog.BallotFromProto(m.View), pb.Vector(m.Have), pb.Vector(m.Committed)}
}
