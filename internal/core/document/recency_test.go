package document

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
)

// steadyRig has documents of 10 kB that are rewritten for ever, by writers who come and go. It is a firm's load at a hundredth of its size.
type steadyRig struct {
	*rig
	random *rand.Rand
	words  prose.Writer
	docs   []string
}

const (
	steadyMemory = 280_000 // for each document
	steadyRound  = 8 * time.Second
	steadyEdits  = 100 // in each document and round
)

func newSteadyRig(t *testing.T, docs, memory int, recent time.Duration) *steadyRig {
	r := &steadyRig{rig: newRig(t, memory), random: rand.New(rand.NewPCG(1, 0)), words: prose.New(1)}
	r.keepFor(recent)
	for i := range docs {
		r.docs = append(r.docs, fmt.Sprint("matter-", i))
		r.apply(r.docs[i], "first:1", text.Patch{Insert: strings.Repeat("The supplier shall give notice. ", 320)})
	}
	return r
}

func (r *steadyRig) keepFor(recent time.Duration) {
	r.tuning.RecentTime, r.tuning.ShelveEdits, r.tuning.MinReplay, r.tuning.ChunkBytes = recent, 128, 10*time.Millisecond, chunk.Size
}

// round returns how many texts had to be loaded.
func (r *steadyRig) round() (loads int) {
	for _, doc := range r.docs {
		d := r.Get(doc)
		if !d.IsResident() {
			loads++
		}
		for range steadyEdits {
			words := string(r.words.AppendWords(nil, 1+r.random.IntN(50)))
			e := r.edit(doc, fmt.Sprint("w:", r.applied[0]), text.Patch{At: r.random.IntN(7000), Delete: len(words), Insert: words})
			e.Author.Name = fmt.Sprint("writer-", d.version.Sum()/2)
			r.Apply(d, e, e, r)
		}
		r.settle()
	}
	r.pass(steadyRound)
	r.settle()
	return loads
}

func (r *steadyRig) rounds(n int) (loads, mostMemory int) {
	for range n {
		loads += r.round()
		mostMemory = max(mostMemory, r.node.Used())
	}
	return loads, mostMemory
}

// textAt reads as an edit's admission does.
func (r *steadyRig) textAt(doc string, v mesh.Vector) string {
	for range 3 {
		t, err := r.TextForBase(r.Get(doc), v)
		if err != nil {
			r.t.Fatal(err)
		} else if t != nil {
			return t.Slice(v, 0, 1<<30)
		}
		r.settle()
	}
	return "no text"
}

func TestMemoryIsFlatUnderSteadyWork(t *testing.T) {
	t.Parallel()
	const docs = 4
	r := newSteadyRig(t, docs, docs*steadyMemory, 2*time.Minute)
	r.rounds(1)
	first, want := r.Get(r.docs[0]).version, r.read(r.docs[0])
	earlyLoads, early := r.rounds(40)
	lateLoads, late := r.rounds(40)
	t.Logf("at most %d bytes, and then %d", early, late)
	if earlyLoads+lateLoads > 0 || late > early*21/20 || late > r.node.limit {
		t.Errorf("the texts took %d bytes and then %d, of %d; %d had to be loaded again", early, late, r.node.limit, earlyLoads+lateLoads)
	}
	if d := r.Get(r.docs[0]); !d.Admits(first) || !d.text.IsCold(first) || r.textAt(r.docs[0], first) != want {
		t.Error("the first version is not usable, is still in memory, or reads differently")
	}

	all := newSteadyRig(t, docs, docs*steadyMemory, 0)
	if all.rounds(20); all.InMemory() == docs {
		t.Error("the load fits even if every version stays in memory")
	}
}

func TestNothingIsShelvedWhileMemoryIsPlentiful(t *testing.T) {
	t.Parallel()
	r := newSteadyRig(t, 1, 1<<30, 2*time.Minute)
	r.tuning.WindowTime = time.Second
	if r.rounds(30); r.Get(r.docs[0]).text.HasColdHistory() {
		t.Error("it has a cold history")
	}
}

func TestVersionsStayInMemoryWhileTheyAreUsed(t *testing.T) {
	t.Parallel()
	r := newSteadyRig(t, 1, 4*steadyMemory, 2*time.Second)
	doc, decodings := r.docs[0], 0
	var versions []mesh.Vector
	for i := range 40 {
		r.round()
		if versions = append(versions, r.Get(doc).version); i >= 10 && i%2 == 0 { // A slow writer's base is 40 s old.
			base := versions[i-5]
			if r.Get(doc).text.IsCold(base) {
				decodings++
			}
			r.textAt(doc, base)
		}
	}
	if decodings == 0 || decodings > maxMisses || !r.Get(doc).text.IsCold(versions[0]) {
		t.Errorf("15 old bases took %d decodings", decodings)
	}
}

