package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"quillmesh.dev/quillmesh/internal/kv"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// fileID is random, and never 0.
type fileID uint64

func newFileID() fileID { return fileID(rand.Uint64() | 1) }

func (id fileID) name() string { return fmt.Sprintf("%016x", uint64(id)) }
func (id fileID) key() []byte  { return binary.BigEndian.AppendUint64([]byte{fileSpace}, uint64(id)) }

// fileRef stands in Pebble for a large value.
type fileRef struct {
	id   fileID
	size uint64
	sum  uint32
}

// Write takes account of more of the file's content.
func (r *fileRef) Write(b []byte) (int, error) {
	r.size, r.sum = r.size+uint64(len(b)), crc32.Update(r.sum, castagnoli, b)
	return len(b), nil
}

// fileOwner says that a key referred to a file when it was committed. No other key ever does.
type fileOwner struct {
	key string
	id  fileID
}

func (c fileOwner) compareKey(key string) int { return strings.Compare(c.key, key) }

// files holds the large values, and notices which of them a commit may have orphaned.
type files struct {
	fs  vfs.FS
	dir string

	mu       sync.Mutex
	owners   []fileOwner // sorted by key
	suspects map[fileOwner]bool
}

func newFiles(fs vfs.FS, dir string) *files {
	return &files{fs: fs, dir: dir, suspects: map[fileOwner]bool{}}
}

func (f *files) path(id fileID) string { return filepath.Join(f.dir, id.name()) }

// load reads the files' owners, and removes the files of commits that a crash cut short.
func (f *files) load(db *pebble.DB) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: []byte{fileSpace}, UpperBound: []byte{fileSpace + 1}})
	if err != nil {
		return err
	}
	owned := map[string]bool{}
	for it.First(); it.Valid(); it.Next() {
		if len(it.Key()) != len(fileID(0).key()) {
			return errors.Join(fmt.Errorf("%w: a file's key is malformed", ErrDamaged), it.Close())
		}
		c := fileOwner{string(it.Value()), fileID(binary.BigEndian.Uint64(it.Key()[1:]))}
		f.owners, f.suspects[c], owned[c.id.name()] = append(f.owners, c), true, true
	}
	if err := it.Close(); err != nil {
		return err
	}
	slices.SortFunc(f.owners, func(a, b fileOwner) int { return a.compareKey(b.key) })
	names, err := f.fs.List(f.dir)
	for _, name := range names {
		if !owned[name] {
			err = errors.Join(err, f.fs.Remove(filepath.Join(f.dir, name)))
		}
	}
	return err
}

// writeLarge makes a batch's large values durable, and returns their files by the op's index.
func (f *files) writeLarge(batch kv.Batch) (refs map[int]fileRef, err error) {
	for i, op := range batch {
		if op.Verb == kv.DeleteRange || op.Verb == kv.Scrub || len(op.Value) <= largeValue {
			continue
		}
		if refs == nil {
			refs = map[int]fileRef{}
		}
		if refs[i], err = f.write(op); err != nil {
			break
		}
	}
	if err == nil && refs != nil {
		err = syncDir(f.fs, f.dir)
	}
	if err != nil {
		for _, ref := range refs {
			f.fs.Remove(f.path(ref.id)) // else the next Open does
		}
	}
	return refs, err
}

func (f *files) write(op kv.Op) (fileRef, error) {
	ref := fileRef{id: newFileID()}
	err := writeFile(f.fs, f.path(ref.id), io.TeeReader(bytes.NewReader(op.Value), &ref))
	return ref, err
}

var errAltered = errors.New("it is not as it was written")

// read appends a file's content to dst. A file that is gone, altered or unreadable gives kv.ErrDamaged.
func (f *files) read(dst []byte, ref fileRef) ([]byte, error) {
	dst, err := f.readChecked(dst, ref)
	if errors.Is(err, errAltered) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		err = kv.Damaged(f.path(ref.id), err)
	}
	return dst, err
}

func (f *files) readChecked(dst []byte, ref fileRef) ([]byte, error) {
	file, err := f.fs.Open(f.path(ref.id))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if uint64(info.Size()) != ref.size {
		return nil, fmt.Errorf("%w: it has %d bytes, not %d", errAltered, info.Size(), ref.size)
	}
	start := len(dst)
	dst = slices.Grow(dst, int(ref.size))[:start+int(ref.size)]
	if _, err := io.ReadFull(file, dst[start:]); err != nil {
		return nil, err
	}
	if crc32.Checksum(dst[start:], castagnoli) != ref.sum {
		return nil, fmt.Errorf("%w: it fails its checksum", errAltered)
	}
	return dst, nil
}

// committed records the owners of a batch's files, and suspects those whose keys it set or deleted.
func (f *files) committed(batch kv.Batch, refs map[int]fileRef) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i, ref := range refs {
		c := fileOwner{string(batch[i].Key), ref.id}
		f.owners = slices.Insert(f.owners, f.search(c.key), c)
		f.suspects[c] = true // a concurrent commit may have replaced it already
	}
	for _, op := range batch {
		for _, c := range f.owners[f.search(string(op.Key)):] {
			if c.key != string(op.Key) && (op.Verb != kv.DeleteRange || c.key >= string(op.Value)) {
				break
			}
			f.suspects[c] = true
		}
	}
}

func (f *files) search(key string) int {
	i, _ := slices.BinarySearchFunc(f.owners, key, fileOwner.compareKey)
	return i
}

func (f *files) takeSuspects() map[fileOwner]bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	suspects := f.suspects
	f.suspects = map[fileOwner]bool{}
	return suspects
}

func (f *files) forget(unused map[fileOwner]bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.owners = slices.DeleteFunc(f.owners, func(c fileOwner) bool { return unused[c] })
}
