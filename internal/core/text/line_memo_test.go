package text

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The law: versions that share a LineMemo have the same looks at their lines' ends, and the same registers but for the ignored.
func TestVersionsThatShareAMemoHaveTheSameLines(t *testing.T) {
	t.Parallel()
	shared := 0
	for seed := range uint64(40) {
		r, small := rand.New(rand.NewPCG(seed, 0)), defaultLimits
		small.segmentBytes, small.leafSegments, small.leafBytes, small.blockLeaves, small.shortBlocks, small.parallelEdits = 9, 8, 60, 4, 0, 2
		d := newDoc(mesh.Vector{}, &small)
		d.Apply(&Edit{Patches: []Patch{{Insert: strings.Repeat("some wörds, and a few more of them\n", 60)}}, Values: &Values{Writes: []Write{{"first", "1"}}}})
		versions := []mesh.Vector{d.Version()}
		for range 20 {
			var batch []*Edit
			last, held := d.Version(), len(versions)
			for range 1 + r.IntN(12) {
				base := versions[held-1-r.IntN(min(held, 20))]
				e := editOfLines(r, base, d.Len(base))
				if len(batch) > 0 && r.IntN(10) == 0 {
					e = new(*batch[r.IntN(len(batch))]) // a copy
				}
				e.Site = mesh.Site(r.IntN(mesh.Sites))
				e.Seen = d.Version()
				last[e.Site]++
				batch, versions = append(batch, e), append(versions, last)
			}
			d.ApplyAll(batch, nil)
		}
		f := d.Freeze()
		for _, v := range versions {
			want := linesAt(d, v)
			if got, found := d.LineMemo(v, "aside:").Value(); found && got != want {
				t.Fatalf("seed %d: %v has the lines\n%s\nbut the memo\n%s", seed, v, want, got)
			} else if found {
				shared++
			}
			f.LineMemo(v, "aside:").Keep(want, 1<<20)
		}
	}
	if shared < 2000 {
		t.Errorf("only %d versions found a memo", shared)
	}
}

func editOfLines(r *rand.Rand, base mesh.Vector, length int) *Edit {
	at, value := r.IntN(length-100), fmt.Sprint(r.Uint32())
	e := &Edit{Base: base, Key: r.Uint64(), Patches: []Patch{{At: at, Delete: r.IntN(4), Insert: "né"}}}
	switch r.IntN(30) {
	case 0:
		e.Patches[0].Insert, e.Values = "a\n", &Values{Looks: []Run{{2, Look("").With("id", value)}}}
	case 1:
		e.Patches[0].Delete = 100
	case 2:
		e.Values = &Values{Paints: []Paint{{at, at + 50, "bold", value, true}}, Writes: []Write{{"aside:1", value}}}
	case 3:
		e.Values = &Values{Writes: []Write{{"aside:1", value}, {"other:1", value}}}
	case 4:
		e.Values = &Values{Writes: []Write{{"other:1", value}}}
	case 5, 6, 7, 8:
		e.Values = &Values{Writes: []Write{{"aside:" + value, value}}}
	}
	return e
}

func linesAt(d *Doc, v mesh.Vector) string {
	var lines []Run
	for at, char := range []rune(d.Slice(v, 0, 1<<30)) {
		if char == '\n' {
			lines = slices.AppendSeq(lines, d.Runs(v, at, at+1))
		}
	}
	return fmt.Sprint(lines, maps.Collect(d.Registers(v, "other:")))
}

func TestTheLogOfLinesAndItsMemosAreBounded(t *testing.T) {
	t.Parallel()
	d := New()
	d.Apply(&Edit{Values: &Values{Writes: []Write{{"first", "1"}}}})
	first := d.Version()
	for i := range 2 * mostLineEdits {
		d.Apply(&Edit{Base: d.Version(), Patches: []Patch{{Insert: "\n"}}})
		if _, found := d.LineMemo(d.Version(), "").Value(); found {
			t.Fatalf("a new line found a memo")
		}
		d.LineMemo(d.Version(), "").Keep(fmt.Sprintf("%100d", i), 1000)
	}
	if edits, memos := len(d.lines.edits[0]), len(*d.lines.memos.Load()); edits > mostLineEdits || memos != 10 || d.LineMemo(first, "").CanKeep() {
		t.Errorf("it lists %d edits and %d memos, or answers for a version that it has forgotten", edits, memos)
	}
}