// It brings back every version, which here is more than the whole share.
func TestABaseThatHasJustLeftMemoryPushesNoTextOut(t *testing.T) {
	t.Parallel()
	const docs = 3
	r := newSteadyRig(t, docs, docs*steadyMemory, 2*time.Minute)
	r.rounds(50)
	bases := []mesh.Vector{r.Get(r.docs[0]).version, r.Get(r.docs[1]).version}
	r.rounds(6)
	for i, use := range []func(doc string, base mesh.Vector){
		func(doc string, base mesh.Vector) { r.textAt(doc, base) },
		func(doc string, base mesh.Vector) { // as from another site
			e := r.edit(doc, "late:1", text.Patch{Insert: "late"})
			e.Base = base
			r.Apply(r.Get(doc), e, nil, r)
			r.settle()
		},
	} {
		d := r.Get(r.docs[i])
		wasCold := d.text.IsCold(bases[i])
		use(d.name, bases[i])
		if !wasCold || r.InMemory() != docs || d.text.Version() != d.version || r.node.jobs.Used() != 0 {
			t.Errorf("use %d: it was cold: %v; %d texts are in memory, and jobs have %d bytes", i, wasCold, r.InMemory(), r.node.jobs.Used())
		}
		r.rounds(8)
		bases[1] = r.Get(r.docs[1]).version
		r.rounds(6)
	}
}

// The law: a Set that shelves, saves, evicts and restarts at any moments gives the answers of one that keeps every version in memory.
func TestShelvedVersionsGiveTheSameAnswers(t *testing.T) {
	t.Parallel()
	cold := 0
	for seed := range uint64(4) {
		random, r, plain := rand.New(rand.NewPCG(seed, 0)), newSteadyRig(t, 0, 1<<30, 0), text.New()
		tune := func() { r.tuning.RecentTime, r.tuning.ShelveEdits = time.Millisecond, 1 }
		tune()
		versions := []mesh.Vector{{}}
		for i := range 1500 {
			base := versions[len(versions)-1-random.IntN(min(len(versions), 3))]
			if random.IntN(100) == 0 {
				base = versions[random.IntN(len(versions))]
			}
			switch n := random.IntN(200); {
			case n < 150 || i == 0:
				at := random.IntN(plain.Len(base) + 1)
				e := r.edit("lease", fmt.Sprint("w:", i), text.Patch{At: at, Delete: random.IntN(min(5, plain.Len(base)-at) + 1), Insert: fmt.Sprint(i)})
				e.Base, e.Author.Name = base, fmt.Sprint("writer-", random.IntN(5))
				plain.Apply(&e.Edit)
				r.Apply(r.Get("lease"), e, nil, r)
				versions = append(versions, plain.Version())
			case n < 160:
				r.StartJobs() // and leave them running
			case n < 165:
				r.save()
			case n < 166:
				r.save()
				r.restart()
				tune()
			case n < 185:
				r.pass([]time.Duration{time.Second, time.Second, 2 * time.Minute}[random.IntN(3)])
			default:
				if t := r.Get("lease").text; t != nil && t.IsCold(base) {
					cold++
				}
				if got, want := r.textAt("lease", base), plain.Slice(base, 0, 1<<30); got != want {
					t.Fatalf("seed %d, step %d: the text at %v is %q, not %q", seed, i, base, got, want)
				}
			}
		}
		newest := plain.Version()
		r.textAt("lease", newest)
		if !slices.Equal(r.Get("lease").text.Freeze().Passages(newest, 0, 1<<30), plain.Freeze().Passages(newest, 0, 1<<30)) {
			t.Errorf("seed %d: the authors or the conflicts differ", seed)
		}
	}
	if cold == 0 {
		t.Error("no version was read from the disk")
	}
}

// shelvedChunks are those that two images in a row have.
func (r *steadyRig) shelvedChunks(doc string) []chunk.Ref {
	r.rounds(30)
	d := r.Get(doc)
	before := d.manifest.Image
	d.needsImage = true
	r.round()
	shelved := slices.DeleteFunc(slices.Clone(d.manifest.Image), func(ref chunk.Ref) bool { return !slices.Contains(before, ref) })
	if len(shelved) == 0 {
		r.t.Fatal("an image has kept no chunk of the last")
	}
	return shelved
}

func TestDamageToShelvedVersionsHasTheTextFetchedAgain(t *testing.T) {
	t.Parallel()
	for _, foundBy := range []string{"an old base", "a check of the disk"} {
		r := newSteadyRig(t, 3, 3*steadyMemory, 2*time.Minute)
		doc := r.docs[0]
		r.round()
		old, want := r.Get(doc).version, r.read(doc)
		id := chunk.ID{Doc: doc, Ref: r.shelvedChunks(doc)[0]}
		whole, _ := r.tables.Chunks().Get(id)
		put := func(data []byte) {
			var batch kv.Batch
			r.tables.Chunks().Put(&batch, id, data)
			r.tables.Disk.Commit(batch)
		}
		if put(make([]byte, id.Size)); foundBy == "an old base" {
			r.textAt(doc, old)
		} else {
			r.tables.Chunks().Get(id)
		}
		r.settle()
		gap, manifest := r.GapOf(doc)
		if gap == nil || !gap.Text {
			t.Fatalf("found by %s: the gap is %+v", foundBy, gap)
		}
		if put(whole); !r.TextArrived(doc, manifest) || r.textAt(doc, old) != want {
			t.Errorf("found by %s: the old version does not read as it did", foundBy)
		}
	}
}

