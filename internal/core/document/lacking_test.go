package document

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
)

// lookCounter counts the looks at a disk, and the keys that those pass over.
type lookCounter struct {
	*kvtest.Disk
	looks, keys int
}

func (d *lookCounter) Get(key []byte) ([]byte, error) {
	d.looks++
	return d.Disk.Get(key)
}

func (d *lookCounter) Keys(from, to []byte, visit func([]byte) bool) error {
	d.looks++
	return d.Disk.Keys(from, to, func(key []byte) bool { d.keys++; return visit(key) })
}

func countedTables() (Tables, *lookCounter) {
	disk := &lookCounter{Disk: kvtest.NewDisk()}
	return Tables{Disk: disk, Data: kv.Table("k"), Tombstones: kv.Table("x"), Damage: new(chunk.Damage)}, disk
}

func chunksOf(doc string, count int) (ids []chunk.ID) {
	for i := range count {
		ids = append(ids, chunk.ID{Doc: doc, Ref: chunk.RefOf(chunk.Image, fmt.Append(nil, i))})
	}
	return ids
}

func TestAShardThatBeganEmptyLooksTwiceForADocumentAndNotForEachChunk(t *testing.T) {
	tables, disk := countedTables()
	if lacking, err := tables.Lacking(chunksOf("lease", 500)); len(lacking) != 500 || err != nil || disk.looks != 2 {
		t.Errorf("%d chunks are lacking, after %d looks: %v", len(lacking), disk.looks, err)
	}
}

func TestAChunkIsLackingUnlessItIsSoundOrErased(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		tables, disk := countedTables()
		var asked, want []chunk.ID
		for _, doc := range []string{"a", "ab", "b"} {
			var batch kv.Batch
			isErased, oneIn := random.IntN(5) == 0, 1+random.IntN(60)
			if isErased {
				batch.Set(tables.Tombstones.Named(doc), []byte{1})
			}
			for _, id := range chunksOf(doc, random.IntN(200)) {
				isHere, isDamaged := random.IntN(2) == 0, random.IntN(10) == 0
				if isHere {
					tables.Chunks().Put(&batch, id, []byte{1})
				}
				if isDamaged {
					tables.Damage.Note(id)
				}
				if random.IntN(oneIn) == 0 {
					if asked = append(asked, id); !isErased && (!isHere || isDamaged) {
						want = append(want, id)
					}
				}
			}
			disk.Commit(batch)
		}
		if got, err := tables.Lacking(asked); err != nil || !slices.Equal(got, want) || disk.keys > 20*len(asked) {
			t.Errorf("seed %d: of %d chunks %d are said to lack, and %d do; %d keys were read: %v", seed, len(asked), len(got), len(want), disk.keys, err)
		}
	}
}
