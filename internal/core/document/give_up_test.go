package document

import (
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestATextThatWasGivenUpIsAskedForApartFromTheGaps(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:1", text.Patch{Insert: "30 days"})
	r.imageNow("lease")
	r.spoil(chunk.ID{Doc: "lease", Ref: r.Get("lease").manifest.Image[0]})
	r.read("lease")
	r.GiveUpText("lease")
	r.save()
	r.TakeGaps()
	for range 3 {
		r.pass(r.tuning.IdleAfter)
	}
	if found, _ := r.TakeGaps(); len(found) > 0 {
		t.Errorf("%v are queued before the histories", found)
	}
	if first, second := r.TakeGivenUp(), r.TakeGivenUp(); !slices.Equal(first, []string{"lease"}) || second != nil {
		t.Errorf("%v are to be asked for, and then %v", first, second)
	}
}
