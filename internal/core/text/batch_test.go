package text

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// The model vouches for Apply, and Apply for ApplyAll: three sites make a history one edit at a time,
// and a twin of the first takes the same edits in batches, through purges, freezes and restarts.
func TestBatchesAgreeWithApply(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) {
			t.Parallel()
			runBatches(t, *firstSeed+seed)
		})
	}
}

type twins struct {
	*world
	twin    *Doc
	narrow  limits
	waiting []*Edit
	want    []Change
}

func runBatches(t *testing.T, seed uint64) {
	w := twins{world: newWorld(t, seed)}
	w.limits.densePatches = defaultLimits.densePatches
	w.narrow = w.limits
	w.narrow.coldHistory = coldLimits{} // or it would never merge a batch together
	w.narrow.parallelEdits = w.pick(2, 2, 6, 1000)
	w.twin = newDoc(w.start, &w.narrow)
	w.log(0, Edit{Base: w.start, Patches: []Patch{{Insert: strings.Repeat("abcdéfg ", w.pick(0, 4, 100))}}})
	for length := w.pick(10, 40, 300); len(w.requests) < 400; {
		for range 1 + w.IntN(length) {
			w.edit(mesh.Site(w.IntN(mesh.Sites)))
		}
		w.compare()
		w.age()
	}
}

// edit has a site log an edit or a copy, mostly on a base that the twin has, and take some of the others'.
func (w *twins) edit(s mesh.Site) {
	base := w.usable(s, w.watermark)
	for try := 0; try < 3 && !w.twin.Version().Includes(base); try++ {
		base = w.held[w.IntN(len(w.held))]
	}
	if w.IntN(60) < w.habits.retries {
		e := *w.requests[max(0, len(w.requests)-1-w.IntN(20))]
		if e.Key%2 == 0 {
			e.Values = w.mostlyLooks(e.Patches, 0)
		}
		w.log(s, e)
	} else if d := w.sites[s].doc; d.Version().Includes(base) && base.Includes(w.watermark) {
		e := Edit{Base: base, Key: w.Uint64(), Author: Author{Name: fmt.Sprint("a", w.IntN(9))}, Patches: randomPatch(w.Rand, d.Len(base), w.habits)}
		if e.Key%16 == 0 {
			e.Pins = []Pin{{At: e.Patches[0].At, Side: Side(w.IntN(2)), Kind: 4}}
		}
		e.Values = w.mostlyLooks(e.Patches, d.Len(base))
		w.log(s, sometimesMalformed(e, d.Len(base)))
	}
	for range w.IntN(w.habits.delivery + 1) {
		from, to := mesh.Site(w.IntN(mesh.Sites)), mesh.Site(w.IntN(mesh.Sites))
		if next := w.pending(from, to); len(next) > 0 && w.sites[to].doc.Version().Includes(next[0].Seen) {
			w.take(to, next[0])
		}
	}
}

// mostlyLooks leaves most edits without paints and writes, which would end a batch. A few get looks that do not fit.
func (w *twins) mostlyLooks(patches []Patch, length int) *Values {
	v := w.someValues(patches, length)
	if v != nil && w.valueRand.IntN(8) > 0 {
		v.Paints, v.Writes = nil, nil
	}
	if v != nil && w.valueRand.IntN(50) == 0 {
		v.Looks = append(v.Looks, Run{Length: 1000})
	}
	return v
}

func randomPatch(r *rand.Rand, length int, h habits) []Patch {
	p := Patch{At: r.IntN(length + 1), Insert: strings.Repeat(string(rune('a'+r.IntN(200))), r.IntN(h.longest+2))}
	if r.IntN(8) == 0 {
		p.At = []int{0, length / 2, length}[r.IntN(3)]
	}
	if r.IntN(8) < h.deletes+1 || p.Insert == "" {
		p.Delete = min(length-p.At, r.IntN([]int{2, 5, 5, 30}[r.IntN(4)]))
	}
	return []Patch{p}
}

func (w *twins) log(s mesh.Site, e Edit) {
	if e.Site, e.Seen = s, w.sites[s].doc.Version(); e.Seen.Includes(e.Base) && e.Base.Includes(w.watermark) {
		w.logs[s], w.requests = append(w.logs[s], &e), append(w.requests, &e)
		w.take(s, &e)
	}
}

func (w *twins) take(s mesh.Site, e *Edit) {
	d := w.sites[s].doc
	if change := d.Apply(e); s == 0 {
		w.waiting, w.want = append(w.waiting, e), append(w.want, change)
	}
	if d.Version().Includes(w.watermark) {
		w.held = append(w.held, d.Version())
	}
}

