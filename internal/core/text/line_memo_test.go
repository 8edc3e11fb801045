package text

import (
	"bytes"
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

// The same law, through a text's whole life: it gains its first values, long pastes come and go, its log is trimmed, and it is swept, made cold and loaded again.
func TestAMemoHoldsWhileItsTextAges(t *testing.T) {
	t.Parallel()
	shared, trimmed, cold := 0, 0, 0
	for seed := range uint64(6) {
		r, small := rand.New(rand.NewPCG(seed, 1)), defaultLimits
		small.segmentBytes, small.leafSegments, small.leafBytes, small.blockLeaves, small.coldHistory.minWindow = 9, 8, 60, 4, 8
		d, lines := newDoc(mesh.Vector{}, &small), strings.Repeat("some wörds, and a few more of them\n", 12)
		d.Apply(&Edit{Patches: []Patch{{Insert: lines}}})
		versions := []mesh.Vector{d.Version()}
		add := func(e *Edit, site int) {
			e.Site, e.Seen = mesh.Site(site), d.Version()
			d.Apply(e)
			versions = append(versions, d.Version())
		}
		check := func(v mesh.Vector) {
			f := d.Freeze()
			defer f.Release()
			memo, want := f.LineMemo(v, "aside:"), linesAt(d, v)
			if got, found := memo.Value(); found && got != want {
				t.Fatalf("seed %d: %v has the lines\n%s\nbut the memo\n%s", seed, v, want, got)
			} else if found {
				shared++
			}
			memo.Keep(want, 1<<20)
		}
		recent := func() mesh.Vector { return versions[len(versions)-1-r.IntN(min(len(versions), 8))] }
		for step := range 300 {
			base := recent()
			length := d.Len(base)
			e := &Edit{Base: base, Key: r.Uint64(), Patches: []Patch{{At: length / 2, Insert: lines}}}
			if length > 1000 {
				e.Patches[0] = Patch{At: r.IntN(length / 2), Delete: length / 2}
			} else if length > 200 && r.IntN(20) > 0 {
				e = editOfLines(r, base, length)
			}
			if step < 20 {
				e.Values = nil
			}
			add(e, r.IntN(mesh.Sites))
			for ; step == 100 && len(d.lines.edits[0]) < mostLineEdits-5; versions = versions[len(versions)-8:] {
				add(&Edit{Base: d.Version(), Values: &Values{Writes: []Write{{"aside:filler", "1"}}}}, 0)
			}
			from := d.lines.from
			switch oldest := versions[max(0, len(versions)-8)]; {
			case step%20 == 19 && seed%2 == 0:
				d.Settle(oldest)
			case step%20 == 19 && step > 200:
				d.KeepInMemoryFrom(versions[len(versions)-3])
				image := d.Freeze().Encode()
				if seed == 1 {
					var err error
					if d, err = decode(bytes.NewReader(image), &small); err != nil {
						t.Fatal(err)
					}
				}
			}
			for d.Tidy() {
			}
			v := recent()
			cold += bit(d.IsCold(v))
			check(v)
			check(d.Version())
			trimmed += bit(step > 100 && step < 200 && from[0] > mostLineEdits/2)
		}
	}
	if shared < 1500 || trimmed == 0 || cold == 0 {
		t.Errorf("only %d versions found a memo, %d a trimmed log, and %d were cold", shared, trimmed, cold)
	}
}
