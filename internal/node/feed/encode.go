package feed

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/flate"
)

// A Chunk is some whole events, ready to write.
type Chunk struct {
	Bytes    []byte
	deflated func() []byte // set if several watchers may get this chunk
}

// sharedChunk is compressed at most once, however many watchers want it so.
func sharedChunk(events []byte) Chunk {
	return Chunk{events, sync.OnceValue(func() []byte { return appendDeflated(nil, events) })}
}

const (
	// worthDeflating is the size from which one watcher's own events are compressed.
	worthDeflating = 512
	// longestJoin is the most that is copied to make one write of several.
	longestJoin = 64 << 10
)

// An Encoder writes one watcher's stream.
type Encoder interface {
	Write(chunks ...Chunk) error
	// Close ends the stream properly, but does not close its writer.
	Close() error
}

// NewEncoder writes events as they are, or as one gzip stream.
func NewEncoder(w io.Writer, gzip bool) Encoder {
	if gzip {
		return &gzipEncoder{w: w}
	}
	return plainEncoder{w}
}

type plainEncoder struct{ w io.Writer }

// Write makes one write of the chunks that lie one behind the other in memory, as a backlog's do.
func (e plainEncoder) Write(chunks ...Chunk) error {
	for len(chunks) > 0 {
		run := chunks[0].Bytes
		for chunks = chunks[1:]; len(chunks) > 0 && liesBehind(run, chunks[0].Bytes); chunks = chunks[1:] {
			run = run[:len(run)+len(chunks[0].Bytes)]
		}
		if _, err := e.w.Write(run); err != nil {
			return err
		}
	}
	return nil
}

func (plainEncoder) Close() error { return nil }

func liesBehind(run, next []byte) bool {
	return len(next) > 0 && cap(run)-len(run) >= len(next) && &run[:len(run)+1][len(run)] == &next[0]
}

// gzipEncoder builds a stream from pieces that were each compressed by themselves. Deflate allows that: a piece
// refers to nothing before it, and ends on a byte boundary with an empty block, which has the reader deliver it at once.
type gzipEncoder struct {
	w         io.Writer
	begun     bool
	sum, size uint32 // of all the plain bytes
}

var (
	gzipHeader = []byte{0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff}
	emptyBlock = []byte{0, 0, 0, 0xff, 0xff}
	lastBlock  = []byte{1, 0, 0, 0xff, 0xff}

	joinBuffers = spares[[longestJoin]byte]{make: func() *[longestJoin]byte { return new([longestJoin]byte) }}
	deflaters   = spares[flate.Writer]{make: func() *flate.Writer {
		w, _ := flate.NewWriter(nil, flate.BestSpeed) // It fails only for an unknown level.
		return w
	}}
)

// spares keeps large objects for use again. A sync.Pool alone keeps one for each core until the second collection,
// so a goroutine that moves between many cores keeps making new ones, which brings on the next collection.
// Here the first spare is kept for good, and any core finds it.
type spares[T any] struct {
	make  func() *T
	first atomic.Pointer[T]
	more  sync.Pool
}

func (s *spares[T]) Get() *T {
	spare := s.first.Swap(nil)
	if spare == nil {
		spare, _ = s.more.Get().(*T)
	}
	if spare == nil {
		spare = s.make()
	}
	return spare
}

func (s *spares[T]) Put(spare *T) {
	kept := s.first.CompareAndSwap(nil, spare)
	if !kept {
		s.more.Put(spare)
	}
}

func (e *gzipEncoder) Write(chunks ...Chunk) error {
	buffer := joinBuffers.Get()
	defer joinBuffers.Put(buffer)
	joined := buffer[:0]
	if !e.begun {
		e.begun, joined = true, append(joined, gzipHeader...)
	}
	for _, c := range chunks {
		e.sum, e.size = crc32.Update(e.sum, crc32.IEEETable, c.Bytes), e.size+uint32(len(c.Bytes))
		if c.deflated == nil {
			joined = appendDeflated(joined, c.Bytes)
			continue
		}
		piece := c.deflated()
		if len(joined)+len(piece) <= longestJoin {
			joined = append(joined, piece...)
			continue
		}
		if err := (plainEncoder{e.w}).Write(Chunk{Bytes: joined}, Chunk{Bytes: piece}); err != nil {
			return err
		}
		joined = buffer[:0]
	}
	_, err := e.w.Write(joined)
	return err
}

func (e *gzipEncoder) Close() error {
	if err := e.Write(); err != nil {
		return err
	}
	trailer := binary.LittleEndian.AppendUint32(bytes.Clone(lastBlock), e.sum)
	_, err := e.w.Write(binary.LittleEndian.AppendUint32(trailer, e.size))
	return err
}

// appendDeflated adds one piece of a deflate stream. A short one is only stored.
func appendDeflated(b, plain []byte) []byte {
	if len(plain) < worthDeflating {
		b = binary.LittleEndian.AppendUint16(append(b, 0), uint16(len(plain)))
		b = binary.LittleEndian.AppendUint16(b, ^uint16(len(plain)))
		return append(append(b, plain...), emptyBlock...)
	}
	out := bytes.NewBuffer(b)
	w := deflaters.Get()
	w.Reset(out)
	w.Write(plain) // A bytes.Buffer cannot fail.
	w.Flush()
	b = out.Bytes()
	*out = bytes.Buffer{} // The pool must not keep a large piece alive.
	deflaters.Put(w)
	return b
}
