package objects

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quillmesh.dev/quillmesh/internal/durable"
)

// folder is never made here: one that is missing may be a volume that is not mounted.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), filepath.FromSlash(name)) }

// spareOf is what a folder leaves free on a file system of the given size. That is more than a node's reserve, in case they share a disk.
func spareOf(total uint64) uint64 { return min(total/3, 2<<30) }

var diskUsage = vfs.Default.GetDiskUsage // Tests fill the disk.

func (f folder) Put(_ context.Context, name string, content []byte) error {
	disk, err := diskUsage(string(f))
	if err != nil {
		return fmt.Errorf("the folder %s: %w", string(f), err)
	}
	if spare := spareOf(disk.TotalBytes); disk.AvailBytes < spare+uint64(len(content)) && !strings.HasPrefix(name, HorizonPrefix) {
		return fmt.Errorf("the folder %s is full: it has %d bytes free, and backups leave %d", string(f), disk.AvailBytes, spare)
	}
	top, err := os.Stat(string(f))
	if err == nil {
		err = f.makeFolder(path.Dir(name), top.Mode()&(fs.ModePerm|fs.ModeSetgid))
	}
	if err != nil {
		return err
	}
	next := f.path(name) + ".new-" + rand.Text() // Several nodes may write one object at once.
	if err = durable.WriteFile(next, content, 0o600); err == nil {
		_ = os.Chmod(next, top.Mode()&0o044|0o600) // Not every file system has modes.
		err = os.Rename(next, f.path(name))
	}
	if err != nil {
		os.Remove(next)
		return err
	}
	durable.SyncFolder(filepath.Dir(next))
	return nil
}

// makeFolder gives new folders the store's own mode, whatever the process's mask. Every node reads and deletes every run,
// and its account may have another number at each machine.
func (f folder) makeFolder(name string, mode fs.FileMode) error {
	if _, err := os.Stat(f.path(name)); name == "." || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.makeFolder(path.Dir(name), mode); err != nil {
		return err
	}
	if err := os.Mkdir(f.path(name), mode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	_ = os.Chmod(f.path(name), mode|0o700)
	durable.SyncFolder(f.path(path.Dir(name)))
	return nil
}

func (f folder) Get(_ context.Context, name string) ([]byte, error) {
	info, err := os.Stat(f.path(name))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, f.check(ErrMissing)
	case err != nil:
		return nil, err
	case info.Size() > Largest:
		return nil, errTooLarge
	}
	return os.ReadFile(f.path(name))
}

// check tells a missing folder from something that is missing in it.
func (f folder) check(otherwise error) error {
	if _, err := os.Stat(string(f)); err != nil {
		return err
	}
	return otherwise
}

func (f folder) List(_ context.Context, name string) (names []string, err error) {
	entries, err := os.ReadDir(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, f.check(nil)
	}
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names, err
}

// Delete also removes the folders that it leaves empty.
func (f folder) Delete(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for name = path.Dir(name); name != "." && os.Remove(f.path(name)) == nil; {
		name = path.Dir(name)
	}
	return nil
}
