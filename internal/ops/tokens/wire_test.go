package tokens

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/node/packtest"
)

// As a test, it checks that forwarding loses nothing of the samples.
func FuzzUnpack(f *testing.F) {
	packtest.Fuzz(f, &page{{Doc: "d", ID: "w:1", Tokens: 5}},
		&detailedPage{{Doc: "d", Tokens: 5, Details: pool.Details{UnixMS: 1, Matter: "m", For: "ann", Counts: Counts{Input: 2, Output: 3}}}})
}

func TestOnlyItsOwnerUsesAHold(t *testing.T) {
	const adas, anyones = "YWRhCmFkYTox", "Cnc6MQ" // "ada\nada:1" and "\nw:1"
	for _, c := range []struct {
		handle, user string
		ok           bool
	}{{adas, "ada", true}, {adas, "bob", false}, {adas, "", false}, {anyones, "bob", true}, {"!", "", false}, {"YWRh", "ada", false}} {
		if _, err := HoldKey("deed", c.handle, c.user); (err == nil) != c.ok {
			t.Errorf("%q used by %q: %v", c.handle, c.user, err)
		}
	}
}
