// Package wire reads and writes the varint fields of log entries, texts and other bulk data, and of the few
// messages that are sent too often for protobuf. Other records are in package pb.
package wire

import (
	"encoding/binary"
	"errors"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// ErrMalformed means that bytes did not hold what their reader expected.
var ErrMalformed = errors.New("malformed record")

// Writer appends fields to itself.
type Writer []byte

func (w *Writer) Byte(b byte)      { *w = append(*w, b) }
func (w *Writer) Uint(n uint64)    { *w = binary.AppendUvarint(*w, n) }
func (w *Writer) Int(n int64)      { *w = binary.AppendVarint(*w, n) }
func (w *Writer) Fixed64(n uint64) { *w = binary.BigEndian.AppendUint64(*w, n) }
func (w *Writer) Fixed32(n uint32) { *w = binary.BigEndian.AppendUint32(*w, n) }
func (w *Writer) Count(n int)      { w.Uint(uint64(n)) }

func (w *Writer) Bool(b bool) {
	if b {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

func (w *Writer) Bytes(b []byte) {
	w.Count(len(b))
	*w = Append(*w, b)
}

func (w *Writer) Text(s string) {
	w.Count(len(s))
	*w = Append(*w, s)
}

func (w *Writer) Vector(v mesh.Vector) {
	for _, n := range v {
		w.Uint(n)
	}
}

// EmptyExtension ends a record whose codec is compact for speed. A later build may write a protobuf message
// in its place, with Bytes, and this build skips that.
func (w *Writer) EmptyExtension() { w.Count(0) }

// Reader takes fields from untrusted bytes. After the first bad field every
// read gives zero, so a decoder checks Err or End once, when it is done.
type Reader struct {
	rest   []byte
	failed bool
}

func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail rejects the input, for a value that parsed but makes no sense.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Rest is the bytes not yet read.
func (r *Reader) Rest() []byte { return r.rest }

func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// End is Err, and also rejects bytes left over.
func (r *Reader) End() error {
	if len(r.rest) > 0 {
		r.Fail()
	}
	return r.Err()
}

func (r *Reader) take(n int) []byte {
	if n > len(r.rest) {
		r.Fail()
		return make([]byte, n)
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *Reader) Byte() byte      { return r.take(1)[0] }
func (r *Reader) Bool() bool      { return r.Byte() != 0 }
func (r *Reader) Fixed64() uint64 { return binary.BigEndian.Uint64(r.take(8)) }
func (r *Reader) Fixed32() uint32 { return binary.BigEndian.Uint32(r.take(4)) }

func (r *Reader) Uint() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *Reader) Int() int64 {
	n := r.Uint()
	return int64(n>>1) ^ -int64(n&1)
}

// Below reads a number that must be less than limit.
func (r *Reader) Below(limit uint64) uint64 {
	n := r.Uint()
	if n >= limit {
		r.Fail()
		return 0
	}
	return n
}

// Count reads the length of a list whose items take at least a byte each,
// so a forged length cannot make its reader allocate without bound.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Take returns the next n bytes, and aliases the input.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.Fail()
		return nil
	}
	return r.take(int(n))
}

// Bytes aliases the input.
func (r *Reader) Bytes() []byte { return r.take(r.Count()) }
func (r *Reader) Text() string  { return String(r.Bytes()) }

// SkipExtension passes over whatever stands where this build writes an EmptyExtension.
func (r *Reader) SkipExtension() { r.Bytes() }

func (r *Reader) Vector() mesh.Vector   { return mesh.Vector{r.Uint(), r.Uint(), r.Uint()} }
func (r *Reader) Site() mesh.Site       { return mesh.Site(r.Below(mesh.Sites)) }
func (r *Reader) SiteSet() mesh.SiteSet { return mesh.SiteSet(r.Below(1 << mesh.Sites)) }
