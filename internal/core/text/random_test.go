package text

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

var (
	seeds     = flag.Uint64("seeds", 60, "how many random histories to check against the model")
	firstSeed = flag.Uint64("seed", 0, "the first of them")
)

func TestAgreesWithModel(t *testing.T) { runHistories(t, *seeds, func(*limits) {}) }

// With leaves this small, most inserts are pastes.
func TestPastesAgreeWithModel(t *testing.T) {
	runHistories(t, *seeds/8, func(s *limits) { s.segmentBytes, s.leafBytes = 4, 12 })
}

func runHistories(t *testing.T, count uint64, adjust func(*limits)) {
	t.Parallel()
	const workers = 16
	for worker := range uint64(workers) {
		t.Run(fmt.Sprint(worker), func(t *testing.T) {
			t.Parallel()
			for seed := worker; seed < count; seed += workers {
				runHistory(t, *firstSeed+seed, adjust)
			}
		})
	}
}

// world is three sites that edit, retry, deliver, purge, freeze and restart at random.
type world struct {
	testing.TB
	*rand.Rand
	limits    limits
	habits    habits
	start     mesh.Vector
	sites     [mesh.Sites]site
	logs      [mesh.Sites][]*Edit
	held      []mesh.Vector // the versions that sites have held, and that include the watermark
	requests  []*Edit
	watermark mesh.Vector // no new edit has a base without it
	readers   sync.WaitGroup
	later     []func()

	oldEdits   int // how many of the first are of format 11
	valueRand  *rand.Rand
	valueHabit int // how many edits in four have values

	shelfRand *rand.Rand // nil unless the sites leave old versions on their disks
	disks     [mesh.Sites]testDisk

	onApply func(mesh.Site, *Edit, Change) // may be nil
}

type site struct {
	doc   *Doc
	model *model
	text  string // the model's newest
}

// habits vary from seed to seed, so that some histories crowd one spot, some lag, and so on.
type habits struct{ spots, longest, deletes, retries, delivery, settling, staleness int }

func runHistory(t *testing.T, seed uint64, adjust func(*limits)) {
	finished := false
	defer func() {
		if !finished {
			t.Logf("replay with -seed %d -seeds 1", seed)
		}
	}()
	w := newWorld(t, seed)
	adjust(&w.limits)
	if w.limits.coldHistory.minWindow >= onlyWhenAsked {
		w.shelfRand = rand.New(rand.NewPCG(seed, 2))
	}
	defer w.readers.Wait()
	for range w.pick(30, 60, 60, 120, 300) {
		w.step(mesh.Site(w.IntN(mesh.Sites)))
	}
	w.converge()
	finished = true
}

func newWorld(t testing.TB, seed uint64) *world {
	w := &world{TB: t, Rand: rand.New(rand.NewPCG(seed, 0))}
	w.limits = limits{w.pick(4, 9, 1000), w.pick(2, 4, 8, 40), w.pick(60, 4000), 0, w.pick(2, 4, 8, 96), w.pick(1, 20, 500), 2000, 0, 0, 0, modelSolidDelete, w.pick(0, 2, 256), w.pick(1, 100, 16<<10), modelScenes[seed/7%4], seed % 2 << 19, coldLimits{}, false}
	if seed%3 == 0 {
		w.limits.densePatches = 1 + int(seed%2)
	}
	if seed%5 >= 3 {
		w.limits.coldHistory = coldLimits{minWindow: 2 << (seed / 5 % 4), charsPerEdit: 20, maxWeight: 1 << 20, maxLogWeight: 500 << (seed / 5 % 3 * 3)}
	}
	w.limits.leafDots = 8 + w.limits.leafSegments
	w.habits = habits{w.pick(1, 3, 1000), w.pick(1, 3, 12), w.pick(0, 2, 6), w.pick(0, 1, 6),
		w.pick(2, 10, 30), w.pick(0, 3, 10), w.pick(1, 10, 1000)}
	for s := range w.start { // just short of where dots wrap, or change sign
		w.start[s] = uint64(w.pick(0, 1<<29-20, 1<<30-20, 1<<32-20, 1<<50-20))
	}
	for s := range w.sites {
		w.sites[s] = site{newDoc(w.start, &w.limits), newModel(w.start), ""}
		w.sites[s].model.limits = w.limits.scene
	}
	w.oldEdits = [...]int{0, 0, 0, 25, 0, 0, 0, 0, 0, 1000, 0}[seed%11]
	w.valueRand = rand.New(rand.NewPCG(seed, 1))
	w.valueHabit = w.valueRand.IntN(5)
	w.held, w.watermark = []mesh.Vector{w.start}, w.start
	return w
}

