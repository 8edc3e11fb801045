package sim

import (
	"bytes"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/kv"
)

// disk holds what has been synced. A write that is still on its way when
// its process dies may or may not arrive, which is all that a torn write can be to kv.Disk.
type disk struct{ rows map[string][]byte }

func newDisk() *disk { return &disk{map[string][]byte{}} }

func (d *disk) clone() *disk  { return &disk{maps.Clone(d.rows)} }
func (d *disk) View() kv.View { return d.clone() }
func (d *disk) Close()        {}

func (d *disk) Get(key []byte) ([]byte, error) { return bytes.Clone(d.rows[string(key)]), nil }

func (d *disk) keys(from, to []byte) (keys []string) {
	for key := range d.rows {
		if string(from) <= key && key < string(to) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (d *disk) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for _, key := range d.keys(from, to) {
		if !visit([]byte(key), d.rows[key]) {
			break
		}
	}
	return nil
}

func (d *disk) Commit(batch kv.Batch) error {
	for _, op := range batch {
		switch op.Verb {
		case kv.Set:
			value := bytes.NewBuffer(op.Value)
			if op.Write != nil {
				op.Write(value)
			}
			d.rows[string(op.Key)] = value.Bytes()
		case kv.Append:
			d.rows[string(op.Key)] = slices.Concat(d.rows[string(op.Key)], op.Value)
		case kv.DeleteRange:
			for _, key := range d.keys(op.Key, op.Value) {
				delete(d.rows, key)
			}
		}
	}
	return nil
}
