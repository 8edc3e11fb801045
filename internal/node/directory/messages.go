package directory

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/probe"
)

// Announcement is a node's part in moving shards.
type Announcement struct {
	Leaving placement.Set // it is about to hand these off
	Learned placement.Set // it has copied these, and could take them over
	// Watching is the shards, besides those that it hosts, whose hosts it probes. It is not sent.
	Watching placement.Set
	Draining bool
	Failing  bool // a write to its disk has failed lately, or it is out of service
	Late     bool // its edits wait for a core, or for their shards' steps
	Handicap int  // see placement.Strain
}

// Unwilling reports whether the node wants no shards.
func (a Announcement) Unwilling() bool { return a.Draining || a.Failing }

// News is what a node says of itself in every pong.
type News struct {
	Announcement
	Wall        time.Time
	ClusterID   uint64
	HadDisk     bool // one that it set aside as damaged
	URL         string
	Build       string
	ReadsFormat int    // the newest
	SavedTable  uint64 // the digest of the one on its disk
	HeardWhole  mesh.SiteSet
	SlowDisk    bool // see Directory.SetSlowDisk
	Flags
}

// Flags are those of a node's command line that bear on the other nodes.
type Flags struct {
	MemoryBytes int64
	History     time.Duration
}

func (n *News) proto() *pb.News {
	return &pb.News{
		Leaving: uint64(n.Leaving), Learned: uint64(n.Learned), Draining: n.Draining, Failing: n.Failing,
		Late: n.Late, Handicap: uint32(n.Handicap),
		UnixMicroseconds: n.Wall.UnixMicro(), ClusterId: n.ClusterID, HadDisk: n.HadDisk, Url: []byte(n.URL), Build: []byte(n.Build),
		MemoryBytes: n.MemoryBytes, HistoryNanoseconds: int64(n.History), ReadsFormat: uint32(n.ReadsFormat), SavedTable: n.SavedTable, HeardWhole: uint32(n.HeardWhole),
		SlowDisk: n.SlowDisk,
	}
}

func newsFromProto(m *pb.News) News {
	return News{
		Announcement: Announcement{
			Leaving: placement.Set(m.GetLeaving()), Learned: placement.Set(m.GetLearned()), Draining: m.GetDraining(), Failing: m.GetFailing(),
			Late: m.GetLate(), Handicap: int(m.GetHandicap()),
		},
		Wall: time.UnixMicro(m.GetUnixMicroseconds()), ClusterID: m.GetClusterId(), HadDisk: m.GetHadDisk(), ReadsFormat: int(m.GetReadsFormat()),
		URL: string(m.GetUrl()), Build: string(m.GetBuild()), Flags: Flags{m.GetMemoryBytes(), time.Duration(m.GetHistoryNanoseconds())},
		SavedTable: m.GetSavedTable(), HeardWhole: mesh.SiteSet(m.GetHeardWhole()), SlowDisk: m.GetSlowDisk(),
	}
}

// gossip rides on every ping and pong: the digest of the sender's table, and the table if the other's differs.
type gossip struct {
	digests
	table *placement.Table
}

// digests are those of a table's claims and of its forks. The second is zero from a build that keeps no forks.
type digests struct{ digest, forks uint64 }

func (l *Layout) gossipFor(theirs digests) *pb.Gossip {
	m := &pb.Gossip{Digest: l.digest, ForksDigest: l.forks}
	if theirs.digest != l.digest || theirs.forks != 0 && theirs.forks != l.forks {
		m.Table = l.Encoded
	}
	return m
}

func gossipFromProto(m *pb.Gossip) (g gossip, err error) {
	g.digests = digests{m.GetDigest(), m.GetForksDigest()}
	if len(m.GetTable()) > 0 {
		g.table, err = placement.Decode(m.GetTable())
	}
	return g, err
}

func decodePing(message []byte) (probe.Ping, gossip, error) {
	var m pb.Probe
	if err := proto.Unmarshal(message, &m); err != nil {
		return probe.Ping{}, gossip{}, err
	}
	g, err := gossipFromProto(m.Gossip)
	return probe.PingFromProto(m.Ping), g, err
}

func encodePong(pong probe.Pong, news News, g *pb.Gossip) []byte {
	return pb.Encode(&pb.ProbeReply{Pong: pong.Proto(), News: news.proto(), Gossip: g})
}

func decodePong(message []byte) (probe.Pong, News, gossip, error) {
	var m pb.ProbeReply
	if err := proto.Unmarshal(message, &m); err != nil {
		return probe.Pong{}, News{}, gossip{}, err
	}
	pong, pongErr := probe.PongFromProto(m.Pong)
	g, gossipErr := gossipFromProto(m.Gossip)
	return pong, newsFromProto(m.News), g, errors.Join(pongErr, gossipErr)
}
