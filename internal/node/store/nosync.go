//go:build nosync

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// withSyncs removes the syncs of files. Such a build survives a killed process but not a
// power loss, and exists to prove that a test of power loss can fail.
// The check then reported 4,681 lost edits in one run. The tag is off because it breaks promise 1; turn it on only to try such a check. What
// it gains in speed was not measured. See journal/measurements/release-check.md.
func withSyncs(fs vfs.FS) vfs.FS { return unsyncedFS{fs} }

type unsyncedFS struct{ vfs.FS }

func (fs unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return unsyncedFile{f}, err
}

func (fs unsyncedFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.ReuseForWrite(old, name, category)
	return unsyncedFile{f}, err
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return false, nil }
