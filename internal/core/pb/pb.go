// Package pb holds the control records and messages, as protobuf, so that a later build can add a field
// while an earlier one is still running. Log entries and texts have codecs of their own, for speed.
//
// After changing a .proto file, run `make generate`, which needs protoc.
package pb

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/mesh"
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

// Numbers is a version vector as a field.
func Numbers(v mesh.Vector) []uint64 { return v[:] }

// Vector undoes Numbers. An absent field is the zero vector.
func Vector(numbers []uint64) (v mesh.Vector) {
	copy(v[:], numbers)
	return v
}
