package dedup

import (
	"bytes"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/kv"
)

// numbers is a set of the counted IDs of one row, by their low bytes.
type numbers [32]byte

func (n numbers) has(low byte) bool { return n[low/8]&(1<<(low%8)) != 0 }

func (n numbers) with(low byte) numbers {
	n[low/8] |= 1 << (low % 8)
	return n
}

func (n numbers) join(other numbers) numbers {
	for i := range n {
		n[i] |= other[i]
	}
	return n
}

// splitRow parts the IDs whose contents are forgotten from the others. A row that has any begins with them,
// and its length is then no multiple of idBytes.
func splitRow(row []byte) (used numbers, ids []byte) {
	if len(row)%idBytes == 0 || len(row) < len(used) {
		return used, row
	}
	return numbers(row), row[len(used):]
}

// rowChanges is what is to become of some rows of IDs, by their keys on the disk.
type rowChanges map[string]*rowChange

type rowChange struct {
	forgotten []byte  // the IDs to take out, as a row has them
	used      numbers // the IDs to remember without a content
}

func (cs rowChanges) of(t Tables, row rowKey) *rowChange {
	key := string(t.idKey(row))
	if cs[key] == nil {
		cs[key] = new(rowChange)
	}
	return cs[key]
}

// addTo writes the rows afresh. Nothing may be added to them earlier in the batch, or until that is committed.
func (cs rowChanges) addTo(batch *kv.Batch, t Tables) error {
	for _, name := range slices.Sorted(maps.Keys(cs)) {
		key := []byte(name)
		row, err := t.Disk.Get(key)
		if err != nil {
			return err
		}
		batch.Delete(key)
		if row = cs[name].apply(row); len(row) > 0 {
			batch.Append(key, row)
		}
	}
	return nil
}

// apply takes out one copy for each record. Another may be younger: a site that had forgotten the ID may have admitted it again.
func (c *rowChange) apply(row []byte) []byte {
	used, rest := splitRow(row)
	ids := slices.Collect(slices.Chunk(rest, idBytes))
	for gone := range slices.Chunk(c.forgotten, idBytes) {
		if i := slices.IndexFunc(ids, func(id []byte) bool { return bytes.Equal(id, gone) }); i >= 0 {
			ids = slices.Delete(ids, i, i+1)
		}
	}
	if used = used.join(c.used); used != (numbers{}) {
		ids = slices.Insert(ids, 0, used[:])
	}
	return slices.Concat(ids...)
}
