package store

import (
	"archive/tar"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/kv"
)

// Converter rewrites the rows of a store of an earlier format into an empty store of this one.
type Converter struct {
	Format  string
	Convert func(from kv.Reader, to kv.Disk) error
}

// Restore unpacks a backup into dir, which must not hold a store. It leaves either the whole
// store or none. To the other sites the node is then one that started on an old copy of its disk.
// If amend is not nil, it is given the store before that is put in its place.
func Restore(dir string, backup io.Reader, amend func(kv.Disk) error, converters ...Converter) error {
	return restore(dir, amend, converters, func(root string) error { return unpack(root, backup) })
}

// RestoreFrom is Restore for the folder of a store that no node is using, which it only reads.
// The folder may also be a data directory with such a store in it.
// A folder that must be converted is not amended: that is an upgrade, and its store is the node's newest.
func RestoreFrom(dir, folder string, amend func(kv.Disk) error, converters ...Converter) error {
	if _, err := os.Stat(rootIn(folder)); err == nil {
		folder = rootIn(folder)
	}
	if _, converts := converterOf(folder, converters); converts {
		amend = nil
	}
	return restore(dir, amend, converters, func(root string) error { return copyStore(root, folder) })
}

// RestoreBy is Restore for rows that fill commits to an empty store. What it scrubs has left the files by the end.
func RestoreBy(ctx context.Context, dir string, fill func(*Restoring) error, amend func(kv.Disk) error) error {
	return restore(dir, amend, nil, func(root string) error {
		s, err := OpenWith(filepath.Dir(root), 128<<20)
		if err != nil {
			return err
		}
		if err := fill(&Restoring{s}); err != nil {
			return errors.Join(err, s.Close())
		}
		return s.CloseScrubbed(ctx)
	})
}

// Restoring is a store that takes no commit which would fill its disk.
type Restoring struct{ *Store }

func (r *Restoring) Commit(batch kv.Batch) error {
	size := 0
	for _, op := range batch {
		size += len(op.Key) + len(op.Value)
	}
	if err := checkRoom(r.root, 0, int64(size)); err != nil {
		return err
	}
	return r.Store.Commit(batch)
}

// RestoreNothing makes sure that a node which starts on dir finds an empty disk.
func RestoreNothing(dir string) error {
	if err := wantNoStore(dir); err != nil {
		return err
	}
	return os.MkdirAll(dir, 0o700)
}

func wantNoStore(dir string) error {
	if _, err := os.Stat(rootIn(dir)); err == nil {
		return fmt.Errorf("%s already holds a store: restore into an empty directory", dir)
	}
	return nil
}

func restore(dir string, amend func(kv.Disk) error, converters []Converter, fill func(root string) error) error {
	if err := wantNoStore(dir); err != nil {
		return err
	}
	staging := filepath.Join(dir, "restoring-"+rand.Text())
	defer os.RemoveAll(staging)
	if err := fill(rootIn(staging)); err != nil {
		return fmt.Errorf("read the backup: %w", err)
	}
	if found, err := pebble.Peek(filepath.Join(rootIn(staging), "db"), vfs.Default); err != nil || !found.Exists {
		return errors.Join(errNotADisk, err)
	}
	ready, err := prepare(staging, converters)
	if err == nil && amend != nil {
		err = amendStore(ready, amend)
	}
	if err != nil {
		return err
	}
	if err := os.Rename(rootIn(ready), rootIn(dir)); err != nil {
		return err
	}
	return syncDir(vfs.Default, dir)
}

func amendStore(dir string, amend func(kv.Disk) error) error {
	s, err := Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(amend(s), s.Close())
}

var errNotADisk = errors.New("that is not a copy of a node's disk")

// prepare checks the store in staging, and converts it if need be. It returns the directory that has the result.
func prepare(staging string, converters []Converter) (string, error) {
	if c, converts := converterOf(rootIn(staging), converters); converts {
		converted := filepath.Join(staging, "converted")
		return converted, withChecked(staging, c.Format, func(old *Store) error { return convert(old, converted, c) })
	}
	return staging, withChecked(staging, baseFormat, func(*Store) error { return nil })
}

func converterOf(root string, converters []Converter) (Converter, bool) {
	for _, c := range converters {
		if _, err := os.Stat(filepath.Join(root, stampPrefix+c.Format)); err == nil {
			return c, true
		}
	}
	return Converter{}, false
}

