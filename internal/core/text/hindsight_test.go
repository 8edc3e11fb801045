package text

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The sites retry, purge and restart. The oracle merges the same edits in another order, and never purges.
func TestHindsightGivesWhatMergingInThatOrderDoes(t *testing.T) {
	t.Parallel()
	compared := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/4 && !t.Failed(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, random := newWorld(t, seed), rand.New(rand.NewPCG(seed, 2))
			defer w.readers.Wait()
			for step := range 90 {
				if w.step(mesh.Site(w.IntN(mesh.Sites))); step%30 == 29 {
					frozen := w.sites[random.IntN(mesh.Sites)].doc.Freeze()
					compared += w.checkHindsight(frozen.Thaw(), random)
					w.readers.Go(func() { w.checkThawedImage(frozen) })
				}
			}
			w.converge() // No copy has harmed its original.
		})
	}
	if compared == 0 {
		t.Error("nothing was compared")
	}
	t.Log(compared, "edits were compared")
}

// checkThawedImage runs while the edits go on, for the race detector.
func (w *world) checkThawedImage(f *Frozen) {
	thawed, oldest := f.Thaw(), f.Watermark()
	thawed.LookBack(thawed.watermark)
	thawed.IgnoreConflicts()
	d, err := decode(bytes.NewReader(thawed.Freeze().Encode()), f.limits)
	if err != nil || d.Slice(oldest, 0, 1<<30) != f.Text(oldest, 0, 1<<30) {
		w.Errorf("the image of a thawed copy reads differently: %v", err)
	}
}

// someOrderOf gives a version's edits in an order in which a site could have applied them.
func (w *world) someOrderOf(version mesh.Vector, random *rand.Rand) (edits []*Edit) {
	for reached := w.start; reached != version; {
		s := random.IntN(mesh.Sites)
		if next := w.logs[s][reached[s]-w.start[s]:]; reached[s] < version[s] && reached.Includes(next[0].Seen) {
			edits = append(edits, next[0])
			reached[s]++
		}
	}
	return edits
}

func (w *world) checkHindsight(d *Doc, random *rand.Rand) (compared int) {
	edits, oracle := w.someOrderOf(d.Version(), random), newDoc(w.start, &defaultLimits)
	isTooOld := func(e *Edit) bool { return !e.Base.Includes(d.Watermark()) }
	for ; slices.ContainsFunc(edits, isTooOld); edits = edits[1:] {
		oracle.Apply(edits[0])
	}
	h := d.LookBack(oracle.Version())
	for _, e := range edits {
		before, change := oracle.Version(), oracle.Apply(e)
		want := Outcome{Rejected: change.Rejected, SetsValues: change.SetsValues, PinKinds: change.PinKinds}
		for _, p := range change.Patches {
			want.Splices = append(want.Splices, Splice{p.At, p.Delete, utf8.RuneCountInString(p.Insert)})
			want.Deleted = append(want.Deleted, oracle.Slice(before, p.At, p.At+p.Delete)...)
		}
		if reaches, got := h.Reaches(e), h.Pass(e); !reaches || fmt.Sprint(*got) != fmt.Sprint(want) {
			w.Fatalf("%+v\ngives %+v\nwant  %+v", e, *got, want)
		}
		w.checkPlaces(h, oracle, e.Base)
		if slices.ContainsFunc(want.Splices, func(s Splice) bool { return s.Inserted > 0 }) && !h.MayHaveRivalAfterInsert(e) {
			w.checkFollowersSurvive(h, oracle, e)
		}
		if random.IntN(10) == 0 {
			h.to = h.version // as after gatheredEdits
		}
	}
	return len(edits)
}

func (w *world) checkFollowersSurvive(h *Hindsight, oracle *Doc, e *Edit) {
	if p := e.Patches[0]; len(e.Patches) == 1 && p.At > 0 && p.Delete == 0 && h.HasRemovedAt(h.outcome.Splices[0].At+h.outcome.Splices[0].Inserted, e.Base, p.At-1) {
		w.Fatalf("%+v\nis said to have no rival after its insert, but words are gone there", e)
	}
	follower, laterAt := 0, -1
	for _, p := range slices.Backward(e.Patches) {
		if p.At+p.Delete != laterAt {
			follower = p.At + p.Delete
		}
		if laterAt = p.At; p.Insert != "" && follower < oracle.Len(e.Base) && !oracle.Unchanged(e.Base, follower, follower+1) {
			w.Fatalf("%+v\nis said to have no rival after an insert, but character %d is gone", e, follower)
		}
	}
}

func (w *world) checkPlaces(h *Hindsight, oracle *Doc, base mesh.Vector) {
	survived := map[int]int{}
	for s := range h.Survivors(base, 0, oracle.Len(base)) {
		for char := s.From; char < s.To; char++ {
			survived[char] = s.At + char - s.From
		}
	}
	for char := range oracle.Len(base) {
		want := oracle.Locate(base, char)
		at, survives := survived[char]
		if got := h.Locate(base, char); got != want || survives != oracle.Unchanged(base, char, char+1) || survives && at != want {
			w.Fatalf("character %d of %v is at %d, and not %d. It survives: %v, at %d", char, base, got, want, survives, at)
		}
	}
}

func TestAFrozenThatDropsItsConflictsKeepsNoFootprintsAndSparesItsDoc(t *testing.T) {
	d := New()
	write(d, Patch{Insert: "rent"})
	base := d.Version()
	for i, name := range []string{"ann", "bob"} {
		d.Apply(&Edit{Base: base, Key: uint64(7 + i), Author: Author{Name: name}, Patches: []Patch{{Delete: 4, Insert: name}}})
	}
	f := d.Freeze()
	f.DropConflicts()
	for l := range f.leaves() {
		if !l.footprints.isEmpty() {
			t.Error("a leaf has footprints")
		}
	}
	thawed, err := Decode(f.Thaw().Freeze().Encode())
	if err != nil || thawed.Slice(base, 0, 9) != "rent" || d.Freeze().CountConflicts(d.Version(), 9) != 1 {
		t.Errorf("it has lost its words, or its Doc the conflict: %v", err)
	}
}
