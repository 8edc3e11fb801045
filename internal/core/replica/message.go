package replica

import (
	"quillmesh.dev/quillmesh/internal/core/replication"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// message is what one replica sends another. Each kind lives beside the code that acts on it.
type message interface {
	write(w *wire.Writer)
	deliver(r *Replica, from Address)
}

// A message's first byte. New kinds go at the end.
const (
	isUpdate byte = iota
	isFetch
	isPromise
	isRefusal
	isSnapshotRequest
	isSnapshot
	isArchiveRequest
	isArchiveReply
	isSpeculative
	isPayloadPush
	isPayloadSaved
	isChunkRequest
	isChunkReply
	isManifestRequest
	isManifestReply
	isIDRequest
	isIDReply
	isRecordRequest
	isRecordReply
	messageKinds
)

// unknown is a message of a kind that a later build has added. It is ignored, as if it had been lost.
type unknown struct{ kind byte }

func (m unknown) write(w *wire.Writer)    { w.Byte(m.kind) }
func (unknown) deliver(*Replica, Address) {}

func decodeMessage(data []byte) (message, error) {
	var m message
	r := wire.NewReader(data)
	kind := r.Byte()
	if kind >= messageKinds {
		return unknown{kind}, nil
	}
	switch kind {
	case isUpdate:
		m = &update{replication.ReadUpdate(r)}
	case isFetch:
		m = readFetch(r)
	case isPromise:
		m = &promise{view.ReadPromises(r)}
	case isRefusal:
		m = readRefusal(r)
	case isSpeculative:
		m = readSpeculative(r)
	default:
		m = readControl(kind, r)
	}
	return m, r.End()
}

func encodeMessage(m message) []byte {
	var w wire.Writer
	m.write(&w)
	return w
}

// The sizes from which a message would hold up acknowledgements. What was asked for goes to a site
// that is catching up, whose link is new and slow to start, and must not delay its probes and view changes.
const (
	bulkBytes      = replication.BulkBytes
	bulkReplyBytes = 24 << 10
)

// tell sends a message to some sites, but not to this one.
func (r *Replica) tell(sites mesh.SiteSet, m message) {
	data := encodeMessage(m)
	for s := range sites.Without(r.config.Site).All() {
		r.send(Address{Site: s}, data)
	}
}

func (r *Replica) send(to Address, data []byte) {
	r.out.Messages = append(r.out.Messages, Envelope{To: to, Bulk: len(data) >= bulkBytes, Data: data})
}

// reply sends a small answer at once if anything waits for it.
func (r *Replica) reply(e Envelope) {
	e.Bulk = len(e.Data) >= bulkReplyBytes
	if !e.Bulk && e.Need <= mesh.ForClient {
		e.Need = mesh.ForEdit
	}
	r.out.Messages = append(r.out.Messages, e)
}
