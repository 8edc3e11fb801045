// Package chunk keeps immutable pieces of documents, each named by the hash of its bytes.
// Images, history and large edits are all made of chunks, so one way of copying them serves for all.
//
// A chunk belongs to one document, and its key begins with that document's name.
// So erasing a document is deleting one range of keys.
package chunk

import (
	"crypto/sha256"
	"errors"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
)

// Size is the length of the chunks into which an image is cut. A large edit is one chunk, of up to MaxSize.
const (
	Size    = 1 << 20
	MaxSize = 64 << 20
)

// Ceiling bounds a chunk that is read, packed or not. Version 0.1 logged a whole text as one edit, whatever its size.
const Ceiling = 1 << 30

// Kind says how long a chunk is kept.
type Kind uint8

const (
	Image   Kind = iota + 1 // until its document has a newer image
	History                 // for as long as history is kept
)

// Ref names a chunk within its document. The zero Ref names none.
type Ref struct {
	Kind Kind
	Hash [sha256.Size]byte
	Size int
}

// ID names a chunk within its shard.
type ID struct {
	Doc string
	Ref
}

// RefOf names the chunk that holds data.
func RefOf(kind Kind, data []byte) Ref { return Ref{kind, sha256.Sum256(data), len(data)} }

func (r Ref) IsZero() bool { return r.Kind == 0 }

// Names reports whether data is this chunk.
func (r Ref) Names(data []byte) bool { return len(data) == r.Size && r == RefOf(r.Kind, data) }

func (r Ref) Proto() *pb.ChunkRef {
	return &pb.ChunkRef{Kind: uint32(r.Kind), Hash: r.Hash[:], Size: uint64(r.Size)}
}

// RefFrom undoes Proto. Whatever is malformed becomes a Ref that names no chunk.
func RefFrom(m *pb.ChunkRef) Ref {
	r := Ref{Kind: Kind(m.GetKind()), Size: int(min(m.GetSize(), Ceiling))}
	copy(r.Hash[:], m.GetHash())
	return r
}

// Proto returns the chunk as part of a message. Data may be nil.
func (id ID) Proto(data []byte) *pb.Chunk {
	return &pb.Chunk{Document: id.Doc, Ref: id.Ref.Proto(), Data: data}
}

// IDFrom undoes Proto.
func IDFrom(m *pb.Chunk) ID { return ID{m.GetDocument(), RefFrom(m.GetRef())} }

// ErrMissing means that the disk does not have a chunk, or has other bytes under its name.
var ErrMissing = errors.New("a chunk is missing")

// Store is one shard's chunks. It is safe for concurrent use, so jobs may use it.
type Store struct {
	Disk   kv.Disk
	Table  kv.Table
	Damage *Damage
}

func (s Store) ofKind(doc string, kind Kind) kv.Table { return append(s.Table.Within(doc), byte(kind)) }

// Key is the key of a chunk's row.
func (s Store) Key(id ID) []byte { return append(s.ofKind(id.Doc, id.Kind), id.Hash[:]...) }

// Put adds a chunk to a batch. The caller has checked that id names data.
func (s Store) Put(batch *kv.Batch, id ID, data []byte) {
	batch.Set(s.Key(id), data)
	s.Damage.forget(id)
}

// Delete adds the removal of a chunk to a batch.
func (s Store) Delete(batch *kv.Batch, id ID) {
	batch.Delete(s.Key(id))
	s.Damage.forget(id)
}

// Get reads a chunk, and checks it against its hash.
func (s Store) Get(id ID) ([]byte, error) {
	data, err := s.Disk.Get(s.Key(id))
	switch {
	case errors.Is(err, kv.ErrDamaged), data != nil && sha256.Sum256(data) != id.Hash:
		s.Damage.Note(id)
		return nil, ErrDamaged
	case err == nil && (data == nil || len(data) != id.Size):
		return nil, ErrMissing
	}
	return data, err
}

// Has reports whether the disk has a chunk, without reading it. One that is known to be damaged does not count.
func (s Store) Has(id ID) (has bool, err error) {
	if s.Damage.Has(id) {
		return false, nil
	}
	key := s.Key(id)
	err = s.Disk.Keys(key, append(slices.Clip(key), 0), func([]byte) bool {
		has = true
		return false
	})
	return has, err
}

// keysPerLook is about how many keys can be passed over in the time of one look for a key.
const keysPerLook = 16

// Missing returns those of one document's chunks for which Has is false.
// A disk that has little of the document, as when a shard has come to another node, is asked once for them all.
func (s Store) Missing(ids []ID) (missing []ID, err error) {
	var onDisk map[string]bool // nil unless it has all the document's keys
	if len(ids) > 1 {
		all := s.Table.Within(ids[0].Doc)
		onDisk = map[string]bool{}
		err = s.Disk.Keys(all, all.End(), func(key []byte) bool {
			if onDisk[string(key)] = true; len(onDisk) > keysPerLook*len(ids) {
				onDisk = nil
			}
			return onDisk != nil
		})
	}
	for i := 0; i < len(ids) && err == nil; i++ {
		var has bool
		if onDisk == nil {
			has, err = s.Has(ids[i])
		} else {
			has = onDisk[string(s.Key(ids[i]))] && !s.Damage.Has(ids[i])
		}
		if !has {
			missing = append(missing, ids[i])
		}
	}
	return missing, err
}

// DeleteOtherImages adds to a batch the removal of all of a document's image chunks but the given ones.
// That includes whatever an interrupted Writer left.
func (s Store) DeleteOtherImages(batch *kv.Batch, doc string, keep []Ref) error {
	kept := map[string]bool{}
	for _, ref := range keep {
		kept[string(s.Key(ID{doc, ref}))] = true
	}
	images := s.ofKind(doc, Image)
	return s.Disk.Keys(images, images.End(), func(key []byte) bool {
		if !kept[string(key)] {
			batch.Delete(slices.Clone(key))
		}
		return true
	})
}
