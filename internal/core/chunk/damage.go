package chunk

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
)

// ErrDamaged is the ErrMissing of a chunk that was written to this disk. Another site can make up for it.
var ErrDamaged = fmt.Errorf("%w: it is damaged on this disk, and is being fetched again", ErrMissing)

// Damage remembers which of a shard's chunks were found damaged. It is safe for concurrent use, and a nil one remembers nothing.
//
// It is not saved: a damaged chunk stays on the disk until it is replaced, so a later run finds it again.
type Damage struct {
	mu    sync.Mutex
	known map[ID]bool
	fresh []ID
}

// Note has a chunk count as absent until it is written again.
func (d *Damage) Note(id ID) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.known == nil {
		d.known = map[ID]bool{}
	}
	d.known[id] = true
	if !slices.Contains(d.fresh, id) {
		d.fresh = append(d.fresh, id)
	}
}

// Has reports whether a chunk was found damaged, and has not been written or deleted since.
func (d *Damage) Has(id ID) bool {
	if d == nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.known[id]
}

// Take returns the chunks that were noted since the last call.
func (d *Damage) Take() (noted []ID) {
	if d == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	noted, d.fresh = d.fresh, nil
	return noted
}

func (d *Damage) forget(id ID) {
	if d == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.known, id)
}

// IDAt names the chunk that a row of the given size holds, if the key is one of this Store's.
func (s Store) IDAt(key []byte, size int) (id ID, ok bool) {
	rest, isOurs := bytes.CutPrefix(key, s.Table)
	doc, ref, _ := bytes.Cut(rest, []byte{0})
	if !isOurs || len(ref) != 1+sha256.Size {
		return ID{}, false
	}
	return ID{string(doc), Ref{Kind(ref[0]), [sha256.Size]byte(ref[1:]), size}}, true
}
