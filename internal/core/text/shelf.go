package text

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"
	"unsafe"
)

// A cold history is seldom read, and only grows at its end. So its bytes need be neither in memory nor written twice.
// An image that lies on a disk in chunks has them in chunks of their own, which the document refers to, and which its next image takes over.
// The chunks of an image, end to end, are what Encode would give. So whoever copies or decodes one need not know of this.

// Chunk is some of an image's bytes on a disk. It is safe for concurrent use.
type Chunk interface {
	Size() int
	Read() ([]byte, error)
}

// Shelf takes an image. It may cut what it is given by Write wherever it likes.
// Its chunks need not be readable until Close has returned.
type Shelf interface {
	io.WriteCloser
	// ChunkBytes is the most that Put takes.
	ChunkBytes() int
	// Put adds bytes as a chunk of their own.
	Put(data []byte) (Chunk, error)
	// Keep adds a chunk of the document's last image, without writing it again.
	Keep(Chunk) error
}

// ErrUnreadable is the cause of a panic, together with a Chunk's own error: a cold history and old excerpts are read by calls that have no error to return.
var ErrUnreadable = errors.New("text: what it keeps on the disk cannot be read")

// blob is bytes that never change, some of which may be only on a disk.
type blob []*blobPart

type blobPart struct {
	size  int
	sum   uint32 // its own CRC-32C
	chunk Chunk  // nil if it has never been on a disk
	// held has its bytes if they are in memory. One that is not held is in the document's last image.
	held atomic.Pointer[[]byte]
}

func blobOf(data []byte) blob {
	if len(data) == 0 {
		return nil
	}
	p := partOf(data, nil)
	p.held.Store(&data)
	return blob{p}
}

func partOf(data []byte, chunk Chunk) *blobPart {
	return &blobPart{size: len(data), sum: crc32.Checksum(data, castagnoli), chunk: chunk}
}

func (p *blobPart) isHeld() bool { return p.held.Load() != nil }

func (p *blobPart) bytes() []byte {
	if held := p.held.Load(); held != nil {
		return *held
	}
	data, err := p.chunk.Read()
	if err == nil {
		return data
	}
	if held := p.held.Load(); held != nil { // A new image has just taken its place.
		return *held
	}
	panic(fmt.Errorf("%w: %w", ErrUnreadable, err))
}

// hold is for a blob that the next image will not have. The readers who began before that keep its bytes, for as long as they last.
func (b blob) hold() {
	for _, p := range b {
		p.held.Store(new(p.bytes()))
	}
}

// bytes must not be changed.
func (b blob) bytes() []byte {
	if len(b) == 1 {
		return b[0].bytes()
	}
	all := make([]byte, 0, b.size())
	for _, p := range b {
		all = append(all, p.bytes()...)
	}
	return all
}

func (b blob) size() (bytes int) {
	for _, p := range b {
		bytes += p.size
	}
	return bytes
}

func (b blob) heldBytes() (bytes int) {
	for _, p := range b {
		bytes += p.size * bit(p.isHeld())
	}
	return bytes
}

func (b blob) weight() int {
	const bytesPerChunk = 96
	return b.heldBytes() + len(b)*(int(unsafe.Sizeof(blobPart{}))+bytesPerChunk)
}

// keptParts counts the first parts that an image takes over as they are. A short chunk is joined to the new bytes after it,
// so that the chunks are few, and a byte is written again only when its chunk grows by half.
func (b blob) keptParts(chunkBytes int) int {
	n := slices.IndexFunc(b, (*blobPart).isHeld)
	if n < 0 {
		return len(b)
	}
	for size := b[n:].size(); n > 0 && b[n-1].size <= 2*size && b[n-1].size+size <= chunkBytes; n-- {
		size += b[n-1].size
	}
	return n
}

// writeBlob returns the same bytes as the image has them.
func (s *summingWriter) writeBlob(b blob) blob {
	if s.shelf == nil {
		for _, p := range b {
			s.write(p.bytes())
		}
		return b
	}
	n := b.keptParts(s.shelf.ChunkBytes())
	written := slices.Clone(b[:n])
	for i := 0; i < n && s.err == nil; i++ {
		s.err = s.shelf.Keep(b[i].chunk)
	}
	b[n:].hold()
	for data := range slices.Chunk(b[n:].bytes(), s.shelf.ChunkBytes()) {
		p := partOf(data, nil)
		if written = append(written, p); s.err == nil {
			p.chunk, s.err = s.shelf.Put(data)
		}
	}
	for _, p := range written {
		s.size, s.sum = s.size+int64(p.size), joinSums(s.sum, p.sum, p.size)
	}
	return written
}

// blob reads so many bytes. It keeps none of them, if they are just some of the image's chunks.
func (r *imageReader) blob(size uint64) (b blob) {
	chunks := r.chunksOfNext(size)
	if chunks == nil {
		return blobOf(shrinkToFit(r.take(nil, size)))
	}
	var data []byte
	for _, chunk := range chunks {
		data = r.take(data, uint64(chunk.Size()))
		b = append(b, partOf(data, chunk))
	}
	return b
}

// chunksOfNext returns nil unless a chunk begins with the next byte, and one ends after so many.
func (r *imageReader) chunksOfNext(size uint64) []Chunk {
	first, at := -1, uint64(0)
	for i, chunk := range r.chunks {
		if at == r.offset {
			first = i
		}
		if at += uint64(chunk.Size()); first >= 0 && at-r.offset == size {
			return r.chunks[first : i+1]
		}
	}
	return nil
}

// joinSums gives the CRC-32C of two runs of bytes from that of each, and the size of the second.
// A CRC is the remainder of a polynomial, and each byte that follows the first run multiplies that by x to the eighth.
func joinSums(first, second uint32, size int) uint32 {
	const xToTheEighth = 1 << (31 - 8) // The highest bit is the constant term.
	for power := uint32(xToTheEighth); size > 0; size, power = size/2, multiplySums(power, power) {
		if size%2 == 1 {
			first = multiplySums(first, power)
		}
	}
	return first ^ second
}

func multiplySums(a, b uint32) (product uint32) {
	for ; a != 0; a <<= 1 {
		product ^= b * (a >> 31)
		b = b>>1 ^ crc32.Castagnoli*(b&1)
	}
	return product
}
