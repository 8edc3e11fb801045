package pool

import (
	"crypto/sha256"

	"github.com/cespare/xxhash/v2"
	"github.com/google/btree"

	"quillmesh.dev/quillmesh/internal/wire"
)

// idSet is copied on write. It is ordered by hash, so that a search need not fetch the IDs that it passes.
type idSet struct{ tree *btree.BTreeG[hashedID] }

type hashedID struct {
	hash uint64
	id   string
}

// longestKept is the length beyond which a set keeps only an ID's digest, since clients choose IDs of up to 640 bytes.
const longestKept = sha256.Size

func hashed(id string) hashedID {
	if len(id) > longestKept {
		digest := sha256.Sum256([]byte(id))
		id = string(digest[:])
	}
	return hashedID{xxhash.Sum64String(id), id}
}

func lessByHash(a, b hashedID) bool { return a.hash < b.hash || a.hash == b.hash && a.id < b.id }

func newIDSet() idSet { return idSet{btree.NewG(treeDegree, lessByHash)} }

func (s idSet) add(id string)      { s.tree.ReplaceOrInsert(hashed(id)) }
func (s idSet) remove(id string)   { s.tree.Delete(hashed(id)) }
func (s idSet) has(id string) bool { return s.tree.Has(hashed(id)) }
func (s idSet) len() int           { return s.tree.Len() }
func (s idSet) clone() idSet       { return idSet{s.tree.Clone()} }

func (s idSet) encode(w *wire.Writer) {
	w.Count(s.tree.Len())
	s.tree.Ascend(func(item hashedID) bool {
		w.Text(item.id)
		return true
	})
}