func (w *world) pick(choices ...int) int { return choices[w.IntN(len(choices))] }

func (w *world) step(s mesh.Site) {
	d := w.sites[s].doc
	if w.IntN(20) < w.habits.retries && len(w.requests) > 0 {
		w.admit(s, w.withOtherValues(s, w.withOtherData(*w.requests[max(0, len(w.requests)-1-w.IntN(3))])))
	} else {
		w.admit(s, w.request(s))
	}
	for range w.IntN(w.habits.delivery+1) / 2 {
		w.deliver(mesh.Site(w.IntN(mesh.Sites)), mesh.Site(w.IntN(mesh.Sites)))
	}
	if w.IntN(30) < w.habits.settling {
		w.raiseWatermark()
	}
	if w.IntN(3) == 0 {
		d.Settle(w.safeWatermark(s))
	}
	for w.IntN(4) > 0 && d.Tidy() {
	}
	checkFootprintsHaveRecords(w.TB, d)
	switch w.IntN(25) {
	case 0:
		w.restart(s)
	case 1, 2:
		w.read(s)
	}
	if w.shelfRand != nil {
		w.shelve(s)
	}
	if w.valueRand.IntN(40) == 0 {
		w.checkAllVersions(s)
	}
}

// usable picks a version that site s can read, and that includes floor.
func (w *world) usable(s mesh.Site, floor mesh.Vector) mesh.Vector {
	d := w.sites[s].doc
	for range 5 {
		v := w.held[len(w.held)-1-w.IntN(min(len(w.held), w.habits.staleness))]
		if d.Version().Includes(v) && v.Includes(floor) {
			return v
		}
	}
	return d.Version()
}

func (w *world) request(s mesh.Site) Edit {
	e := Edit{Base: w.usable(s, w.watermark), Key: w.Uint64(), Author: Author{fmt.Sprint("a", w.IntN(4)), w.IntN(5) == 0}}
	length := len(w.sites[s].model.visible(e.Base))
	at := w.IntN(min(length+1, w.habits.spots))
	if w.IntN(4) == 0 {
		at = length - at
	}
	for range w.pick(1, 1, 1, 2, 5) {
		p := Patch{At: at}
		if w.IntN(8) < w.habits.deletes {
			p.Delete = min(length-at, w.IntN(w.pick(2, 5, 5, 40)))
		}
		for range w.IntN(w.habits.longest+1) + w.pick(0, 1) {
			p.Insert += string(rune(w.pick('a', 'à', '中', '😀') + w.IntN(26)))
		}
		e.Patches = append(e.Patches, p)
		at = min(length, at+p.Delete+w.pick(0, 1, 7))
	}
	e.ID, e.OfFormat11 = fmt.Sprint("edit-", len(w.requests)), len(w.requests) < w.oldEdits || w.habits.staleness == 10 && e.Key%13 == 0
	w.addPins(s, &e)
	w.sometimesSettle(s, &e)
	e.Values = w.someValues(e.Patches, length)
	return sometimesMalformed(e, length)
}

// isMalformed goes by the key, so that it is true of an edit's copies too.
func isMalformed(e *Edit) bool { return e.Key%23 == 22 }

// sometimesMalformed spoils the patches of an edit whose base text has the given length.
func sometimesMalformed(e Edit, length int) Edit {
	if !isMalformed(&e) {
		return e
	}
	malformed := [][]Patch{
		{{At: length + 1, Insert: "x"}},
		{{At: length / 2, Delete: length - length/2 + 1}},
		{{At: math.MaxInt, Delete: 1}},
		{{At: min(1, length), Delete: math.MaxInt, Insert: "x"}},
		{{At: -1, Insert: "x"}},
		{{Delete: -1, Insert: "xy"}},
		{{Insert: "\xff"}},
		{{Insert: "fits"}, {At: length + 1}},
		{{Delete: 1}, {Insert: "overlaps"}},
	}
	e.Patches = malformed[e.Key/23%uint64(len(malformed))]
	return e
}

func (w *world) admit(s mesh.Site, e Edit) {
	if e.Site, e.Seen = s, w.sites[s].doc.Version(); !e.Seen.Includes(e.Base) || !e.Base.Includes(w.watermark) {
		return
	}
	w.logs[s], w.requests = append(w.logs[s], &e), append(w.requests, &e)
	w.apply(s, &e)
}

// pending lists the edits from one site that another has yet to apply.
func (w *world) pending(from, to mesh.Site) []*Edit {
	return w.logs[from][w.sites[to].doc.Version()[from]-w.start[from]:]
}

