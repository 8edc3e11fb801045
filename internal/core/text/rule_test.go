package text

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// step is an edit from site 0 or 1, or with settle set, a purge up to base.
type step struct {
	site   mesh.Site
	key    uint64
	base   mesh.Vector
	patch  Patch
	settle bool
}

// play starts from a text written at site 2.
func play(start string, steps []step) string {
	d := New()
	d.Apply(&Edit{Site: 2, Patches: []Patch{{Insert: start}}})
	for _, s := range steps {
		if s.base[2] = 1; s.settle {
			d.Settle(s.base)
			tidyAll(d)
		} else {
			d.Apply(&Edit{Site: s.site, Base: s.base, Seen: s.base, Key: s.key, Patches: []Patch{s.patch}})
		}
	}
	return d.Slice(d.Version(), 0, 100)
}

// Each of these histories broke a simpler rule, or a simpler purge.
func TestCounterexamples(t *testing.T) {
	type v = mesh.Vector
	purge := func(h v) step { return step{base: h, settle: true} }
	edit := func(site mesh.Site, key uint64, base v, at, deleted int, inserted string) step {
		return step{site: site, key: key, base: base, patch: Patch{at, deleted, inserted}}
	}
	for _, c := range []struct {
		name, start, want string
		steps             []step
	}{
		{"a purged tombstone must leave a fence", "12", "acb", []step{
			edit(0, 9, v{}, 0, 2, "a"), edit(1, 3, v{}, 2, 0, "b"), purge(v{1}), edit(0, 5, v{1}, 1, 0, "c")}},
		{"an origin beyond a purged tombstone must stay far", "12", "1yn2", []step{
			edit(0, 9, v{}, 1, 0, "t"), edit(0, 8, v{1}, 1, 1, ""), edit(1, 5, v{}, 1, 0, "y"), purge(v{2}), edit(0, 3, v{2}, 1, 0, "n")}},
		{"the right origin may be a tombstone", "1", "ab", []step{
			edit(0, 9, v{}, 0, 1, ""), edit(0, 3, v{1}, 0, 0, "a"), edit(1, 5, v{}, 0, 0, "b")}},
		{"the same, arriving in the other order", "1", "ab", []step{
			edit(0, 9, v{}, 0, 1, ""), edit(1, 5, v{}, 0, 0, "b"), edit(0, 3, v{1}, 0, 0, "a")}},
		{"a fence must outlast the rewriting of what follows it", "1", "aec", []step{
			edit(0, 9, v{}, 0, 1, "a"), edit(1, 8, v{}, 1, 0, "b"), edit(1, 7, v{0, 1}, 1, 1, "c"), purge(v{1}), edit(0, 3, v{1}, 1, 0, "e")}},
	} {
		unpurged := slices.DeleteFunc(slices.Clone(c.steps), func(s step) bool { return s.settle })
		if got, plain := play(c.start, c.steps), play(c.start, unpurged); got != c.want || plain != c.want {
			t.Errorf("%s: got %q, and %q without purging; want %q", c.name, got, plain, c.want)
		}
	}
}

// The rule's known limit: a run typed backwards can be split once its typist has seen a rival's text.
func TestBackwardRunAfterSeeingARival(t *testing.T) {
	d := New()
	for site, text := range []string{"x", "y", "b"} {
		d.Apply(&Edit{Site: mesh.Site(site), Key: uint64(site), Patches: []Patch{{Insert: text}}})
	}
	d.Apply(&Edit{Site: 2, Base: mesh.Vector{1, 0, 1}, Key: 4, Patches: []Patch{{At: 1, Insert: "a"}}})
	if got := d.Slice(d.Version(), 0, 9); got != "xayb" {
		t.Errorf("got %q, want xayb", got)
	}
}

func TestConcurrentRunsDoNotInterleave(t *testing.T) {
	for name, next := range map[string]func(r *rand.Rand, typed int) int{
		"forwards":  func(_ *rand.Rand, typed int) int { return typed },
		"backwards": func(*rand.Rand, int) int { return 0 },
		"anywhere":  func(r *rand.Rand, typed int) int { return r.IntN(typed + 1) },
	} {
		for seed := range uint64(300) {
			r, d := rand.New(rand.NewPCG(seed, 0)), New()
			write(d, Patch{Insert: "[]"})
			start := d.Version()
			for range 30 {
				site, base := mesh.Site(r.IntN(mesh.Sites)), start
				base[site] = d.Version()[site]
				patch := Patch{At: 1 + next(r, int(base[site]-start[site])), Insert: "abc"[site : site+1]}
				d.Apply(&Edit{Site: site, Base: base, Key: r.Uint64(), Patches: []Patch{patch}})
			}
			text := d.Slice(d.Version(), 0, 99)
			if runs := slices.Compact([]byte(text)); len(runs) > len("[abc]") {
				t.Fatalf("typing %s with seed %d gave %s", name, seed, text)
			}
		}
	}
}

func TestManyRivalsAreAllKeptInOrder(t *testing.T) {
	t.Parallel()
	d, r := New(), rand.New(rand.NewPCG(1, 2))
	write(d, Patch{Insert: "[old]"})
	const rivals = 30_000 // enough for several blocks
	for i, key := range r.Perm(rivals) {
		patch := Patch{At: 1, Delete: 3, Insert: fmt.Sprint(key, " ")}
		change := d.Apply(&Edit{Site: 1, Base: mesh.Vector{1}, Key: uint64(key), Author: Author{Name: patch.Insert}, Patches: []Patch{patch}})
		if change.Overlap != (i > 0) {
			t.Fatalf("rival %d has overlap %v", i, change.Overlap)
		}
	}
	var want strings.Builder
	for key := range rivals {
		fmt.Fprint(&want, key, " ")
	}
	if d.Slice(d.Version(), 0, 1<<30) != "["+want.String()+"]" {
		t.Error("the rivals are not all there in the order of their keys")
	}
}
