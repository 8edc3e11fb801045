package replica

import (
	"encoding/binary"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Every key of a shard is 's', the shard's number, a table, and what the table says.
type table byte

const (
	tableCard     table = 'c' // the view.HardState
	tableEpoch    table = 'e' // the epoch that the log belongs to
	tableLog      table = 'l' // by write number: a record of what that write cut and added
	tablePayloads table = 'p' // by a random number: the patches of a large edit, which records may refer to

	// The checkpoint. A snapshot is these rows, and the log beyond them.
	tableState table = 's' // everything applied that is not in a document
	tableDocs  table = 'd' // by name: all but the text
	tableTexts table = 't' // by name

	// The archive, which is backfilled behind a snapshot.
	tableArchived table = 'a' // how far it goes
	tableReceipts table = 'r' // by site and last entry: a chunk
	tableLedger   table = 'g' // by day, site and last entry: that chunk has charges of that day
	tableIDs      table = 'i' // by document, writer and block of numbers: the IDs' contents
)

// Prefix begins every key of a shard's replica. Deleting them all leaves a blank disk.
func Prefix(shard mesh.Shard) []byte {
	return binary.BigEndian.AppendUint16(append(make([]byte, 0, 32), 's'), uint16(shard))
}

// HoldsData reports whether the disk has a copy of the shard, however old.
func HoldsData(disk kv.Reader, shard mesh.Shard) (bool, error) {
	epoch, err := disk.Get(keys(shard).of(tableEpoch))
	return epoch != nil, err
}

type keys mesh.Shard

func (k keys) of(t table, numbers ...uint64) []byte {
	key := append(Prefix(mesh.Shard(k)), byte(t))
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

func (k keys) named(t table, name string) []byte { return append(k.of(t), name...) }
func (k keys) end(t table) []byte                { return k.of(t + 1) }

// tableBytes is the length of a key up to and including its table.
const tableBytes = 4

func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }
