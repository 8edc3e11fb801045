package api

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/go-json-experiment/json"

	"quillmesh.dev/quillmesh/internal/ops/follow"
)

func TestAStreamSpellsAnEventAsAPageDoes(t *testing.T) {
	var full follow.Event
	for _, field := range reflect.ValueOf(&full).Elem().Fields() {
		field.SetString("a-Z_0.9")
	}
	for _, e := range []follow.Event{full, {Kind: follow.Reset}, {Kind: "erased", Doc: "acme.lease", Matter: "acme"}, {Kind: "changed", Doc: "lease", Version: "AQ"}} {
		inPage, _ := json.Marshal(e)
		if got, want := string(appendEvent(nil, e)), fmt.Sprintf("event: %s\ndata: %s\n\n", e.Kind, inPage); got != want {
			t.Errorf("a stream has %q, and should have %q", got, want)
		}
	}
}
