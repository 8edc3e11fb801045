package directory

import (
	"reflect"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/probe"
)

func FuzzReadNewsAndGossip(f *testing.F) {
	layout := &Layout{digests: digests{digest: 1}, Encoded: (&placement.Table{Founded: 1}).Encode()}
	f.Add(encodePong(probe.Pong{}, News{Wall: time.Unix(1e9, 0), URL: "u"}, layout.gossipFor(digests{})))
	f.Fuzz(func(t *testing.T, b []byte) {
		decodePing(b)
		pong, heard, _, err := decodePong(b)
		if err != nil {
			return
		}
		if _, again, _, err := decodePong(encodePong(pong, heard, nil)); err != nil || !reflect.DeepEqual(again, heard) {
			t.Fatalf("%+v changed on the way: %v", heard, err)
		}
	})
}
