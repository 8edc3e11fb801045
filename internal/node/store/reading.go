package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// AwaitReads returns once the reads that the disk is now busy with have ended. A read of one's own
// would not show that they hang: it would be answered from memory, or from another part of the disk.
func (s *Store) AwaitReads(ctx context.Context) error { return s.reads.await(ctx) }

// readingFS counts the reads that are under way, and checks the blocks of tables.
type readingFS struct {
	vfs.FS
	reads *users // never drained
}

func (fs readingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	era, _ := fs.reads.enter()
	defer fs.reads.leave(era)
	f, err := fs.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return readingFile{f, fs.reads, filepath.Ext(path) == ".sst"}, nil
}

type readingFile struct {
	vfs.File
	reads   *users
	isTable bool
}

func (f readingFile) Read(into []byte) (int, error) {
	era, _ := f.reads.enter()
	defer f.reads.leave(era)
	return f.File.Read(into)
}

// longerThanFooter picks out the reads of a table that are of one block with its trailer, as all are but the footer's.
const longerThanFooter = 1 << 10

// ReadAt fails at a damaged block before Pebble sees it. Pebble would look for one bit that
// explains the damage, with a checksum of the whole block for each, which takes seconds for a long one.
func (f readingFile) ReadAt(into []byte, offset int64) (int, error) {
	era, _ := f.reads.enter()
	defer f.reads.leave(era)
	n, err := f.File.ReadAt(into, offset)
	if err == nil && f.isTable && n >= longerThanFooter && !hasItsChecksum(into) {
		err = fmt.Errorf("%w: the block at %d fails its checksum", pebble.ErrCorruption, offset)
	}
	return n, err
}

func hasItsChecksum(b []byte) bool {
	content, trailer := b[:len(b)-block.TrailerLen], b[len(b)-block.TrailerLen:]
	sum := block.Checksummer{Type: block.ChecksumTypeCRC32c}
	return sum.Checksum(content, trailer[0]) == binary.LittleEndian.Uint32(trailer[1:])
}