func (w *world) deliver(from, to mesh.Site) bool {
	pending := w.pending(from, to)
	if len(pending) == 0 || !w.sites[to].doc.Version().Includes(pending[0].Seen) {
		return false
	}
	w.apply(to, pending[0])
	return true
}

func (w *world) apply(s mesh.Site, e *Edit) {
	d, m := w.sites[s].doc, w.sites[s].model
	if got, want := d.Len(e.Base), len(m.visible(e.Base)); got != want {
		w.Fatalf("length at %v is %d, want %d", e.Base, got, want)
	}
	before := w.sites[s].text
	if e.Key%3 == 0 {
		d.Freeze().Release() // must not free what other readers hold
	}
	fits, change := d.Fits(e), d.Apply(e)
	if w.onApply != nil {
		w.onApply(s, e, change)
	}
	if fits == isMalformed(e) || change.Rejected == fits {
		w.Fatalf("%+v: fits is %v, and rejected is %v", e, fits, change.Rejected)
	}
	if !fits {
		e = &Edit{Site: e.Site, Base: e.Base, Key: e.Key}
	}
	overlap := m.apply(e)
	want := m.text(m.version)
	w.sites[s].text = want
	if got := d.Slice(d.Version(), 0, 1<<30); got != want {
		w.Fatalf("after %+v\n got %s\nwant %s", e, got, want)
	}
	if got, ok := patched(before, change.Patches); !ok || got != want || change.Overlap != overlap {
		w.Fatalf("%+v of %s\ngives %s\nwant  %s, overlap %v", change, before, got, want, overlap)
	}
	w.checkNewestPins(s, e, change)
	if w.valueRand.IntN(8) == 0 {
		w.checkValues(s, m.version, e.Base)
	}
	if change.SetsValues != (e.Values != nil && len(e.Values.Paints)+len(e.Values.Writes) > 0) {
		w.Fatalf("%+v gives %+v", e.Values, change)
	}
	if d.Version().Includes(w.watermark) {
		w.held = append(w.held, d.Version())
	}
}

func (w *world) raiseWatermark() {
	w.watermark = w.held[w.IntN(len(w.held))/w.pick(1, 3)]
	w.held = slices.DeleteFunc(w.held, func(v mesh.Vector) bool { return !v.Includes(w.watermark) })
}

// safeWatermark is the most that a site may settle, given the edits on their way to it.
func (w *world) safeWatermark(s mesh.Site) mesh.Vector {
	h := w.watermark.Meet(w.sites[s].doc.Version())
	for from := range mesh.Everyone.All() {
		for _, e := range w.pending(from, s) {
			h = h.Meet(e.Base)
		}
	}
	return h
}

func (w *world) restart(s mesh.Site) {
	f := w.sites[s].doc.Freeze()
	encoded := f.Encode()
	d, err := decode(bytes.NewReader(encoded), &w.limits)
	if err != nil {
		w.Fatal(err)
	}
	if d.Version() != f.Version() || d.Watermark() != f.Watermark() || !bytes.Equal(d.Freeze().Encode(), encoded) {
		w.Fatal("a decoded document differs from its original")
	}
	w.sites[s].doc = d
}

