package store

import (
	"errors"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// heldTables keeps Pebble from deleting tables until the store is known to be whole.
// At its start Pebble deletes all that the manifest does not list, though that may have lost its end to damage.
type heldTables struct {
	vfs.FS

	mu       sync.Mutex
	held     []string
	released bool
}

func (h *heldTables) Remove(path string) error {
	if h.hold(path) {
		return nil
	}
	return h.FS.Remove(path)
}

func (h *heldTables) hold(path string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.released || filepath.Ext(path) != ".sst" {
		return false
	}
	h.held = append(h.held, path)
	return true
}

// release deletes those that it has held, and holds no more.
func (h *heldTables) release() (err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, path := range h.held {
		err = errors.Join(err, h.FS.RemoveAll(path))
	}
	h.held, h.released = nil, true
	return err
}
