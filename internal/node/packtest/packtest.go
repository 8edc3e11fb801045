// Package packtest checks the encodings of what the nodes of a site ask and answer.
package packtest

import (
	"reflect"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Origin is the time that the samples' own times are near.
var Origin = time.Unix(1_800_000_000, 0)

// Fuzz checks that each sample survives packing, and that so does whatever can be unpacked as one of their types.
func Fuzz(f *testing.F, samples ...node.Packed) {
	for i, sample := range samples {
		f.Add(uint8(i), roundTrip(f, sample))
	}
	f.Fuzz(func(t *testing.T, kind uint8, b []byte) {
		p := blankLike(samples[int(kind)%len(samples)])
		if node.Unpack(wire.NewReader(b), p, Origin) == nil {
			roundTrip(t, p)
		}
	})
}

func roundTrip(t testing.TB, p node.Packed) []byte {
	var w wire.Writer
	node.Pack(&w, p, Origin)
	again := blankLike(p)
	if err := node.Unpack(wire.NewReader(w), again, Origin); err != nil || !reflect.DeepEqual(p, again) {
		t.Fatalf("%+v came back as %+v, %v", p, again, err)
	}
	return w
}

func blankLike(p node.Packed) node.Packed {
	return reflect.New(reflect.TypeOf(p).Elem()).Interface().(node.Packed)
}
