//go:build !nosync

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// withSyncs does something only in a build with the tag "nosync".
func withSyncs(fs vfs.FS) vfs.FS { return fs }
