// Package durable writes small files, such as keys, so that a power cut afterwards loses nothing.
//
// Except for Swap, it writes in place, since a file may have been given to the account that a node runs as.
package durable

import (
	"errors"
	"os"
	"path/filepath"
)

var syncFile = (*os.File).Sync // Tests watch it.

// WriteFile replaces a file's content. It makes any folder that is missing, for its owner alone.
func WriteFile(path string, content []byte, mode os.FileMode) error {
	return write(path, os.O_TRUNC, mode, func(*os.File) []byte { return content })
}

// Swap is WriteFile for a file that is rewritten often. A crash or a full disk leaves the old content or the new, whole.
func Swap(path string, content []byte, mode os.FileMode) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	next := path + ".new"
	if err := WriteFile(next, content, mode); err != nil {
		os.Remove(next)
		return err
	}
	defer SyncFolder(filepath.Dir(path))
	return os.Rename(next, path)
}

// AppendLines adds to a file, and begins a new line first if its last one has no end.
func AppendLines(path string, lines []byte, mode os.FileMode) error {
	return write(path, os.O_APPEND, mode, func(file *os.File) []byte {
		last := []byte{'\n'}
		if info, err := file.Stat(); err == nil && info.Size() > 0 {
			_, _ = file.ReadAt(last, info.Size()-1) // The write fails too.
		}
		if last[0] == '\n' {
			return lines
		}
		return append([]byte{'\n'}, lines...)
	})
}

func write(path string, flag int, mode os.FileMode, content func(*os.File) []byte) error {
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|flag, mode)
	if err != nil {
		return err
	}
	defer SyncFolder(filepath.Dir(path))
	_, err = file.Write(content(file))
	return errors.Join(err, syncFile(file), file.Close())
}

func makeFolder(path string) error {
	parent := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || parent == path {
		return err
	}
	if err := makeFolder(parent); err != nil {
		return err
	}
	defer SyncFolder(parent)
	return os.MkdirAll(path, 0o700)
}

// SyncFolder makes the names in a folder durable. Not every file system can, so it reports nothing.
func SyncFolder(path string) {
	if folder, err := os.Open(path); err == nil {
		_ = syncFile(folder)
		folder.Close()
	}
}
