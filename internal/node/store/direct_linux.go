package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// setDirect says whether writes should go past the page cache. If the file system refuses, they are only slower.
func setDirect(f vfs.File, direct bool) {
	flags := 0
	if direct {
		flags = unix.O_DIRECT
	}
	unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
}
