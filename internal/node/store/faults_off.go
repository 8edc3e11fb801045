//go:build !faults

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// withFaults does something only in a build with the tag "faults".
func withFaults(fs vfs.FS) vfs.FS { return fs }
