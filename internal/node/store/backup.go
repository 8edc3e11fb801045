package store

import (
	"archive/tar"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"path"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/zstd"
)

// Backup writes the store as of one instant to w, as a .tar.zst, while commits go on.
func (s *Store) Backup(w io.Writer) error {
	w = s.yieldingToScrubs(w)
	era, err := s.users.enter() // no file that the checkpoint needs is removed meanwhile
	if err != nil {
		return err
	}
	defer s.users.leave(era)
	checkpoint := filepath.Join(s.scratch(), rand.Text())
	defer s.fs.RemoveAll(checkpoint)
	s.copyingLogs.RLock()
	err = s.db.Checkpoint(checkpoint, pebble.WithFlushedWAL())
	s.copyingLogs.RUnlock()
	if err != nil {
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
