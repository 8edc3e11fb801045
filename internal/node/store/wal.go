package store

import (
	"errors"
	"path/filepath"
	"syscall"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// walBlock is what a direct write must be aligned to, in memory and in the file.
	walBlock = 4096
	// walGrowth is how much of a file is filled at a time. A sync that only writes over filled blocks needs no commit of the file system's journal.
	walGrowth = 256 << 10
)

// walFS writes Pebble's WAL in whole blocks, into space that has been filled, and past the page cache where the system allows. The format is Pebble's own.
type walFS struct {
	vfs.FS
	synced func(took time.Duration)
}

func (fs walFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(path, category)
	if err != nil || filepath.Ext(path) != ".log" {
		return f, err
	}
	return newWALFile(f, fs.synced)
}

func (fs walFS) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.ReuseForWrite(old, path, category)
	if err != nil {
		return nil, err
	}
	return newWALFile(f, fs.synced)
}

// walFile is written from its start, by one goroutine at a time.
// Each sync writes the last block again, as the page cache would. Its earlier bytes are the same, so a torn write cannot harm them.
type walFile struct {
	vfs.File
	tail      []byte // what follows offset, with zeros up to its capacity
	offset    int64
	filled    int64
	unwritten bool
	synced    func(took time.Duration)
}

func newWALFile(f vfs.File, synced func(time.Duration)) (vfs.File, error) {
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	setDirect(f, true)
	buffer := make([]byte, walGrowth+walBlock)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % walBlock)
	return &walFile{File: f, tail: buffer[start : start : start+walGrowth], filled: info.Size(), synced: synced}, nil
}

func (f *walFile) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		n := min(len(b)-written, cap(f.tail)-len(f.tail))
		f.tail, f.unwritten, written = append(f.tail, b[written:][:n]...), true, written+n
		if len(f.tail) == cap(f.tail) {
			err = f.writeTail()
		}
	}
	return written, err
}

func (f *walFile) writeTail() error {
	if !f.unwritten {
		return nil
	}
	blocks := f.tail[:(len(f.tail)+walBlock-1)/walBlock*walBlock]
	if f.offset+int64(len(blocks)) > f.filled {
		blocks, f.filled = f.tail[:walGrowth], f.offset+walGrowth
	}
	_, err := f.WriteAt(blocks, f.offset)
	if errors.Is(err, syscall.EINVAL) { // This disk has larger blocks.
		setDirect(f.File, false)
		_, err = f.WriteAt(blocks, f.offset)
	}
	if err != nil {
		return err
	}
	whole := len(f.tail) / walBlock * walBlock
	kept := copy(f.tail, f.tail[whole:])
	clear(f.tail[kept:])
	f.tail, f.offset, f.unwritten = f.tail[:kept], f.offset+int64(whole), false
	return nil
}

func (f *walFile) SyncData() error {
	defer func(began time.Time) { f.synced(time.Since(began)) }(time.Now())
	if err := f.writeTail(); err != nil {
		return err
	}
	return f.File.SyncData()
}

func (f *walFile) Sync() error                  { return f.SyncData() }
func (f *walFile) SyncTo(int64) (bool, error)   { return true, f.SyncData() }
func (f *walFile) Preallocate(_, _ int64) error { return nil }
func (f *walFile) Close() error                 { return errors.Join(f.writeTail(), f.File.Close()) }
