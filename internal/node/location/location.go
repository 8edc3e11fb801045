// Package location finds out where a node runs, so that the sites can tell a restart from a replacement.
package location

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"quillmesh.dev/quillmesh/internal/core/view"
)

// Of is the location of a process on this machine with the given data directory and peer addresses. No part of it changes in a reboot.
// A fact that this system does not give counts as the same everywhere.
func Of(dir string, addresses ...string) view.Location {
	hostname, _ := os.Hostname()
	path, _ := filepath.Abs(dir)
	return view.Location{Machine: hash(hostname, machineID()), Address: hash(addresses...), Path: hash(path), Inode: hash(inodeOf(dir))}
}

func hash(facts ...string) uint32 { return crc32.ChecksumIEEE(fmt.Appendf(nil, "%q", facts)) }
