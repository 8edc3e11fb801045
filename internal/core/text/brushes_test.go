package text

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

var boldAndMarks = PaintKinds{
	IsLook: func(key, _ string) bool { return key == "bold" },
	IsMark: func(key, _ string) bool { return key == "#id" },
}

// anyPaintOrPatch has a base among some versions.
func anyPaintOrPatch(r *rand.Rand, d *Doc, versions []mesh.Vector) *Edit {
	site, base := mesh.Site(r.IntN(mesh.Sites)), versions[max(1, len(versions)-1-r.IntN(12))]
	e := &Edit{Site: site, Base: base, Seen: d.Version(), Key: uint64(len(versions)), ID: fmt.Sprint(len(versions))}
	words := []rune(d.Slice(base, 0, 1<<20))
	from := r.IntN(len(words))
	to := min(len(words), from+1+r.IntN(30))
	switch lineEnd := slices.Index(words[from:], '\n'); {
	case r.IntN(4) == 0:
		e.Values = &Values{Paints: []Paint{{From: from, To: to, Key: "bold", Value: e.ID, Reaches: true}}}
	case r.IntN(6) == 0 && lineEnd >= 0:
		e.Values = &Values{Paints: []Paint{{From: from + lineEnd, To: from + lineEnd + 1, Key: "#id", Value: e.ID}}}
	default:
		insert := []string{"", "é ", "new words ", "a\nline ", "some more new words here "}[r.IntN(5)]
		e.Patches = []Patch{{At: from, Delete: r.IntN(to - from + 1), Insert: insert}}
	}
	return e
}

// lostPaint is the oracle. It reads the whole text, and is true if a painted word was deleted with nothing in its place.
func lostPaint(f *Frozen, painting, writing Edits) bool {
	for _, p := range f.Diff(writing.From, writing.To) {
		for at := p.At; at < p.At+p.Delete && p.Insert == ""; at++ {
			lookAsOf := func(v mesh.Vector) string {
				return slices.Collect(f.RunsAsOf(writing.From, v, at, at+1))[0].Look.Get("bold")
			}
			if lookAsOf(painting.From) != lookAsOf(painting.To) && strings.TrimSpace(f.Text(writing.From, at, at+1)) != "" {
				return true
			}
		}
	}
	return false
}

// describeBrushes gives each brush's line, as that read before and after the writing.
func describeBrushes(f *Frozen, since mesh.Vector, painting, writing Edits) (described []string) {
	recent := f.EditsSince(since, writing.From.Meet(painting.From), boldAndMarks)
	for lines := range recent.LinesOf(recent.Brushes(painting, writing), writing, writing.From.Meet(painting.From)) {
		words := []rune(lines.Text.Text(writing.From, 0, 1<<20))
		for _, b := range lines.Brushes {
			before, behind := string(words[:b.At]), string(words[b.At:])
			behind, _, _ = strings.Cut(behind, "\n")
			looks := slices.Collect(lines.Text.RunsAsOf(writing.From, painting.To, b.At, b.At+1))
			described = append(described, fmt.Sprintf("%q|%q %v %q", before[strings.LastIndex(before, "\n")+1:], behind, looks, b.Cuts))
		}
	}
	slices.Sort(described)
	return described
}

// A text of one leaf is read whole. One of very small leaves must give the same brushes, in the same lines.
func TestBrushesDoNotDependOnTheLeaves(t *testing.T) {
	tiny := defaultLimits
	tiny.segmentBytes, tiny.leafSegments, tiny.leafBytes, tiny.blockLeaves = 9, 4, 60, 4
	found := 0
	for seed := range uint64(150) {
		r := rand.New(rand.NewPCG(seed, 5))
		whole, parted := New(), newDoc(mesh.Vector{}, &tiny)
		e, versions := &Edit{Key: 1, Patches: []Patch{{Insert: strings.Repeat("the fee is due\nand it is paid in full at once\n", 6)}}}, []mesh.Vector{{}}
		for range 25 {
			whole.Apply(e)
			parted.Apply(e)
			versions = append(versions, whole.Version())
			edit, unseen := Edits{e.Seen, whole.Version()}, Edits{e.Base, e.Seen}
			for _, sides := range [][2]Edits{{edit, unseen}, {unseen, edit}} {
				if unseen.From == unseen.To {
					break
				}
				want, got := describeBrushes(whole.Freeze(), e.Seen, sides[0], sides[1]), describeBrushes(parted.Freeze(), e.Seen, sides[0], sides[1])
				if !slices.Equal(got, want) {
					t.Fatalf("seed %d, edit %s: small leaves give\n%q\nand not\n%q", seed, e.ID, got, want)
				}
				if found += len(got); len(got) == 0 && lostPaint(whole.Freeze(), sides[0], sides[1]) {
					t.Fatalf("seed %d, edit %s: painted words were cut, and there is no brush", seed, e.ID)
				}
			}
			e = anyPaintOrPatch(r, whole, versions)
		}
	}
	if found < 300 {
		t.Errorf("only %d brushes were found", found)
	}
}