func withChecked(dir, format string, use func(*Store) error) error {
	s, err := openFormat(vfs.Default, dir, format, exit)
	if err != nil {
		return err
	}
	err = s.check()
	if err == nil {
		err = use(s)
	}
	return errors.Join(err, s.Close())
}

func convert(old *Store, dir string, c Converter) error {
	s, err := Open(dir)
	if err != nil {
		return err
	}
	if err := errors.Join(c.Convert(old, s), s.Close()); err != nil {
		return fmt.Errorf("convert it from format %s: %w", c.Format, err)
	}
	return nil
}

// copyStore holds Pebble's lock meanwhile, since a copy of the files of a running store may lack anything.
func copyStore(root, from string) error {
	lockFile := filepath.Join(from, "db", "LOCK")
	if _, err := os.Stat(lockFile); err != nil {
		return errors.Join(errNotADisk, err)
	}
	lock, err := vfs.Default.Lock(lockFile)
	if err != nil {
		return fmt.Errorf("cannot lock %s: stop the node that uses it, or take a copy with `quillmesh disk save`: %w", from, err)
	}
	defer lock.Close()
	for _, part := range []string{".", "db", "files"} {
		if err := copyFiles(filepath.Join(root, part), filepath.Join(from, part)); err != nil {
			return err
		}
	}
	return nil
}

func copyFiles(to, from string) error {
	files, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	if err := makeDir(vfs.Default, to); err != nil {
		return err
	}
	for count, file := range files {
		if file.IsDir() || file.Name() == "LOCK" { // To close the lock's file would give up the lock.
			continue
		}
		if err := copyFile(to, from, file, count); err != nil {
			return err
		}
	}
	return syncDir(vfs.Default, to)
}

func copyFile(to, from string, file fs.DirEntry, count int) error {
	info, err := file.Info()
	if err != nil {
		return err
	}
	if err := checkRoom(to, count, info.Size()); err != nil {
		return err
	}
	content, err := os.Open(filepath.Join(from, file.Name()))
	if err != nil {
		return err
	}
	defer content.Close()
	return writeFile(vfs.Default, filepath.Join(to, file.Name()), content)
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
	u := &unpacker{root: root}
	if err := errors.Join(u.takeAll(tar.NewReader(packed)), u.close()); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, packed) // the checksum comes last
	return errors.Join(err, syncDir(vfs.Default, db), syncDir(vfs.Default, files), syncDir(vfs.Default, root))
}

// unpacker makes a store of a backup's entries: pages of rows, or from an earlier build the store's own files.
type unpacker struct {
	root   string
	format string
	store  *Store // open from the first page on
}

func (u *unpacker) takeAll(archive *tar.Reader) error {
	for count := 0; ; count++ {
		header, err := archive.Next()
		if err == io.EOF && count > 0 {
			return nil
		}
		if err == nil {
			err = checkRoom(u.root, count, header.Size)
		}
		if err == nil {
			err = u.take(header, archive)
		}
		if err != nil {
			return err
		}
	}
}

func (u *unpacker) take(header *tar.Header, content io.Reader) error {
	folder, name := path.Split(header.Name)
	switch {
	case folder == pagePrefix && u.format != "" && header.Size <= largestPage:
		return u.takePage(content)
	case folder == "" && isStamp(name):
		u.format = strings.TrimPrefix(name, stampPrefix)
	case folder != "db/" && folder != "files/", u.store != nil:
		return fmt.Errorf("%q does not belong in a backup", header.Name)
	}
	return writeFile(vfs.Default, filepath.Join(u.root, header.Name), content)
}

func (u *unpacker) takePage(content io.Reader) error {
	page, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	batch, err := Page(page).batch()
	if err == nil && u.store == nil {
		u.store, err = openFormat(vfs.Default, filepath.Dir(u.root), u.format, exit)
	}
	if err != nil {
		return err
	}
	return u.store.Commit(batch)
}

func (u *unpacker) close() error {
	if u.store == nil {
		return nil
	}
	return u.store.Close()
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

// check reads every value. A damaged large value is no reason to refuse the rest: the node fetches it from another site.
func (s *Store) check() error {
	next, err := s.Patrol(nil)
	for next != nil && err == nil {
		next, err = s.Patrol(next)
	}
	return err
}
