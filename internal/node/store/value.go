package store

import (
	"errors"
	"fmt"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Pebble's keys begin with one of these.
const (
	dataSpace      = 'k'
	fileSpace      = 'f'
	linkSpace      = 'e'
	milestoneSpace = 'c'
	scrubSpace     = 'b'
)

func dataKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), dataSpace), key...)
}

// A part is what one Set or Append gave: the bytes themselves, or the file that holds them.
// A stored value is a run of parts, so Pebble's concatenating merge is Append.
type part struct {
	inline []byte
	file   fileRef // zero for an inline part
}

// A part begins with its length, which is 0 only for a file: empty values have no parts.
func (p part) write(w *wire.Writer) {
	switch {
	case p.file.id != 0:
		w.Count(0)
		w.Fixed64(uint64(p.file.id))
		w.Uint(p.file.size)
		w.Fixed32(p.file.sum)
	case len(p.inline) > 0:
		w.Bytes(p.inline)
	}
}

func eachPart(stored []byte, visit func(part) error) error {
	for r := wire.NewReader(stored); len(r.Rest()) > 0; {
		p := part{inline: r.Bytes()}
		if len(p.inline) == 0 {
			p.file = fileRef{fileID(r.Fixed64()), r.Uint(), r.Fixed32()}
		}
		if r.Err() != nil || len(p.inline) == 0 && p.file.id == 0 {
			return fmt.Errorf("%w: a value is malformed", ErrDamaged)
		}
		if err := visit(p); err != nil {
			return err
		}
	}
	return nil
}

// expand appends to dst the value that was stored under a key.
func (s *Store) expand(dst, key, stored []byte) ([]byte, error) {
	err := eachPart(stored, func(p part) (err error) {
		if p.file.id == 0 {
			dst = append(dst, p.inline...)
		} else {
			dst, err = s.files.read(dst, p.file)
		}
		if errors.Is(err, kv.ErrDamaged) {
			s.reportDamaged(key, p.file, err)
		}
		return err
	})
	return dst, err
}
