package document

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// editUntil adds edits, with no time between them, until a condition holds.
func (r *rig) editUntil(doc string, enough func(*Document) bool) {
	for done := false; !done; done = enough(r.Get(doc)) {
		r.apply(doc, fmt.Sprint("w:", r.applied[0]), text.Patch{Insert: "x"})
		r.settle()
	}
}

// A site that returns must replay all that the donor's image lacks, and has 3 seconds for everything.
func TestALongReplayGetsItsImageSoonThoughEditsHavePaused(t *testing.T) {
	r := newRig(t, 1<<30)
	r.Create("lease", r)
	r.read("lease")
	r.editUntil("lease", func(d *Document) bool { return len(d.manifest.Image) > 0 })
	r.editUntil("lease", func(d *Document) bool { return d.manifest.Replay > 2*r.longestReplay(d) })
	r.save()
	r.settle()

	r.clock.Instant = r.clock.Instant.Add(3 * time.Second)
	r.SetTime(r.clock)
	r.settle()
	if d := r.Get("lease"); d.manifest.ImageVersion != d.version {
		t.Errorf("the image is of version %v, and the text of %v", d.manifest.ImageVersion, d.version)
	}
}

func TestAPauseBringsAnImageThatSteadyEditsWouldNotYetBeWorth(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "draft", text.Patch{Insert: strings.Repeat("words ", 200_000)})
	r.read("lease")
	r.pass(time.Minute / 2)
	r.editUntil("lease", func(d *Document) bool { return len(d.manifest.Image) > 0 })
	r.pass(5 * time.Second)
	r.editUntil("lease", func(d *Document) bool { return d.manifest.Replay > r.longestReplay(d)/2 })
	d := r.Get("lease")
	if r.pass(time.Second); d.manifest.ImageVersion == d.version {
		t.Error("it has a new image after a second")
	}
	if r.pass(2 * time.Second); d.manifest.ImageVersion != d.version {
		t.Errorf("the image is of version %v, and the text of %v", d.manifest.ImageVersion, d.version)
	}
}

func TestSteadyEditsGetImagesSoonerWhileASiteIsAway(t *testing.T) {
	for _, away := range []bool{false, true} {
		r := newRig(t, 1<<30)
		r.clock.SiteAway = away
		r.apply("lease", "draft", text.Patch{Insert: strings.Repeat("words ", 200_000)})
		r.read("lease")
		r.pass(time.Minute / 2)
		r.editUntil("lease", func(d *Document) bool { return len(d.manifest.Image) > 0 })
		r.pass(5 * time.Second)
		d := r.Get("lease")
		first := d.manifest.ImageVersion
		r.editUntil("lease", func(d *Document) bool {
			return d.manifest.ImageVersion != first || d.manifest.Replay > r.longestReplay(d)/2
		})
		if renewed := d.manifest.ImageVersion != first; renewed != away {
			t.Errorf("a site is away: %v; it has a new image: %v", away, renewed)
		}
	}
}
