package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillmesh.dev/quillmesh/internal/kv"
)

func TestRowsThatAreScannedOnceStayOutOfTheCache(t *testing.T) {
	const rows, size = 8000, 250
	s := openOn(vfs.NewMem())
	defer s.Close()
	var batch kv.Batch
	for i := range rows {
		batch.Set(fmt.Appendf(nil, "k%05d", i), make([]byte, size))
	}
	must(0, s.Commit(batch))
	must(0, s.db.Flush())
	seen := 0
	count := func(_, _ []byte) bool { seen++; return true }
	must(0, kv.ScanOnce(s, []byte("k"), []byte("l"), count))
	once := s.cache.Size()
	must(0, s.Scan([]byte("k"), []byte("l"), count))
	if plain := s.cache.Size(); seen != 2*rows || once > plain/2 || plain < rows*size/4 {
		t.Errorf("%d rows were seen, and the cache had %d bytes, and then %d after a plain scan", seen, once, plain)
	}
}
