// Package residue searches a node's files for words that should be gone, as somebody with the disk and this source could.
// It reads what is deleted too, and unpacks every form in which a node compresses text.
package residue

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/klauspost/compress/zstd"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Form is a way in which the words were found.
type Form string

const (
	Plain   Form = "plain" // in a file's bytes
	InTable Form = "table" // in a key or a value of one of Pebble's tables, live or dead
	InZstd  Form = "zstd"  // in a segment of history, or in a large edit
	InImage Form = "image" // in the image of a text
)

// Found lists the files that hold the words, by form.
type Found map[Form][]string

// Forms counts them.
const Forms = 4

// Search looks through the files under dir, until it has found the words in so many forms. The node may be running.
func Search(dir, words string, forms int) (Found, error) {
	unpacker, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(64<<20))
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	s := search{words: words, found: Found{}, unpacker: unpacker}
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if len(s.found) >= forms {
			return fs.SkipAll
		}
		if err == nil && !entry.IsDir() {
			err = s.file(path)
		}
		if errors.Is(err, fs.ErrNotExist) && path != dir {
			return nil
		}
		return err
	})
	return s.found, err
}

type search struct {
	words    string
	found    Found
	path     string
	unpacker *zstd.Decoder
}

func (s *search) note(form Form) {
	if files := s.found[form]; len(files) == 0 || files[len(files)-1] != s.path {
		s.found[form] = append(files, s.path)
	}
}

func (s *search) file(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	s.path = path
	s.value(content, Plain)
	if filepath.Ext(path) == ".sst" {
		s.table(content)
	}
	return nil
}

// table reads nothing of a file that is still being written. Its values are then in the files that it is made from.
func (s *search) table(content []byte) {
	table, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err != nil {
		return
	}
	defer table.Close()
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return
	}
	defer it.Close()
	for row := it.First(); row != nil; row = it.Next() {
		if bytes.Contains(row.K.UserKey, []byte(s.words)) {
			s.note(InTable)
		}
		value, _, _ := row.Value(nil)
		if _, n := binary.Uvarint(value); n > 0 { // The store puts a value's length before it.
			s.value(value[n:], InTable)
		}
	}
}

var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

func (s *search) value(data []byte, form Form) {
	if bytes.Contains(data, []byte(s.words)) {
		s.note(form)
	}
	for rest := data; bytes.Contains(rest, zstdMagic); rest = rest[len(zstdMagic):] {
		rest = rest[bytes.Index(rest, zstdMagic):]
		if bytes.Contains(s.unzstd(rest), []byte(s.words)) {
			s.note(InZstd)
		}
	}
	if doc, err := text.DecodeFrom(bytes.NewReader(data)); err == nil {
		all := doc.Freeze()
		if strings.Contains(all.Text(all.Version(), 0, all.Len(all.Version())), s.words) {
			s.note(InImage)
		}
	}
}

// unzstd gives as much as can be had of a frame that may be broken off, or followed by something else.
func (s *search) unzstd(frame []byte) []byte {
	if s.unpacker.Reset(bytes.NewReader(frame)) != nil {
		return nil
	}
	raw, _ := io.ReadAll(s.unpacker)
	return raw
}
