package text

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

var errChecksum = errors.New("wrong checksum")

// imageReader takes the fields of an image from a stream, and sums them for the checksum at its end.
// After the first error every read gives zero.
type imageReader struct {
	in  *bufio.Reader
	sum uint32
	err error

	offset uint64  // of the next byte
	chunks []Chunk // in which the image lies, if it stays on a disk
}

func (r *imageReader) fail(err error) {
	if r.err != nil {
		return
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	r.err = err
}

func (r *imageReader) fill(b []byte) {
	if r.err == nil {
		_, err := io.ReadFull(r.in, b)
		r.fail(err)
	}
	if r.err != nil {
		clear(b)
	}
	r.sum, r.offset = crc32.Update(r.sum, castagnoli, b), r.offset+uint64(len(b))
}

func (r *imageReader) ReadByte() (byte, error) {
	var b [1]byte
	r.fill(b[:])
	return b[0], r.err
}

func (r *imageReader) uint() uint64 {
	n, err := binary.ReadUvarint(r)
	if err != nil {
		r.fail(wire.ErrMalformed)
		return 0
	}
	return n
}

func (r *imageReader) vector() mesh.Vector { return mesh.Vector{r.uint(), r.uint(), r.uint()} }

// bytes reads a length and that many bytes, into buffer if it has room.
func (r *imageReader) bytes(buffer []byte) []byte { return r.take(buffer, r.uint()) }

// take reads so many bytes. The buffer grows only as they arrive, so a forged size cannot make it huge.
func (r *imageReader) take(buffer []byte, size uint64) []byte {
	buffer = buffer[:0]
	for left := size; left > 0 && r.err == nil; {
		start := len(buffer)
		n := int(min(left, uint64(max(start, 1<<20))))
		buffer = slices.Grow(buffer, n)[:start+n]
		r.fill(buffer[start:])
		left -= uint64(n)
	}
	if r.err != nil {
		return nil
	}
	return buffer
}

// end checks the checksum, and that nothing follows it.
func (r *imageReader) end() error {
	want := r.sum
	var stored [4]byte
	r.fill(stored[:])
	if r.err != nil {
		return r.err
	}
	if binary.BigEndian.Uint32(stored[:]) != want {
		return errChecksum
	}
	switch _, err := r.in.ReadByte(); err {
	case io.EOF:
		return nil
	case nil:
		return wire.ErrMalformed
	default:
		return err
	}
}
