// Package kv is the seam between the cores and a disk: ordered keys, and
// batches that are written whole or not at all.
package kv

import "io"

// Reader reads what has been committed.
type Reader interface {
	// Get returns nil if the key is absent. The caller may keep the value.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys in [from, to) in order, until visit returns false.
	// Key and value are valid only during the visit.
	Scan(from, to []byte, visit func(key, value []byte) bool) error
}

// View is a Reader that later commits do not change.
type View interface {
	Reader
	Close()
}

// Disk is safe for concurrent use.
type Disk interface {
	Reader
	View() View
	// Commit returns once the batch would survive a power loss. After an error
	// the batch may or may not be there, and its writer must start afresh.
	Commit(Batch) error
}

// Verb says what an Op does.
type Verb uint8

const (
	Set         Verb = iota
	Append           // adds Value to the end of the key's value; never mixed with Set on one key
	DeleteRange      // removes the keys in [Key, Value)
)

// Op is one step of a batch. Its bytes must not change afterwards.
type Op struct {
	Verb       Verb
	Key, Value []byte
	// Write stands for the Value of a Set, if that is too large to hold. Commit calls it once at most.
	Write func(io.Writer) error
}

// Batch is applied in order, and atomically.
type Batch []Op

func (b *Batch) Set(key, value []byte)       { *b = append(*b, Op{Set, key, value, nil}) }
func (b *Batch) Append(key, value []byte)    { *b = append(*b, Op{Append, key, value, nil}) }
func (b *Batch) DeleteRange(from, to []byte) { *b = append(*b, Op{DeleteRange, from, to, nil}) }

// Stream is Set for a value that is made as it is written.
func (b *Batch) Stream(key []byte, write func(io.Writer) error) {
	*b = append(*b, Op{Set, key, nil, write})
}

// After returns the first key beyond all those that begin with prefix,
// which must hold a byte below 0xff.
func After(prefix []byte) []byte {
	end := append([]byte(nil), prefix...)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}
