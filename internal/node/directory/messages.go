package directory

import (
	"time"

	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Announcement is a node's part in moving shards.
type Announcement struct {
	Leaving placement.Set // it is about to hand these off
	Learned placement.Set // it has copied these, and could take them over
	// Watching is the shards, besides those that it hosts, whose hosts it probes. It is not sent.
	Watching placement.Set
	Draining bool
	Failing  bool // a write to its disk has failed lately
}

// Unwilling reports whether the node wants no shards.
func (a Announcement) Unwilling() bool { return a.Draining || a.Failing }

// News is what a node says of itself in every pong.
type News struct {
	Announcement
	Wall      time.Time
	ClusterID uint64
	HadDisk   bool // one that it set aside as damaged
	URL       string
	Build     string
}

func (n *News) write(w *wire.Writer) {
	w.Uint(uint64(n.Leaving))
	w.Uint(uint64(n.Learned))
	w.Int(n.Wall.UnixMicro())
	w.Fixed64(n.ClusterID)
	w.Bool(n.Draining)
	w.Bool(n.Failing)
	w.Bool(n.HadDisk)
	w.Text(n.URL)
	w.Text(n.Build)
}

func readNews(r *wire.Reader) (n News) {
	n.Leaving, n.Learned = placement.Set(r.Uint()), placement.Set(r.Uint())
	n.Wall, n.ClusterID = time.UnixMicro(r.Int()), r.Fixed64()
	n.Draining, n.Failing, n.HadDisk = r.Bool(), r.Bool(), r.Bool()
	n.URL, n.Build = r.Text(), r.Text()
	return n
}

// gossip rides on every ping and pong: the digest of the sender's table, and the table if the other's differs.
type gossip struct {
	digest uint64
	table  *placement.Table
}

func (l *Layout) writeGossip(w *wire.Writer, theirs uint64) {
	differs := theirs != l.digest
	w.Fixed64(l.digest)
	w.Bool(differs)
	if differs {
		w.Bytes(l.Encoded)
	}
}

func readGossip(r *wire.Reader) gossip {
	digest, hasTable := r.Fixed64(), r.Bool()
	if !hasTable {
		return gossip{digest: digest}
	}
	table, err := placement.Decode(r.Bytes())
	if err != nil {
		r.Fail()
	}
	return gossip{digest, table}
}
