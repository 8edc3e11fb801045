// Package index says which documents have some terms, in the order of their names. It is derived from the documents, and can always be made again.
// So it is a Pebble of its own, with no write-ahead log: a crash leaves it as it was at some earlier moment, and no edit waits for its writes.
//
// Every key begins with a shard's number, and then:
//
//	'p' term name   empty: the document has the term
//	't' name        all the document's terms, so that a change writes only those that differ
//	'n' name        the caller's note on the document, if it has one
//	'b'             the caller's bookmark for the shard
//	'x'             empty: something has been removed, and may still be in the files
package index

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Term is a hash of a word, or of anything else that a document can have. Two may collide, once in 2^48.
type Term uint64

const termBytes = 6

// TermOf may be given any bytes.
func TermOf(word []byte) Term { return Term(xxhash.Sum64(word) >> (64 - 8*termBytes)) }

func (t Term) appendTo(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, uint16(t>>32)), uint32(t))
}

func termAt(b []byte) Term {
	return Term(binary.BigEndian.Uint16(b))<<32 | Term(binary.BigEndian.Uint32(b[2:]))
}

const (
	postings = 'p'
	termList = 't'
	notes    = 'n'
	bookmark = 'b'
	unclean  = 'x'
)

func keyOf(shard mesh.Shard, table byte, name string) []byte {
	return append([]byte{byte(shard), table}, name...)
}

func appendPosting(key []byte, shard mesh.Shard, term Term, name string) []byte {
	return append(term.appendTo(append(key, byte(shard), postings)), name...)
}

// Index has no files until the first Put. One goroutine may change it, while any read it. After an error, call Discard.
type Index struct {
	dir    string
	memory int

	inUse   sync.RWMutex // by readers, while the one who changes it might close db
	db      *pebble.DB
	damaged atomic.Bool
	losses  atomic.Uint64
}

// ErrDamaged means that some of the files could not be read or written.
var ErrDamaged = errors.New("the index of words is damaged")

// New is given the bytes of memory that it may use beyond its least, which is about 4 MB.
func New(dir string, memory int) *Index { return &Index{dir: dir, memory: memory} }

// Load opens what an earlier run has left, if anything.
func (x *Index) Load() error {
	if _, err := os.Stat(x.dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return x.open()
}

// Err is set once a read, or Pebble's own work, has failed.
func (x *Index) Err() error {
	if x.damaged.Load() {
		return ErrDamaged
	}
	return nil
}

// Watch gives a test of whether what has since been read can be relied on. It cannot after damage, or if a shard's entries have been thrown away.
func (x *Index) Watch() (isWhole func() bool) {
	losses := x.losses.Load()
	return func() bool { return x.Err() == nil && x.losses.Load() == losses }
}

func (x *Index) judge(err error) error {
	if err != nil {
		x.damaged.Store(true)
	}
	return err
}

func (x *Index) get(key []byte) ([]byte, error) {
	if x.db == nil {
		return nil, nil
	}
	value, closer, err := x.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, x.judge(err)
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

func (x *Index) write(fill func(*pebble.Batch)) error {
	if x.db == nil || x.Err() != nil {
		return x.Err()
	}
	b := x.db.NewBatch()
	defer b.Close()
	fill(b) // A batch without an index takes anything.
	return x.judge(b.Commit(pebble.NoSync))
}

// Put replaces a document's terms, which are sorted and distinct, and its note.
func (x *Index) Put(doc string, terms []Term, note []byte) error {
	if x.db == nil {
		if err := x.judge(x.open()); err != nil {
			return err
		}
	}
	shard := mesh.ShardOf(doc)
	had, err := x.get(keyOf(shard, termList, doc))
	if err != nil {
		return err
	}
	return x.write(func(b *pebble.Batch) {
		list := make([]byte, 0, termBytes*len(terms))
		for _, term := range terms {
			list = term.appendTo(list)
		}
		if had == nil || !slices.Equal(had, list) {
			b.Set(keyOf(shard, termList, doc), list, nil)
			movePostings(b, doc, had, terms)
		}
		if len(note) > 0 {
			b.Set(keyOf(shard, notes, doc), note, nil)
		} else if had != nil {
			b.Delete(keyOf(shard, notes, doc), nil)
		}
	})
}

func movePostings(b *pebble.Batch, doc string, had []byte, terms []Term) {
	var key []byte
	for shard := mesh.ShardOf(doc); len(had) > 0 || len(terms) > 0; {
		switch {
		case len(had) == 0 || len(terms) > 0 && terms[0] < termAt(had):
			key, terms = appendPosting(key[:0], shard, terms[0], doc), terms[1:]
			b.Set(key, nil, nil)
		case len(terms) == 0 || termAt(had) < terms[0]:
			key, had = appendPosting(key[:0], shard, termAt(had), doc), had[termBytes:]
			b.Delete(key, nil)
		default:
			had, terms = had[termBytes:], terms[1:]
		}
	}
}

// Remove forgets a document. The next Scrub takes out of the files every term that it has ever had.
func (x *Index) Remove(doc string) error {
	shard := mesh.ShardOf(doc)
	had, err := x.get(keyOf(shard, termList, doc))
	if had == nil {
		return err
	}
	return x.write(func(b *pebble.Batch) {
		movePostings(b, doc, had, nil)
		b.Delete(keyOf(shard, termList, doc), nil)
		b.Delete(keyOf(shard, notes, doc), nil)
		b.Set(keyOf(shard, unclean, ""), nil, nil)
	})
}

// Clear is Remove for all of a shard's documents, and for its bookmark.
func (x *Index) Clear(shard mesh.Shard) error {
	if x.db == nil {
		return nil
	}
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: []byte{byte(shard)}, UpperBound: []byte{byte(shard) + 1}})
	if err != nil {
		return x.judge(err)
	}
	hasAny := it.First()
	if err := x.judge(it.Close()); err != nil || !hasAny {
		return err
	}
	x.losses.Add(1)
	return x.write(func(b *pebble.Batch) {
		b.DeleteRange([]byte{byte(shard)}, []byte{byte(shard) + 1}, nil)
		b.Set(keyOf(shard, unclean, ""), nil, nil)
	})
}

// SetBookmark does nothing before the first Put. A bookmark that outlasts a crash does so with all that was written before it.
func (x *Index) SetBookmark(shard mesh.Shard, value []byte) error {
	return x.write(func(b *pebble.Batch) { b.Set(keyOf(shard, bookmark, ""), value, nil) })
}

// Bookmark is nil if the shard has none.
func (x *Index) Bookmark(shard mesh.Shard) ([]byte, error) { return x.get(keyOf(shard, bookmark, "")) }

// Note is nil if the document has none. Any goroutine may ask.
func (x *Index) Note(doc string) ([]byte, error) {
	x.inUse.RLock()
	defer x.inUse.RUnlock()
	return x.get(keyOf(mesh.ShardOf(doc), notes, doc))
}
