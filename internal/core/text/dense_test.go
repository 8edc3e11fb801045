//go:build unix

package text

import (
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The leaf is larger than any real one, so that a cost that grows with the patches before each cannot be missed.
func TestAnAnchorInALeafSlowsItsManyPatchesLittle(t *testing.T) {
	const length = 60_000
	limits := defaultLimits
	limits.leafBytes = 2 * length
	patches := make([]Patch, length)
	for i := range patches {
		patches[i] = Patch{At: i, Insert: "b"}
	}
	merge := func(anchored bool) time.Duration {
		d := newDoc(mesh.Vector{}, &limits)
		write(d, Patch{Insert: strings.Repeat("a", length)})
		if !anchored {
			d.Settle(d.Version())
			tidyAll(d)
		}
		began := processorTime()
		write(d, patches...)
		return processorTime() - began
	}
	if usual, slowed := merge(false), merge(true); slowed > 5*usual {
		t.Errorf("%d patches take %v, and %v in a leaf with an anchor", length, usual, slowed)
	}
}