// read checks every kind of read. A Frozen is read on another goroutine while the
// edits go on, for the race detector, and once more when they are over.
func (w *world) read(s mesh.Site) {
	d, m := w.sites[s].doc, w.sites[s].model
	older := w.usable(s, d.Watermark())
	if w.IntN(4) == 0 {
		older = d.Watermark()
	}
	newer := w.usable(s, older)
	chars, newerText := []rune(m.text(older)), m.text(newer)
	from := w.IntN(len(chars) + 1)
	to := from + w.IntN(len(chars)-from+3)
	want, passages := string(chars[from:min(to, len(chars))]), m.passages(older, from, to)
	if got := d.Slice(older, from, to); got != want {
		w.Fatalf("Slice(%v, %d, %d) = %s, want %s", older, from, to, got, want)
	}
	f := d.FreezeFor([]mesh.Vector{older, newer}[w.IntN(2)])
	ownKey := m.keyOfSomeInsert(older, newer)
	split := m.splitDiff(older, newer, ownKey)
	checkPins := w.readPins(s, older, from, to)
	checkConflicts := w.readConflicts(s, older, from)
	checkValues := m.valuesCheck(older, from, to)
	if err := checkValues(d); err != nil {
		w.Fatal(err)
	}
	check := func() error {
		if err := checkValues(f); err != nil {
			return err
		}
		if err := checkConflicts(f); err != nil {
			return err
		}
		if err := checkPins(f); err != nil {
			return err
		}
		if got := f.Text(older, from, to); got != want || f.Len(older) != len(chars) {
			return fmt.Errorf("Text(%v, %d, %d) = %s of %d, want %s of %d", older, from, to, got, f.Len(older), want, len(chars))
		}
		if got := f.Passages(older, from, to); !slices.Equal(got, passages) {
			return fmt.Errorf("Passages(%v, %d, %d) = %v, want %v", older, from, to, got, passages)
		}
		if got, ok := patched(string(chars), f.Diff(older, newer)); !ok || got != newerText {
			return fmt.Errorf("Diff(%v, %v) gives %s, want %s", older, newer, got, newerText)
		}
		if got := f.DiffAround(older, newer, []uint64{ownKey}); !reflect.DeepEqual(got, split) {
			return fmt.Errorf("DiffAround(%v, %v, %d) = %v, want %v", older, newer, ownKey, got, split)
		}
		return nil
	}
	if err := check(); err != nil {
		w.Fatal(err)
	}
	encoded := f.Encode()
	recheck := func() {
		if err := check(); err != nil || !bytes.Equal(f.Encode(), encoded) {
			w.Errorf("a Frozen changed: %v", err)
		}
	}
	w.readers.Go(recheck)
	brief := d.Freeze()
	w.readers.Go(func() {
		defer brief.Release()
		var written bytes.Buffer
		if n, err := brief.WriteTo(&written); err != nil || int(n) != len(encoded) || !bytes.Equal(written.Bytes(), encoded) {
			w.Error("a Frozen changed before its release")
		}
	})
	w.later = append(w.later, recheck)
}

// converge delivers everything, and checks that nothing but text and authors outlives the watermark.
func (w *world) converge() {
	for moved := true; moved; {
		moved = false
		for i := range mesh.Site(mesh.Sites * mesh.Sites) {
			moved = w.deliver(i/mesh.Sites, i%mesh.Sites) || moved
		}
	}
	m := w.sites[0].model
	for i, s := range w.sites {
		s.doc.Settle(m.version)
		tidyAll(s.doc)
		f := s.doc.Freeze()
		passages := m.passages(m.version, 0, 1<<30)
		if f.Text(m.version, 0, 1<<30) != m.text(m.version) || !slices.Equal(f.Passages(m.version, 0, 1<<30), passages) {
			w.Fatal("the sites did not converge")
		}
		if !slices.Equal(slices.Collect(f.Pins(m.version, 0, 1<<30, AllPinKinds)), m.pinsAt(m.version, 0, 1<<30, AllPinKinds)) {
			w.Fatal("the sites' pins did not converge")
		}
		if err := w.readConflicts(mesh.Site(i), m.version, 0)(f); err != nil {
			w.Fatal(err)
		}
		if err := m.valuesCheck(m.version, 0, 1<<30)(f); err != nil {
			w.Fatal("the sites' values did not converge: ", err)
		}
		if w.limits.coldHistory.minWindow == withDetails {
			s.doc.UseDetails()
			tidyAll(s.doc)
		}
		checkAtRest(w.TB, s.doc, passages)
	}
	for _, recheck := range w.later {
		recheck()
	}
}

func tidyAll(d *Doc) {
	for d.Tidy() {
	}
}

func checkAtRest(t testing.TB, d *Doc, passages []Passage) {
	t.Helper()
	names := map[Author]bool{}
	for _, p := range passages {
		names[p.Author] = true
	}
	stored := map[Author]bool{}
	for i := range d.names.count {
		if a := d.names.get(uint32(i + 1)); a != (Author{}) {
			stored[a] = true
		}
	}
	if !maps.Equal(stored, names) || d.coldHistory != nil {
		t.Fatalf("the names are %v, want %v; the cold history is %v", stored, names, d.coldHistory)
	}
	left := d.patches.records.count + len(d.patches.excerpts.last.rows) + d.copies.count + d.authors.total - d.Len(d.version) + unfoldedValues(d)
	for site := range d.records {
		left += d.records[site].count + len(d.history.logs[site].pages)
		for _, b := range d.blocks {
			left += len(b.history.logs[site].pages)
		}
	}
	for l := range d.Freeze().leaves() {
		left += bit(l.pins.hasRemoved) + bit(!l.footprints.isEmpty())
		for _, b := range l.brackets {
			left += bit(b.when != nil)
		}
		for s := range l.all() {
			if l.dots[s.ins].real() || s.del != refNever || s.textAt() > 0 {
				left++
			}
		}
	}
	if left != 0 {
		t.Fatalf("%d records, pages, dots, names, writes or deleted characters outlived the watermark", left)
	}
}
