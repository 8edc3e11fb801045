package store

import (
	"archive/tar"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
)

// Backup writes the store as of one instant to w, as a .tar.zst, while commits go on.
func (s *Store) Backup(w io.Writer) error {
	era, err := s.users.enter() // no file that the checkpoint needs is removed meanwhile
	if err != nil {
		return err
	}
	defer s.users.leave(era)
	checkpoint := filepath.Join(s.scratch(), rand.Text())
	defer s.fs.RemoveAll(checkpoint)
	if err := s.db.Checkpoint(checkpoint, pebble.WithFlushedWAL()); err != nil {
		return s.health.judge(err)
	}
	packed, err := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return err
	}
	archive := tar.NewWriter(packed)
	// After an error nothing is closed, so that what was written cannot pass for a whole backup.
	if err := archive.WriteHeader(&tar.Header{Name: stamp, Mode: 0o600}); err != nil {
		return err
	}
	if err := s.archiveDir(archive, "db", checkpoint); err != nil {
		return err
	}
	if err := s.archiveDir(archive, "files", s.files.dir); err != nil {
		return err
	}
	return errors.Join(archive.Close(), packed.Close())
}

// scratch holds the checkpoints of backups in progress.
func (s *Store) scratch() string { return filepath.Join(s.root, "scratch") }

func (s *Store) archiveDir(archive *tar.Writer, as, dir string) error {
	names, err := s.fs.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		err := s.archiveFile(archive, path.Join(as, name), filepath.Join(dir, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // swept: unused since before the checkpoint
			return err
		}
	}
	return nil
}

func (s *Store) archiveFile(archive *tar.Writer, as, name string) error {
	f, err := s.fs.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if err := archive.WriteHeader(&tar.Header{Name: as, Size: info.Size(), Mode: 0o600}); err != nil {
		return err
	}
	_, err = io.CopyN(archive, f, info.Size())
	return err
}

// Restore unpacks a backup into dir, which must not hold a store. It leaves either the whole
// store or none. To the other sites the node is then one that started on an old copy of its disk.
func Restore(dir string, backup io.Reader) error {
	if _, err := os.Stat(rootIn(dir)); err == nil {
		return fmt.Errorf("%s already holds a store: restore into an empty directory", dir)
	}
	staging := filepath.Join(dir, "restoring-"+rand.Text())
	defer os.RemoveAll(staging)
	if err := unpack(rootIn(staging), backup); err != nil {
		return fmt.Errorf("read the backup: %w", err)
	}
	if found, err := pebble.Peek(filepath.Join(rootIn(staging), "db"), vfs.Default); err != nil || !found.Exists {
		return errors.Join(errors.New("that is not a copy of a node's disk"), err)
	}
	s, err := Open(staging)
	if err != nil {
		return err
	}
	if err := errors.Join(s.check(), s.Close()); err != nil {
		return err
	}
	if err := os.Rename(rootIn(staging), rootIn(dir)); err != nil {
		return err
	}
	return syncDir(vfs.Default, dir)
}

func unpack(root string, backup io.Reader) error {
	packed, err := zstd.NewReader(backup, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(64<<20))
	if err != nil {
		return err
	}
	defer packed.Close()
	db, files := filepath.Join(root, "db"), filepath.Join(root, "files")
	if err := errors.Join(makeDir(vfs.Default, db), makeDir(vfs.Default, files)); err != nil {
		return err
	}
	archive := tar.NewReader(packed)
	for count := 0; ; count++ {
		header, err := archive.Next()
		if err == io.EOF && count > 0 {
			break
		} else if err != nil {
			return err
		}
		name := filepath.Join(root, header.Name)
		if parent := filepath.Dir(name); parent != db && parent != files && (parent != root || !isStamp(filepath.Base(name))) {
			return fmt.Errorf("%q does not belong in a backup", header.Name)
		}
		if err := checkRoom(root, count, header.Size); err != nil {
			return err
		}
		if err := writeFile(vfs.Default, name, archive); err != nil {
			return err
		}
	}
	_, err = io.Copy(io.Discard, packed) // the checksum comes last
	return errors.Join(err, syncDir(vfs.Default, db), syncDir(vfs.Default, files), syncDir(vfs.Default, root))
}

const (
	mostFiles = 1 << 20
	spareRoom = 256 << 20
)

// checkRoom keeps an archive from filling the disk. Its own size says nothing: text may pack a thousandfold.
func checkRoom(root string, files int, next int64) error {
	if files == mostFiles {
		return fmt.Errorf("it holds over %d files, which no node's disk does", mostFiles)
	}
	disk, err := vfs.Default.GetDiskUsage(root)
	if err == nil && uint64(next)+spareRoom > disk.AvailBytes {
		return fmt.Errorf("its next file has %d bytes, and this disk has %d free, of which the node needs %d: make room", next, disk.AvailBytes, spareRoom)
	}
	return err
}

// check reads every value.
func (s *Store) check() error {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{dataSpace}})
	if err != nil {
		return err
	}
	var value []byte
	for it.First(); it.Valid() && err == nil; it.Next() {
		value, err = s.expand(value[:0], it.Value())
	}
	return s.health.judge(errors.Join(err, it.Close()))
}
