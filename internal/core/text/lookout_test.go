package text

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// waitingPatch has a lookout, which an edit has added.
type waitingPatch struct {
	edit     *Edit
	from, to int
	replaces bool
}

// replacesSameAs is the rule for one author, read from the two bases.
func (p waitingPatch) replacesSameAs(d *Doc, e *Edit) bool {
	charsOf := func(e *Edit, from, to int) (chars []position) {
		m := merge{Doc: d, edit: e, base: versionSetOf(e.Base)}
		for at := from; at < to; at++ {
			_, char := m.spanOf(at, at)
			chars = append(chars, char)
		}
		return chars
	}
	other, own := e.Patches[0], charsOf(p.edit, p.from, p.to)
	isOwn := func(char position) bool { return slices.Contains(own, char) }
	return e.Author == p.edit.Author && p.replaces && other.Insert != "" && slices.ContainsFunc(charsOf(e, other.At, other.At+other.Delete), isOwn)
}

// byMerge runs the search of a merge on its base, in a document that has forgotten nothing.
// That may pass over the author's second replacement of a character, which is in conflict with the first already. It counts if the lookout has named it.
func (p waitingPatch) byMerge(d *Doc, named map[string]*Edit) (from, to int, ids []string) {
	m := merge{Doc: d, edit: p.edit, dot: never, base: versionSetOf(p.edit.Base), seen: versionSetOf(p.edit.Base)}
	s := search{Doc: d, base: m.base, seen: m.seen, seenByAll: versionSetOf(mesh.Vector{}), author: codeOfAuthor(p.edit), oldest: d.patches.first(), earlier: noDots}
	s.login = LoginOf(p.edit.Author.Name)
	var x placing
	m.findSpan(&x, new(m.newCharWalk()), Patch{At: p.from, Delete: p.to - p.from}, p.replaces)
	for _, r := range x.replaced {
		s.meetOwn(r, never)
	}
	start, end := m.spanOf(p.from, p.to)
	s.between(start, end)
	offsetOf := func(p position) int {
		slots := d.readSlots(d.leafAt(p.leaf), new(versionSetOf(d.version)), d.startOf(p.leaf).newest)
		at, _ := slots.read(p.slot)
		return at
	}
	var rivals []patchID
	for _, r := range s.rivals {
		rivals = append(rivals, d.patches.notesOf(r.patch()).first)
	}
	for id := d.patches.first(); id != d.patches.end(); id = id.plus(1) {
		if !d.patches.record(id).author().isSame(s.author) || !s.isConcurrent(id) {
			continue
		}
		r := s.excerpts().get(id)
		if e := named[r.clientsID()]; e != nil && p.replacesSameAs(d, e) {
			rivals = append(rivals, d.patches.notesOf(id).first)
		}
	}
	slices.Sort(rivals)
	rivals = slices.Compact(rivals)
	from, to = offsetOf(start), offsetOf(end)
	for a := (address{}); a.block < len(d.blocks); a = d.following(a) {
		for c := range d.leafAt(a).footprints.ends {
			if c.opens() && slices.Contains(rivals, c.patch()) {
				from = min(from, offsetOf(position{a, c.from}))
			}
			if c.closes() && slices.Contains(rivals, c.patch()) {
				to = max(to, offsetOf(position{a, c.to}))
			}
		}
	}
	for _, id := range rivals {
		r := s.excerpts().get(id)
		ids = append(ids, r.clientsID())
	}
	slices.Sort(ids)
	return from, to, ids
}

func meetingOf(d *Doc, lookout PinID) Meeting {
	var at []int
	for pin := range d.Pins(d.Version(), 0, 1<<30, KindsOf(LookoutKind)) {
		if pin.ID-lookout < 2 {
			at = append(at, pin.At)
		}
	}
	return d.Meetings(lookout, 1, at[0], at[1])[0]
}

func countRelics(d *Doc) (n int) {
	for l := range d.Freeze().leaves() {
		for _, p := range l.pins.pins {
			n += bit(p.kind == relicKind)
		}
	}
	return n
}

func TestALookoutMeetsWhatAMergeOnItsBaseWould(t *testing.T) {
	for _, authors := range []int{1, 3} {
		t.Run(fmt.Sprint(authors, " writing"), func(t *testing.T) { compareLookoutsWithMerges(t, authors) })
	}
}

