package document

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestASweepThatMeetsDamagedExcerptsHasTheTextFetchedAgain(t *testing.T) {
	t.Parallel()
	r, random := newRig(t, 1<<30), rand.New(rand.NewPCG(1, 0))
	r.tuning.ChunkBytes, r.tuning.MinReplay = 16<<10, 1<<40
	r.apply("lease", "w:0", text.Patch{Insert: strings.Repeat("rent ", 10_000)})
	r.read("lease")
	for n := range 3000 {
		r.apply("lease", fmt.Sprint("w:", 1+n), text.Patch{Insert: fmt.Sprint(random.Perm(60))})
		r.settle()
	}
	d := r.Get("lease")
	var images [2][]chunk.Ref
	for i := range images {
		d.needsImage = true
		r.apply("lease", fmt.Sprint("v:", i), text.Patch{Insert: "."})
		r.settle()
		r.save()
		images[i] = d.manifest.Image
	}
	kept := slices.DeleteFunc(images[0], func(ref chunk.Ref) bool { return !slices.Contains(images[1], ref) })
	for _, ref := range kept {
		r.spoil(chunk.ID{Doc: "lease", Ref: ref})
	}
	r.ApplyPromise(d, 0, d.version, mesh.SiteSetOf(0), r)
	if r.settle(); !d.lacksText() {
		t.Errorf("with %d chunks spoilt, its gap is %+v", len(kept), d.gap)
	}
}
