// Package pb holds the control records and messages, as protobuf, so that a later build can add a field
// while an earlier one is still running. Log entries and texts have codecs of their own, for speed.
//
// After changing a .proto file, run `make generate`, which needs protoc.
package pb

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Encode returns a message's bytes. It can fail only on text that is not UTF-8, which is our own bug.
func Encode(m proto.Message) []byte { return Append(nil, m) }

// Append is Encode, to the end of data.
func Append(data []byte, m proto.Message) []byte {
	data, err := proto.MarshalOptions{}.MarshalAppend(data, m)
	if err != nil {
		panic(fmt.Sprintf("encoding a %T: %v", m, err))
	}
	return data
}

// Write adds a message to a record that has other fields too.
func Write(w *wire.Writer, m proto.Message) { w.Bytes(Encode(m)) }

// Read undoes Write.
func Read(r *wire.Reader, into proto.Message) {
	if proto.Unmarshal(r.Bytes(), into) != nil {
		r.Fail()
	}
}

// Numbers is a version vector as a field.
func Numbers(v mesh.Vector) []uint64 { return v[:] }

// Vector undoes Numbers. An absent field is the zero vector.
func Vector(numbers []uint64) (v mesh.Vector) {
	copy(v[:], numbers)
	return v
}

// Checker takes numbers from a message, and remembers whether any was out of range. Such a number is read as zero.
type Checker struct{ failed bool }

// Fail rejects the message.
func (c *Checker) Fail() { c.failed = true }

// Err is nil unless the message was rejected.
func (c *Checker) Err() error {
	if c.failed {
		return wire.ErrMalformed
	}
	return nil
}

// Below returns n, which must be less than limit.
func (c *Checker) Below(n, limit uint64) uint64 {
	if n >= limit {
		c.Fail()
		return 0
	}
	return n
}

func (c *Checker) Site(n uint32) mesh.Site { return mesh.Site(c.Below(uint64(n), mesh.Sites)) }

func (c *Checker) SiteSet(n uint32) mesh.SiteSet {
	return mesh.SiteSet(c.Below(uint64(n), 1<<mesh.Sites))
}

// BySite cuts a list to one item for each site.
func BySite[T any](list []T) []T { return list[:min(len(list), mesh.Sites)] }
