package replica

import (
	"bytes"
	"encoding/binary"
	"errors"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/shardlog"
	"quillmesh.dev/quillmesh/internal/core/transfer"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// ShardOfKey undoes Prefix.
func ShardOfKey(key []byte) (shard mesh.Shard, ok bool) {
	if len(key) < len(Prefix(0)) || key[0] != Prefix(0)[0] {
		return 0, false
	}
	number := binary.BigEndian.Uint16(key[1:])
	return mesh.Shard(number), number < mesh.Shards
}

// EachNeededChunk visits the key and the size of each chunk that a shard's other rows refer to, perhaps more than once. It reads no chunk.
func EachNeededChunk(disk kv.Disk, shard mesh.Shard, visit func(key []byte, size int)) error {
	t := tablesOf(disk, shard)
	needs := func(id chunk.ID) { visit(t.Docs.Chunks().Key(id), id.Size) }
	return errors.Join(t.Docs.EachChunk(needs), transfer.EachProvisional(disk, t.payloads, needs), eachLoggedPayload(disk, t.Log, needs))
}

func eachLoggedPayload(disk kv.Disk, log kv.Table, visit func(chunk.ID)) error {
	var malformed error
	err := disk.Scan(log, log.End(), func(_, row []byte) bool {
		var record shardlog.Record
		record, malformed = shardlog.DecodeRecord(row)
		eachPayload(record.Runs, visit)
		return malformed == nil
	})
	return errors.Join(err, malformed)
}

func eachPayload(runs []shardlog.Run, visit func(chunk.ID)) {
	for _, run := range runs {
		for _, data := range run.Entries {
			if e, err := entry.Decode(run.Site, data); err == nil && e.Kind == entry.Edit {
				if id, isLarge := e.Payload(); isLarge {
					visit(id)
				}
			}
		}
	}
}

// FoundDamaged reports that one of the shard's rows, of the given size, cannot be read. Whoever read it may report it again.
//
// A chunk is fetched again, and an index is made again. For any other row the whole shard must be copied afresh.
// That waits until both other sites hold it: until then, what this replica has in memory may be the last copy.
func (r *Replica) FoundDamaged(key []byte, size int) {
	r.inputs = append(r.inputs, func() {
		docs := r.tables.Docs
		if id, isChunk := docs.Chunks().IDAt(key, size); isChunk {
			docs.Damage.Note(id)
		} else if rest, isIndex := bytes.CutPrefix(key, docs.Index); isIndex {
			doc, _, _ := bytes.Cut(rest, []byte{0})
			r.service.RemakeIndex(string(doc))
		} else if r.damagedAt == nil {
			r.damagedAt = new(r.logs.Committed())
		}
	})
}

// giveUpDamaged stops a replica with a damaged row, once both other sites have synced all that it had committed when that was found.
func (r *Replica) giveUpDamaged() {
	if r.damagedAt == nil {
		return
	}
	for s := range r.others().All() {
		if p := r.peers.Of(s); !r.health.Heard().Has(s) || !p.Sound || !p.CaughtUp || !p.Voted.Meet(p.Committed).Includes(*r.damagedAt) {
			return
		}
	}
	r.fail(kv.Damaged("a large row", errors.New("it cannot be read")))
}
