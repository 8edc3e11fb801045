package lab

import (
	"debug/buildinfo"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/node/index"
	"quillmesh.dev/quillmesh/internal/node/seal"
)

// Wipe kills the node, if it runs, and empties its disk.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.Data)
}

// PowerOff kills the node, if it runs, and loses its seal, as a reboot of its machine would.
func (n *Node) PowerOff() error {
	n.Kill()
	return seal.Remove(n.Data)
}

// SaveDisk keeps a copy of the node's disk under a label. A running node is frozen meanwhile,
// so that the copy is what a crash would have left.
func (n *Node) SaveDisk(label string) error {
	if n.State() == Running {
		n.Pause()
		defer n.Resume()
	}
	return replaceDir(n.savedDisk(label), n.Data)
}

// RestoreDisk kills the node, if it runs, and puts back the copy that SaveDisk made.
func (n *Node) RestoreDisk(label string) error {
	n.Kill()
	return replaceDir(n.Data, n.savedDisk(label))
}

// DiskBytes is the size of all the node's files.
func (n *Node) DiskBytes() (int64, error) {
	_, total, err := matchingFiles(n.Data, "*", "")
	return total, err
}

func (n *Node) savedDisk(label string) string { return n.Data + "@" + label }

func replaceDir(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// LargeValues matches the names of the files that each hold one large value.
var LargeValues = strings.Repeat("[0-9a-f]", 16)

// Corrupt flips one byte in the files whose names match pattern, such as "*.sst" or "*", and
// returns the file's path. The seed picks the byte, each being as likely as any other.
// It passes over the index of words, which a node simply makes again.
func (n *Node) Corrupt(pattern string, seed uint64) (string, error) {
	files, total, err := matchingFiles(n.Data, pattern, filepath.Join(n.Data, index.Folder))
	if err != nil {
		return "", err
	}
	if total == 0 {
		return "", fmt.Errorf("%s has no data in files that match %q", n, pattern)
	}
	offset := rand.New(rand.NewPCG(seed, 0)).Int64N(total)
	for offset >= files[0].size {
		offset -= files[0].size
		files = files[1:]
	}
	return files[0].path, flipByte(files[0].path, offset)
}

// SetDisk makes the running node's disk misbehave: "slow 200ms" for each sync, "full", "failing", "hung", "hung-reads", or "short" of room.
// An empty fault mends it. The node's program must have been built with the tag "faults".
func (n *Node) SetDisk(fault string) error {
	info, err := buildinfo.ReadFile(n.Binary)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(info.Settings, func(s debug.BuildSetting) bool { return s.Key == "-tags" && strings.Contains(s.Value, "faults") }) {
		return fmt.Errorf("%s cannot fake a bad disk: build it with -tags faults", n.Binary)
	}
	return os.WriteFile(n.diskFaults(), []byte(fault), 0o644)
}

func (n *Node) diskFaults() string { return n.Data + ".faults" }

type file struct {
	path string
	size int64
}

func matchingFiles(dir, pattern, except string) (files []file, total int64, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if path == except {
			return fs.SkipDir
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		if matches, err := filepath.Match(pattern, entry.Name()); !matches {
			return err
		}
		if info, err := entry.Info(); err == nil { // A running node may just have removed it.
			files = append(files, file{path, info.Size()})
			total += info.Size()
		}
		return nil
	})
	return files, total, err
}

func flipByte(path string, offset int64) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err = f.ReadAt(b[:], offset); err == nil {
		_, err = f.WriteAt([]byte{^b[0]}, offset)
	}
	return errors.Join(err, f.Close())
}
