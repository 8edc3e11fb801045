package replica

import (
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/transfer"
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
	isRecordRequest: new(pb.RecordRequest), isRecordReply: new(pb.RecordReply),
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// chunks lists those whose data the message carries. The data follows the checksum, because protobuf would
// copy it at each end in one step that holds up the whole process. Its receiver checks it against its hash.
func (m *control) chunks() []*pb.Chunk {
	switch body := m.body.(type) {
	case *pb.PayloadPush:
		if body.Chunk != nil {
			return []*pb.Chunk{body.Chunk}
		}
	case *pb.ChunkReply:
		return body.Chunks
	}
	return nil
}

// write takes the data out of the body's chunks.
func (m *control) write(w *wire.Writer) {
	var attached [][]byte
	attachedBytes := 0
	for _, c := range m.chunks() {
		attached, attachedBytes = append(attached, c.Data), attachedBytes+binary.MaxVarintLen32+len(c.Data)
		c.Data = nil
	}
	w.Byte(byte(slices.IndexFunc(controlTypes[:], func(body proto.Message) bool { return reflect.TypeOf(body) == reflect.TypeOf(m.body) })))
	start, size := len(*w), proto.Size(m.body)
	w.Fixed64(m.cluster)
	w.Fixed32(uint32(m.timeline))
	w.Fixed32(0) // the body's length, which is filled in below
	bodyStart := len(*w)
	*w = pb.Append(append(make([]byte, 0, len(*w)+size+crc32.Size+attachedBytes), *w...), m.body)
	binary.BigEndian.PutUint32((*w)[bodyStart-4:], uint32(len(*w)-bodyStart))
	w.Fixed32(crc32.Checksum((*w)[start:], castagnoli))
	for _, data := range attached {
		w.Bytes(data)
	}
}

func readControl(kind byte, r *wire.Reader) *control {
	all := r.Rest()
	m := &control{origin{r.Fixed64(), view.Timeline(r.Fixed32())}, controlTypes[kind].ProtoReflect().New().Interface()}
	body := r.Take(uint64(r.Fixed32()))
	sum := crc32.Checksum(all[:len(all)-len(r.Rest())], castagnoli)
	if r.Fixed32() != sum || proto.Unmarshal(body, m.body) != nil {
		r.Fail()
	}
	for _, c := range m.chunks() {
		c.Data = r.Bytes()
	}
	return m
}

func (m *control) deliver(r *Replica, from Address) {
	if r.peers.IsForeign(m.cluster) {
		return
	}
	if history, ok := m.body.(*pb.ManifestReply); ok && r.snapshots.ReceivingOn(m.timeline) {
		r.transfer.ReceiveEarly(history)
	} else if ok {
		r.snapshots.GiveUpOn(from.Site)
	}
	if m.namesByNumbers() && (m.origin != r.origin() || r.installing()) {
		return
	}
	if m.origin != r.origin() && slices.ContainsFunc(m.chunks(), (*pb.Chunk).GetErased) {
		for _, c := range m.chunks() {
			c.Erased = false // A restore may have undone another timeline's erasure.
		}
		r.logs.DropInbox() // An entry there would wait for its payload for ever.
	}
	reply := func(answer proto.Message) { r.sendControl(answer, replyTo(m.body, from)) }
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
		r.state.Archive.ReceiveBackfill(body, r.state.Applied())
	case *pb.IDRequest:
		r.state.Archive.ServeIDs(body, r.state.Stable, reply)
	case *pb.IDReply:
		r.state.Archive.ReceiveIDs(body)
	case *pb.RecordRequest:
		r.lister.Serve(body, func(answer proto.Message) {
			if m.origin == r.origin() && !r.installing() { // Otherwise its job may have read another timeline's records.
				reply(answer)
			}
		})
	case *pb.RecordReply:
		r.lister.Receive(body)
	case *pb.PayloadSaved:
		r.transfer.Payloads.NoteSaved(from.Site, body)
		r.service.Wake()
	default:
		r.transfer.Receive(body, reply)
	}
}

// replyTo is the envelope for the answer to a request.
func replyTo(request proto.Message, from Address) Envelope {
	switch m := request.(type) {
	case *pb.SnapshotRequest:
		return Envelope{To: from, Need: mesh.ForVote}
	case *pb.ChunkRequest:
		return Envelope{To: from, Need: mesh.Need(m.Need), Answers: transfer.Subject(m)}
	case *pb.RecordRequest:
		if len(m.Names) > 0 {
			return Envelope{To: from, Need: mesh.ForVote}
		}
		return Envelope{To: from, Need: mesh.ForText, Answers: 1 + uint64(crc32.Checksum([]byte(m.From), castagnoli))}
	case *pb.ArchiveRequest:
		return Envelope{To: from, Need: mesh.ForLedger, Answers: 1 + pb.Vector(m.After).Sum()}
	}
	return Envelope{To: from}
}

// namesByNumbers is true of the messages that name entries and edits by their numbers, which mean the same only on one timeline.
func (m *control) namesByNumbers() bool {
	switch m.body.(type) {
	case *pb.ManifestReply, *pb.ArchiveReply, *pb.IDReply, *pb.RecordRequest, *pb.RecordReply:
		return true
	}
	return false
}

// sendControl keeps the body. A message with much data is put together in a job.
func (r *Replica) sendControl(body proto.Message, to ...Envelope) {
	m, attachedBytes := &control{r.origin(), body}, 0
	for _, c := range m.chunks() {
		attachedBytes += len(c.Data)
	}
	send := func(data []byte) {
		for _, e := range to {
			e.Data = data
			r.reply(e)
		}
	}
	if attachedBytes <= wire.Piece {
		send(encodeMessage(m))
		return
	}
	r.startJob(job.Quick, func() job.Result {
		data := encodeMessage(m)
		return job.Result{Then: func() { send(data) }}
	})
}

// otherSites is the other replicas, as the parts that copy chunks and dedup records see them.
type otherSites struct{ r *Replica }

func (o otherSites) Reachable() mesh.SiteSet { return o.r.health.Heard() }
func (o otherSites) Nearest(sites, failed mesh.SiteSet) mesh.Site {
	return o.r.health.Nearest(sites, failed)
}
func (o otherSites) Link(site mesh.Site) health.Link     { return o.r.health.Link(site) }
func (o otherSites) Archived(site mesh.Site) mesh.Vector { return o.r.peers.Of(site).Archived }
func (o otherSites) Send(to mesh.Site, m proto.Message) {
	o.r.sendControl(m, Envelope{To: Address{Site: to}})
}

func (o otherSites) Broadcast(m proto.Message) {
	var to []Envelope
	var answers uint64
	if push, isPush := m.(*pb.PayloadPush); isPush { // On a narrow line its entry arrives first, and has it asked for.
		answers = transfer.SubjectOf(chunk.IDFrom(push.Chunk))
	}
	for site := range o.Reachable().All() {
		to = append(to, Envelope{To: Address{Site: site}, Answers: answers})
	}
	o.r.sendControl(m, to...)
}
