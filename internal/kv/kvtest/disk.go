// Package kvtest has a disk in memory, for the simulator and for tests.
package kvtest

import (
	"bytes"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/kv"
)

// Disk is a kv.Disk for one goroutine. It holds what has been synced.
type Disk struct{ rows map[string][]byte }

func NewDisk() *Disk { return &Disk{map[string][]byte{}} }

func (d *Disk) Clone() *Disk  { return &Disk{maps.Clone(d.rows)} }
func (d *Disk) View() kv.View { return d.Clone() }
func (d *Disk) Close()        {}

// Rows counts the keys.
func (d *Disk) Rows() int { return len(d.rows) }

func (d *Disk) Get(key []byte) ([]byte, error) { return bytes.Clone(d.rows[string(key)]), nil }

func (d *Disk) between(from, to []byte) (keys []string) {
	for key := range d.rows {
		if string(from) <= key && key < string(to) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (d *Disk) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	for _, key := range d.between(from, to) {
		if !visit([]byte(key), d.rows[key]) {
			break
		}
	}
	return nil
}

func (d *Disk) Keys(from, to []byte, visit func(key []byte) bool) error {
	return d.Scan(from, to, func(key, _ []byte) bool { return visit(key) })
}

func (d *Disk) Commit(batch kv.Batch) error {
	for _, op := range batch {
		switch op.Verb {
		case kv.Set:
			d.rows[string(op.Key)] = append([]byte{}, op.Value...)
		case kv.Append:
			d.rows[string(op.Key)] = slices.Concat(d.rows[string(op.Key)], op.Value)
		case kv.Delete:
			delete(d.rows, string(op.Key))
		case kv.DeleteRange:
			for _, key := range d.between(op.Key, op.Value) {
				delete(d.rows, key)
			}
		}
	}
	return nil
}
