// Package location finds out where a node runs, so that the sites can tell a restart from a replacement.
package location

import (
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"quillmesh.dev/quillmesh/internal/core/view"
)

// Of is the location of a process on this machine with the given data directory and peer addresses. No part of it changes in a reboot.
// A fact that this system does not give counts as the same everywhere.
func Of(dir string, addresses ...string) view.Location {
	hostname, _ := os.Hostname()
	path, _ := filepath.Abs(dir)
	return view.Location{Machine: hash(hostname, machineID()), Address: hash(addresses...), Path: hash(path), Inode: hash(inodeOf(dir))}
}

// HasFileFrom reports whether a directory has a file that was made by the given time. A copy has none from before it was taken.
// A file whose age this system does not give may be that old.
func HasFileFrom(dir string, t time.Time) (found bool) {
	filepath.WalkDir(dir+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if found = err == nil && entry.Type().IsRegular() && !birthOf(path).After(t); found {
			return fs.SkipAll
		}
		return nil
	})
	return found
}

func hash(facts ...string) uint32 { return crc32.ChecksumIEEE(fmt.Appendf(nil, "%q", facts)) }
