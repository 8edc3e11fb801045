package directory

import (
	"reflect"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

func FuzzReadNewsAndGossip(f *testing.F) {
	var w wire.Writer
	(&News{Wall: time.Unix(1e9, 0), URL: "u"}).write(&w)
	(&Layout{digest: 1, Encoded: (&placement.Table{}).Encode()}).writeGossip(&w, 0)
	f.Add([]byte(w))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		heard, _ := readNews(r), readGossip(r)
		var w wire.Writer
		heard.write(&w)
		if r.Err() == nil && !reflect.DeepEqual(readNews(wire.NewReader(w)), heard) {
			t.Fatalf("%+v changed on the way", heard)
		}
	})
}