func (w *twins) compare() {
	d, earlier := w.sites[0].doc, w.twin.Freeze()
	was := earlier.Text(earlier.Version(), 0, 1<<30)
	if w.IntN(2) == 0 {
		earlier.Release()
		earlier = nil
	}
	swept := sweptLength(w.twin)
	for i, got := range w.twin.ApplyAll(w.waiting, nil) {
		if want := w.want[i]; got.Overlap != want.Overlap || got.Rejected != want.Rejected || !slices.Equal(got.Patches, want.Patches) {
			w.Fatalf("edit %d of %d, %+v, gave %+v, want %+v", i, len(w.want), w.waiting[i], got, want)
		}
	}
	w.waiting, w.want = nil, nil
	if sweptLength(w.twin) != swept {
		w.Fatal("the sweep lost its place")
	}
	if earlier != nil && earlier.Text(earlier.Version(), 0, 1<<30) != was {
		w.Fatal("a Frozen changed")
	}
	got, want := w.twin.Freeze(), d.Freeze()
	defer got.Release()
	for _, v := range []mesh.Vector{d.Version(), w.usable(0, d.Watermark()), d.Watermark()} {
		if w.twin.Slice(v, 0, 1<<30) != d.Slice(v, 0, 1<<30) || !slices.Equal(got.Passages(v, 0, 1<<30), want.Passages(v, 0, 1<<30)) {
			w.Fatalf("the twins differ at %v", v)
		}
		if !slices.Equal(slices.Collect(got.Pins(v, 0, 1<<30, AllPinKinds)), slices.Collect(want.Pins(v, 0, 1<<30, AllPinKinds))) {
			w.Fatalf("the twins' pins differ at %v", v)
		}
		if !slices.Equal(slices.Collect(got.Runs(v, 0, 1<<30)), slices.Collect(want.Runs(v, 0, 1<<30))) ||
			!reflect.DeepEqual(listRegisters(got, v, ""), listRegisters(want, v, "")) {
			w.Fatalf("the twins' values differ at %v", v)
		}
		if !reflect.DeepEqual(slices.Collect(got.Conflicts(v, 0)), slices.Collect(want.Conflicts(v, 0))) {
			w.Fatalf("the twins' conflicts differ at %v:\n%+v\n%+v", v, slices.Collect(got.Conflicts(v, 0)), slices.Collect(want.Conflicts(v, 0)))
		}
	}
	w.inquire()
	checkFootprintsHaveRecords(w.TB, d)
	checkFootprintsHaveRecords(w.TB, w.twin)
	for _, b := range w.twin.blocks {
		if len(b.leaves) > w.limits.blockLeaves {
			w.Fatalf("a block was left with %d leaves", len(b.leaves))
		}
	}
}

func checkFootprintsHaveRecords(t testing.TB, d *Doc) {
	check := func(where string, l *footprintList) {
		if first := d.patches.first(); l.oldest(first) != first {
			t.Fatalf("%s has a footprint of patch %d, and the records begin at %d", where, l.oldest(first), first)
		}
	}
	check("the document", &d.footprints)
	for _, b := range d.blocks {
		check("a block", &b.footprints)
		for _, l := range b.leaves {
			check("a leaf", &l.footprints)
		}
	}
}

// inquire holds AnswerAll against the whole text at each base. Some patches reach past its end. It draws on its own random numbers.
func (w *twins) inquire() {
	d, r := w.sites[0].doc, rand.New(rand.NewPCG(w.twin.Version().Sum(), 0))
	var inquiries []*Inquiry
	studied := map[*Inquiry]*string{}
	study := func(d *Doc, q *Inquiry) string {
		from := q.Length / 3
		return fmt.Sprint(d.Len(q.Base), slices.Collect(d.RunsAsOf(q.Base, d.Version(), from, from+20)), slices.Collect(d.Pins(q.Base, from, from+20, AllPinKinds)))
	}
	for range r.IntN(3 * lookupGroup) {
		q := &Inquiry{Base: w.held[r.IntN(len(w.held))]}
		if d.isUsable(q.Base) && w.twin.isUsable(q.Base) && !d.IsCold(q.Base) {
			for range r.IntN(3) {
				q.Quoted = append(q.Quoted, Patch{At: r.IntN(d.Len(q.Base) + 3), Delete: r.IntN(30)})
			}
			found := new(string)
			inquiries, studied[q], q.Study = append(inquiries, q), found, func(d *Doc) { *found = study(d, q) }
		}
	}
	w.twin.AnswerAll(inquiries)
	for _, q := range inquiries {
		chars, want := []rune(d.Slice(q.Base, 0, 1<<30)), ""
		for _, p := range q.Quoted {
			want += string(chars[min(p.At, len(chars)):min(p.At+p.Delete, len(chars))])
		}
		if q.Length != len(chars) || q.Deleted != want {
			w.Fatalf("the answer is %+v, want %d and %q", q, len(chars), want)
		}
		if want := study(d, q); *studied[q] != want {
			w.Fatalf("the study found %s, want %s", *studied[q], want)
		}
	}
}

