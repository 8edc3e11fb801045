package text

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A search for covering patches ends at a character that all their bases show. If an image lost those bases,
// every edit beside a deletion would read the whole text, and a site that had restarted would fall ever further behind.
func TestTheBasesOfPatchesOutlastAnImage(t *testing.T) {
	r := newRivalry(strings.Repeat("word ", 5000))
	bases := []mesh.Vector{r.Version()}
	for i := range 5000 {
		r.edit(fmt.Sprint("bot", i%7), bases[max(0, i-i%30)], Patch{At: 4 * i, Delete: 2, Insert: strings.Repeat("x", 40)}, nil)
		bases = append(bases, r.Version())
	}
	restarted := rivalry{must(Decode(r.Freeze().Encode()))}
	for _, site := range []rivalry{r, restarted} {
		site.edit("ann", bases[4990], Patch{Insert: "x"}, nil)
	}
	if pages := len(restarted.patches.log.full); pages < 2 {
		t.Fatalf("only %d pages are full", pages)
	}
	for i := len(bases) - 1; i > 0; i -= 100 {
		oldest := r.patches.log.firstOutside(bases[i])
		got := restarted.patches.log.commonBaseFrom(oldest)
		if want := r.patches.log.commonBaseFrom(oldest); got != want {
			t.Fatalf("the patches after %v have the common base %v, and %v after a restart", bases[i], want, got)
		}
	}
}
