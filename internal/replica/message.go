package replica

import (
	"quillmesh.dev/quillmesh/internal/core/replication"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// message is what one replica sends another. Each kind lives beside the code that acts on it.
type message interface {
	write(w *wire.Writer)
	deliver(r *Replica, from Address)
}

// A message's first byte.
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
	messageKinds
)

func decodeMessage(data []byte) (message, error) {
	var m message
	r := wire.NewReader(data)
	switch kind := byte(r.Below(uint64(messageKinds))); kind {
	case isUpdate:
		m = &update{replication.ReadUpdate(r)}
	case isFetch:
		m = &fetch{replication.ReadFetch(r)}
	case isPromise:
		m = &promise{view.ReadPromises(r)}
	case isRefusal:
		m = &refusal{shardlog.ReadBallot(r)}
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
func (r *Replica) tell(sites mesh.Roster, m message) {
	data := encodeMessage(m)
	for s := range sites.Without(r.config.Site).All() {
		r.send(Address{Site: s}, data)
	}
}

func (r *Replica) send(to Address, data []byte) { r.post(to, data, len(data) >= bulkBytes) }

func (r *Replica) reply(to Address, data []byte) { r.post(to, data, len(data) >= bulkReplyBytes) }

func (r *Replica) post(to Address, data []byte, bulk bool) {
	r.out.Messages = append(r.out.Messages, Envelope{To: to, Bulk: bulk, Data: data})
}