// sweptLength is how much of the watermark's text lies behind the sweep.
func sweptLength(d *Doc) (n int) {
	v := versionSetOf(d.watermark)
	for a := (address{}); a.before(d.sweep.next); a = d.following(a) {
		for s, body := range d.leafAt(a).all() {
			n += d.lengthAt(&v, d.leafAt(a).dots, s, body)
		}
	}
	return n
}

// age leaves a sweep half done, as often as not.
func (w *twins) age() {
	if w.IntN(12) < w.habits.settling {
		w.raiseWatermark()
	}
	for _, d := range []*Doc{w.twin, w.sites[0].doc} {
		for d.Settle(w.safeWatermark(0)); w.IntN(12) > 0 && d.Tidy(); {
		}
	}
	if w.IntN(25) == 0 {
		w.twin = must(decode(bytes.NewReader(w.twin.Freeze().Encode()), &w.narrow))
	}
}

// A deletion was sent to two sites, and somebody then typed there. His base has one copy, so the other is no rival.
func TestAnEditIsNoRivalOfTheSecondCopyOfADeletionThatItHadSeen(t *testing.T) {
	limits := defaultLimits
	limits.shortBlocks, limits.parallelEdits, limits.coldHistory = 0, 2, coldLimits{}
	d := newDoc(mesh.Vector{}, &limits)
	d.Apply(&Edit{Patches: []Patch{{Insert: "in 30 days"}}})
	deletion := Edit{Site: 1, Base: firstVersion, Key: 1, Author: Author{Name: "ann"}, Patches: []Patch{{At: 3, Delete: 2}}}
	d.Apply(&deletion)
	retry := deletion
	retry.Site = 2
	typing := Edit{Base: d.Version(), Key: 2, Author: Author{Name: "bob"}, Patches: []Patch{{At: 3, Insert: "45"}}}
	changes := d.ApplyAll([]*Edit{&retry, &typing}, nil)
	if listed := slices.Collect(d.Freeze().Conflicts(d.Version(), 0)); changes[1].Overlap || len(listed) > 0 {
		t.Errorf("the change is %+v, and the conflicts are %+v", changes[1], listed)
	}
}

// A rejected edit stands in as one on the newest version. That must not pass for what its site had seen, which spares a patch the news of its rivals.
func TestARejectedEditHidesNoConflictOfItsSite(t *testing.T) {
	edit := func(site mesh.Site, author string, base, seen mesh.Vector, p Patch) *Edit {
		return &Edit{Site: site, Base: base, Seen: seen, Key: uint64(author[0]), Author: Author{Name: author}, Patches: []Patch{p}}
	}
	draft := edit(0, "us", mesh.Vector{}, mesh.Vector{}, Patch{Insert: "0123456789"})
	ann := edit(1, "ann", firstVersion, firstVersion, Patch{At: 2, Insert: "A"})
	bob := edit(1, "bob", mesh.Vector{1, 1}, firstVersion, Patch{At: 8, Insert: "B"})
	rejected := edit(1, "rex", firstVersion, firstVersion, Patch{At: 99, Insert: "R"})
	eve := edit(1, "eve", firstVersion, firstVersion, Patch{At: 1, Delete: 8})
	cat := edit(0, "cat", firstVersion, firstVersion, Patch{At: 2, Insert: "C"})
	fay := edit(2, "fay", mesh.Vector{2, 2}, mesh.Vector{2, 2}, Patch{Insert: "F"})
	dan := edit(0, "dan", firstVersion, mesh.Vector{2, 2, 1}, Patch{At: 2, Insert: "D"})
	listedAfter := func(edits ...*Edit) []Conflict {
		d := New()
		for _, e := range edits {
			d.Apply(e)
		}
		return slices.Collect(d.Freeze().Conflicts(mesh.Vector{1, 4}, 0))
	}
	got, want := listedAfter(draft, ann, bob, cat, fay, rejected, dan, eve), listedAfter(draft, ann, bob, rejected, eve)
	if len(want) != 1 || len(want[0].Rivals) != 3 || !reflect.DeepEqual(got, want) {
		t.Errorf("one site lists %+v, and another %+v", got, want)
	}
}

// In this history a block splits while the sweep is in it, and its footprints are piled up after the sweep has freed records.
func TestNoFootprintOutlastsItsPatchsRecord(t *testing.T) {
	t.Parallel()
	runBatches(t, 400428)
}