func compareLookoutsWithMerges(t *testing.T, authors int) {
	met, relics := 0, 0
	for seed := range *seeds {
		small := newWorld(t, seed).limits
		w := proposer{Rand: rand.New(rand.NewPCG(seed, 11)), d: New()}
		swept := newDoc(mesh.Vector{}, &small)
		edits := map[string]*Edit{}
		apply := func(e *Edit) {
			edits[e.ID] = e
			w.d.Apply(e)
			swept.Apply(e)
		}
		apply(&Edit{Key: 1, Patches: []Patch{{Insert: "abcdefghijklmn"}}})
		var waiting []waitingPatch
		for step := range 80 {
			w.versions = append(w.versions, w.d.Version())
			swept.Settle(w.oldest())
			for range w.IntN(12) {
				swept.Tidy()
			}
			if w.IntN(8) == 0 {
				swept = reopened(t, swept)
			}
			base := w.versions[max(0, len(w.versions)-1-w.IntN(proposersLag))]
			e := &Edit{Site: mesh.Site(w.IntN(2)), Base: base, Seen: w.d.Version(), Key: w.Uint64(), ID: fmt.Sprint(step), Author: Author{Name: fmt.Sprint(w.IntN(authors))}}
			p := Patch{At: w.IntN(w.d.Len(base) + 1), Insert: "xyz"[w.IntN(4):]}
			if p.Delete = min(w.IntN(4), w.d.Len(base)-p.At); w.IntN(8) == 0 {
				l := Lookout{Author: e.Author.Name, Replaces: p.Delete > 0 && p.Insert != ""}
				e.Pins, waiting = l.Pins(p.At, p.At+p.Delete), append(waiting, waitingPatch{e, p.At, p.At + p.Delete, l.Replaces})
			} else {
				e.Patches = []Patch{p}
			}
			if apply(e); w.IntN(6) == 0 {
				retry := *e
				retry.Site = 2
				apply(&retry)
			}
			for _, p := range waiting {
				got := meetingOf(swept, PinIDOf(p.edit.Key, 0))
				var ids []string
				named := map[string]*Edit{}
				for _, r := range got.Rivals {
					ids, named[r.ID] = append(ids, r.ID), edits[r.ID]
				}
				slices.Sort(ids)
				from, to, want := p.byMerge(w.d, named)
				isInnocent := func(id string) bool { return !slices.Contains(want, id) }
				if from != got.From || to != got.To || len(slices.Compact(ids)) != min(len(want), MaxRivals) || slices.ContainsFunc(ids, isInnocent) {
					t.Fatalf("seed %d, step %d: lookout %s has met %v in %d to %d, and a merge %v in %d to %d", seed, step, p.edit.ID, ids, got.From, got.To, want, from, to)
				}
				met += len(ids)
			}
		}
		relics += countRelics(swept)
	}
	if met == 0 || relics == 0 {
		t.Errorf("%d were met, and %d relics kept", met, relics)
	}
}

func TestALookoutKeepsFewRelicsAndTheyGoWithIt(t *testing.T) {
	d := New()
	edit := func(e Edit) {
		e.Base, e.Key = d.Version(), d.Version().Sum()+1
		d.Apply(&e)
		for d.Settle(d.Version()); d.Tidy(); {
		}
	}
	edit(Edit{Patches: []Patch{{Insert: "pay 30 days"}}})
	edit(Edit{Pins: Lookout{Author: "ann", KinPrefix: "kin:"}.Pins(4, 6)})
	for i := range 100 {
		edit(Edit{ID: fmt.Sprint([]string{"bob:", "kin:"}[i/50], i), Patches: []Patch{{At: 6 + i, Insert: "z"}}})
	}
	first := PinIDOf(2, 0)
	if met := meetingOf(d, first); countRelics(d) != 2*MaxRivals || len(met.Rivals) != MaxRivals || met.Rivals[MaxRivals-1].ID != "bob:49" {
		t.Errorf("it has met %+v, and has %d relics", met, countRelics(d))
	}
	if edit(Edit{Unpins: []Unpin{{first, 4}, {first + 1, 106}}}); countRelics(d) > 0 {
		t.Errorf("%d relics are left", countRelics(d))
	}
}

func reopened(t *testing.T, d *Doc) *Doc {
	again, err := decode(bytes.NewReader(d.Freeze().Encode()), d.limits)
	if err != nil {
		t.Fatal(err)
	}
	return again
}