func TestATextIsNotLoadedFromAnImageThatIsBeingReplaced(t *testing.T) {
	t.Parallel()
	r := newSteadyRig(t, 3, 3*steadyMemory, 2*time.Minute)
	doc := r.docs[0]
	r.round()
	d := r.Get(doc)
	old, want := d.version, r.read(doc)
	for range 4 { // In some of these, the image joins chunks of the log.
		r.rounds(9)
		for range 300 {
			r.apply(doc, fmt.Sprint("w:", r.applied[0]), text.Patch{Delete: 4, Insert: "word"})
			r.MergeInline()
		}
		d.needsImage = true
		r.StartJobs()
		r.unload(d) // as for a backlog
		r.Text(d, d.version)
		r.StartJobs()
		r.settle()
		r.save()
		if r.textAt(doc, old) != want || d.gap != nil {
			t.Fatalf("the old version cannot be read: the gap is %+v", d.gap)
		}
	}
}

func TestShelvedWordsLeaveTheDiskWithTheirVersions(t *testing.T) {
	t.Parallel()
	r := newSteadyRig(t, 3, 3*steadyMemory, 2*time.Minute)
	doc := r.docs[0]
	shelved := r.shelvedChunks(doc)
	for range 140 {
		r.pass(r.tuning.WindowLimit / 64)
	}
	d := r.Get(doc)
	r.read(doc)
	r.save()
	kept := slices.ContainsFunc(shelved, func(ref chunk.Ref) bool {
		has, _ := r.tables.Chunks().Has(chunk.ID{Doc: doc, Ref: ref})
		return has
	})
	if d.Watermark() != d.version || d.text.HasColdHistory() || kept {
		t.Errorf("the watermark is %v of %v, and the disk has the old versions: %v", d.Watermark(), d.version, kept)
	}
}

// slowDisk does something before each commit, as the replica does while a job waits for the disk.
type slowDisk struct {
	kv.Disk
	meanwhile func()
}

func (d slowDisk) Commit(batch kv.Batch) error {
	d.meanwhile()
	return d.Disk.Commit(batch)
}

func TestOldVersionsCanBeReadWhileTheirImageIsOnItsWayToTheDisk(t *testing.T) {
	t.Parallel()
	r := newSteadyRig(t, 3, 3*steadyMemory, 2*time.Minute)
	doc := r.docs[0]
	r.round()
	d := r.Get(doc)
	old, want := d.version, r.read(doc)
	r.rounds(30)
	reads := 0
	r.tables.Disk = slowDisk{r.tables.Disk, func() {
		if !d.imaging || d.text == nil || !d.text.IsCold(old) {
			return
		}
		reads++
		var got string
		err := Contain(func() error { got = d.text.Freeze().Text(old, 0, 1<<30); return nil })
		if got != want {
			t.Fatalf("the old version does not read as it did: %v", err)
		}
	}}
	r.apply(doc, "last:1", text.Patch{Insert: "word"})
	r.settle()
	d.needsImage = true
	r.activate(d)
	if r.settle(); reads == 0 {
		t.Error("no image was written")
	}
}

// A text that stays whole has no snapshot, so none of its edits is merged twice.
func TestABusyTextStaysWholeUntilItsEditsOrTheMemoryRunOut(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"its edits pause", "a site has been back a while", "memory gets short"} {
		r := newSteadyRig(t, 1, 1<<30, 2*time.Minute)
		r.tuning.GrowthEdits = 1024
		d := r.Get(r.docs[0])
		first, want := d.version, r.read(d.name)
		edit := func(count int, each time.Duration) {
			for i := range count {
				r.Apply(d, r.edit(d.name, fmt.Sprint("w:", r.applied[0]), text.Patch{At: r.random.IntN(7000), Delete: 1, Insert: "x"}), nil, r)
				if i%50 == 49 {
					r.pass(50 * each)
					r.read(d.name)
				}
			}
		}
		if edit(9000, time.Millisecond); d.text.HasColdHistory() {
			t.Fatal("a busy text has a cold history, with memory to spare")
		}
		r.pass(10 * time.Second)
		if edit(3000, time.Millisecond); d.text.HasColdHistory() {
			t.Fatal("a short stall gave it a cold history")
		}
		if end == "a site has been back a while" {
			for i := range 15 { // A minute away, and 15 s back.
				r.clock.SiteAway = i < 12
				r.read(d.name)
				if r.pass(5 * time.Second); d.text.HasColdHistory() {
					t.Fatal("it began to shelve while a site could be returning")
				}
			}
		}
		if end == "memory gets short" {
			r.node.texts.Add(r.node.limit * 3 / 4)
			edit(3000, 4*time.Millisecond)
		} else {
			for range 10 {
				r.pass(5 * time.Second)
			}
		}
		if r.settle(); !d.text.IsCold(first) || r.textAt(d.name, first) != want {
			t.Errorf("%s: the first version is still in memory, or reads differently", end)
		}
	}
}
