package replica

import (
	"hash/crc32"
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// control is a message about snapshots, chunks or the archive. Those are protobuf, behind a short header and before a checksum.
type control struct {
	origin
	body proto.Message
}

// origin says which history a message's sender belongs to.
type origin struct {
	cluster  uint64
	timeline view.Timeline
}

func (r *Replica) origin() origin { return origin{r.peers.ClusterID(), r.view.Current().Timeline} }

// controlTypes gives the type of each control message's body, by the message's first byte.
var controlTypes = [messageKinds]proto.Message{
	isSnapshotRequest: new(pb.SnapshotRequest), isSnapshot: new(pb.Snapshot),
	isArchiveRequest: new(pb.ArchiveRequest), isArchiveReply: new(pb.ArchiveReply),
	isPayloadPush: new(pb.PayloadPush), isPayloadSaved: new(pb.PayloadSaved),
	isChunkRequest: new(pb.ChunkRequest), isChunkReply: new(pb.ChunkReply),
	isManifestRequest: new(pb.ManifestRequest), isManifestReply: new(pb.ManifestReply),
	isIDRequest: new(pb.IDRequest), isIDReply: new(pb.IDReply),
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (m *control) write(w *wire.Writer) {
	w.Byte(byte(slices.IndexFunc(controlTypes[:], func(body proto.Message) bool { return reflect.TypeOf(body) == reflect.TypeOf(m.body) })))
	start, size := len(*w), proto.Size(m.body)
	w.Fixed64(m.cluster)
	m.timeline.Write(w)
	w.Count(size)
	*w = pb.Append(slices.Grow(*w, size+crc32.Size), m.body)
	w.Fixed32(crc32.Checksum((*w)[start:], castagnoli))
}

func readControl(kind byte, r *wire.Reader) *control {
	all := r.Rest()
	m := &control{origin{r.Fixed64(), view.ReadTimeline(r)}, controlTypes[kind].ProtoReflect().New().Interface()}
	body := r.Bytes()
	sum := crc32.Checksum(all[:len(all)-len(r.Rest())], castagnoli)
	if r.Fixed32() != sum || proto.Unmarshal(body, m.body) != nil {
		r.Fail()
	}
	return m
}

func (m *control) deliver(r *Replica, from Address) {
	if r.peers.IsForeign(m.cluster) || m.namesByNumbers() && (m.origin != r.origin() || r.installing()) {
		return
	}
	reply := func(answer proto.Message) { r.sendControl(from, answer) }
	switch body := m.body.(type) {
	case *pb.SnapshotRequest:
		if r.checkpoints.Order(from.Site, from.Node, body, reply) {
			r.out.Coming = append(r.out.Coming, from)
		}
	case *pb.Snapshot:
		r.snapshots.Receive(from.Site, body)
	case *pb.ArchiveRequest:
		r.state.Archive.ServeBackfill(body, reply)
	case *pb.ArchiveReply:
		r.state.Archive.ReceiveBackfill(body)
	case *pb.IDRequest:
		r.state.Archive.ServeIDs(body, r.state.Stable, reply)
	case *pb.IDReply:
		r.state.Archive.ReceiveIDs(body)
	case *pb.PayloadSaved:
		r.transfer.Payloads.NoteSaved(from.Site, body)
		r.service.Wake()
	default:
		r.transfer.Receive(body, reply)
	}
}

// namesByNumbers is true of the replies that name entries and edits by their numbers, which mean the same only on one timeline.
func (m *control) namesByNumbers() bool {
	switch m.body.(type) {
	case *pb.ManifestReply, *pb.ArchiveReply, *pb.IDReply:
		return true
	}
	return false
}

func (r *Replica) sendControl(to Address, body proto.Message) {
	r.reply(to, encodeMessage(&control{r.origin(), body}))
}

// otherSites is the other replicas, as the parts that copy chunks and dedup records see them.
type otherSites struct{ r *Replica }

func (o otherSites) Reachable() mesh.Roster { return o.r.health.Heard() }
func (o otherSites) Nearest(sites, failed mesh.Roster) mesh.Site {
	return o.r.health.Nearest(sites, failed)
}
func (o otherSites) Archived(site mesh.Site) mesh.Vector { return o.r.peers.Of(site).Archived }
func (o otherSites) Send(to mesh.Site, m proto.Message)  { o.r.sendControl(Address{Site: to}, m) }
