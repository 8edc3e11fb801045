package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

func agedDir(build string) string { return filepath.Join(*workDir, "aged-"+build) }
func roundDir() string            { return filepath.Join(*workDir, "round") }

// layDisks gives each job that needs one a copy of the build's aged cluster.
func layDisks(build string, jobs []job) error {
	if err := os.RemoveAll(roundDir()); err != nil {
		return err
	}
	for _, j := range jobs {
		if j.fresh {
			continue
		}
		if err := copyCluster(agedDir(build), filepath.Join(roundDir(), j.name)); err != nil {
			return err
		}
	}
	syscall.Sync() // Unwritten pages would slow the clusters' own syncs.
	return nil
}

// copyCluster only links Pebble's tables, which are most of the bytes and never change.
func copyCluster(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		target := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o755)
		case filepath.Ext(path) == ".sst":
			return os.Link(path, target)
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(target, data, 0o644)
	})
}
