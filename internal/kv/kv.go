// Package kv is the seam between the cores and a disk: ordered keys, and
// batches that are written whole or not at all.
package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrDamaged means that a row does not hold what was written there.
var ErrDamaged = errors.New("this replica's data is damaged")

// Damaged says which row it is.
func Damaged(what string, err error) error { return fmt.Errorf("%w: %s: %w", ErrDamaged, what, err) }

// Reader reads what has been committed.
type Reader interface {
	// Get returns nil if the key is absent. The caller may keep the value.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys in [from, to) in order, until visit returns false.
	// Key and value are valid only during the visit.
	Scan(from, to []byte, visit func(key, value []byte) bool) error
	// Keys is Scan without the values, which may be large.
	Keys(from, to []byte, visit func(key []byte) bool) error
}

// ScanOnce is Scan for rows that a start reads, and nothing reads again. A reader that has a cache may keep them out of it.
func ScanOnce(r Reader, from, to []byte, visit func(key, value []byte) bool) error {
	if cached, can := r.(interface {
		ScanOnce(from, to []byte, visit func(key, value []byte) bool) error
	}); can {
		return cached.ScanOnce(from, to, visit)
	}
	return r.Scan(from, to, visit)
}

// Damageable is a Reader that can reach the end of a span without passing through the damage in it.
type Damageable interface {
	Reader
	// Last returns the value of the last key in [from, to), or nil if there is none.
	Last(from, to []byte) ([]byte, error)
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
	Delete           // removes one key
	DeleteRange      // removes the keys in [Key, Value)
	Scrub            // changes no key. The values that have been deleted or replaced in [Key, Value) soon leave the disk's files, also after a crash.
)

// Op is one step of a batch. Its bytes must not change afterwards.
type Op struct {
	Verb       Verb
	Key, Value []byte
}

// Batch is applied in order, and atomically.
type Batch []Op

func (b *Batch) Set(key, value []byte)       { *b = append(*b, Op{Set, key, value}) }
func (b *Batch) Append(key, value []byte)    { *b = append(*b, Op{Append, key, value}) }
func (b *Batch) Delete(key []byte)           { *b = append(*b, Op{Delete, key, nil}) }
func (b *Batch) DeleteRange(from, to []byte) { *b = append(*b, Op{DeleteRange, from, to}) }
func (b *Batch) Scrub(from, to []byte)       { *b = append(*b, Op{Scrub, from, to}) }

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

// Table is the keys that begin with one prefix.
type Table []byte

// Key is the key of the row that the numbers name. Rows sort by their numbers.
func (t Table) Key(numbers ...uint64) []byte {
	key := append(make([]byte, 0, len(t)+8*len(numbers)), t...)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return key
}

// Named is the key of the row that has the given name.
func (t Table) Named(name string) []byte { return append(slices.Clip(t), name...) }

// NameOf undoes Named.
func (t Table) NameOf(key []byte) string { return string(key[len(t):]) }

// Names lists a table whose keys were made by Named.
func (t Table) Names(disk Disk) (names []string, err error) {
	err = disk.Keys(t, t.End(), func(key []byte) bool {
		names = append(names, t.NameOf(key))
		return true
	})
	return names, err
}

// Within is the part of a table that belongs to one name, which must not hold a zero byte.
func (t Table) Within(name string) Table { return append(t.Named(name), 0) }

// End is the first key beyond the table.
func (t Table) End() []byte { return After(t) }

// LastNumber is the last of the numbers that were given to Key.
func LastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// Run names one process's commits, for its seal. Runs of one lineage follow each other with no commit lost between them.
// It is zero for a process that keeps no seal.
type Run struct{ Lineage, Number uint64 }
