package loop

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/replica"
	"quillmesh.dev/quillmesh/internal/text"
)

func TestHeavyEditsGetAShareAndLightOnesPass(t *testing.T) {
	var r ration
	var taken time.Duration
	large, replaceAll := &replica.Edit{Patches: make([]text.Patch, 50_000)}, &replica.Edit{Patches: make([]text.Patch, 500)}
	const span = 100 * time.Second
	for at := time.Duration(0); at < span; at += 50 * time.Millisecond {
		now := func() time.Time { return time.Unix(0, 0).Add(at) }
		if r.admits(large, now) {
			taken += costOf(large)
		}
		if !r.admits(replaceAll, now) {
			t.Fatalf("a light edit was refused at %v", at)
		}
	}
	if taken < span/rationShare || taken > span/rationShare+time.Second {
		t.Errorf("heavy edits took %v of %v", taken, span)
	}
}
