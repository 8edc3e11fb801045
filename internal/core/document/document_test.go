package document

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/job/jobtest"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// rig is a Set with everything around it in the test's hands. All of its entries are stable at once.
type rig struct {
	*Set
	t       *testing.T
	jobs    jobtest.Queue
	clock   Time
	applied mesh.Vector
	elapsed time.Duration // what the stopwatch reads
	perLook time.Duration // and how much each reading adds to that
	merged  []string      // the IDs that the Listener has been given
	skipped []string
}

func (r *rig) Applied() mesh.Vector { return r.applied }
func (r *rig) Stable() mesh.Vector  { return r.applied }
func (r *rig) Timeline() Timeline   { return 1 }
func (r *rig) Wants(string) bool    { return false }
func (r *rig) Available()           {}

func (r *rig) Merged(_ *Document, _ mesh.Vector, edits []Queued, _ []text.Change) {
	r.merged = append(r.merged, mapped(edits, func(q Queued) string { return q.ID })...)
}

func (r *rig) Skipped(_ *Document, edits []Queued) {
	r.skipped = append(r.skipped, mapped(edits, func(q Queued) string { return q.ID })...)
}

var testTuning = Tuning{
	WindowTime: 2 * time.Minute, WindowLimit: 7 * 24 * time.Hour, WindowEdits: 250_000, CandidateEdits: 1000,
	IdleAfter: time.Minute, InlineTime: 500 * time.Microsecond, MinReplay: time.Millisecond, ChunkBytes: 256, MaxBacklog: 100,
}

func newRig(t *testing.T, memory int) *rig {
	r := &rig{t: t, clock: Time{Instant: mesh.Instant(time.Hour)}}
	r.open(kvtest.NewDisk(), memory)
	return r
}

func (r *rig) open(disk kv.Disk, memory int) {
	stopwatch := func() time.Duration {
		r.elapsed += r.perLook
		return r.elapsed
	}
	set, err := Open(Config{
		Tables: Tables{Disk: disk, Records: kv.Table("d"), Gaps: kv.Table("g"), Segments: kv.Table("h"), Data: kv.Table("k"), Index: kv.Table("I"), Listing: kv.Table("n"), Changes: kv.Table("C"), List: kv.Table("L"), Tombstones: kv.Table("x"), Erasing: kv.Table("y"), Damage: new(chunk.Damage)}, Tuning: testTuning,
		Node: NewResources(memory, stopwatch), Start: r.jobs.Add, Fail: func(err error) { r.t.Fatal(err) }, Listener: r,
	})
	if err != nil {
		r.t.Fatal(err)
	}
	r.Set, r.jobs.Jobs = set, nil
	r.SetTime(r.clock)
}

func (r *rig) restart() { r.open(r.tables.Disk, r.node.limit) }

// settle runs cycles until there is nothing more to do.
func (r *rig) settle() {
	for more := true; more; {
		r.MergeInline()
		more = r.StartJobs()
		more = r.jobs.Run(r.t) || more
	}
}

func (r *rig) save() {
	var batch kv.Batch
	saving := r.BeginSave(true)
	if err := saving.AddTo(&batch); err != nil {
		r.t.Fatal(err)
	}
	r.tables.Disk.Commit(batch)
	saving.Finish()
}

// pass lets time go by, and applies the promises of all sites that fall due.
func (r *rig) pass(d time.Duration) {
	r.clock.Instant = r.clock.Instant.Add(d)
	r.SetTime(r.clock)
	for _, promise := range r.DuePromises(r) {
		for site := range mesh.Everyone.All() {
			r.ApplyPromise(promise.Doc, site, promise.Version, mesh.Everyone, r)
		}
	}
	r.settle()
	r.save()
	r.Evict()
}

func (r *rig) edit(doc, id string, patch text.Patch) *Edit {
	d := r.Get(doc)
	if d == nil {
		d = r.Create(doc, r)
	}
	r.applied[0]++
	return &Edit{Edit: text.Edit{ID: id, Base: d.version, Seen: d.version, Key: r.applied[0], Patches: []text.Patch{patch}}}
}

func (r *rig) apply(doc, id string, patch text.Patch) {
	e := r.edit(doc, id, patch)
	r.Apply(r.Get(doc), e, nil, r)
}

func (r *rig) read(doc string) string {
	d := r.Get(doc)
	r.Text(d, d.version)
	r.settle()
	t, err := r.Text(d, d.version)
	if t == nil {
		return fmt.Sprint("no text: ", err)
	}
	return t.Slice(t.Version(), 0, t.Len(t.Version()))
}

func (r *rig) chunks(kind chunk.Kind, doc string) (count int) {
	rows := kv.Table(append(r.tables.Data.Within(doc), byte(kind)))
	r.tables.Disk.Keys(rows, rows.End(), func([]byte) bool {
		count++
		return true
	})
	return count
}

func TestATextIsTheSameThroughSavesEvictionsAndRestarts(t *testing.T) {
	for seed := range uint64(20) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, 1<<30)
		var want, saved string
		for i := range 600 {
			switch n := random.IntN(100); {
			case n < 80:
				at := random.IntN(len(want) + 1)
				p := text.Patch{At: at, Delete: random.IntN(min(3, len(want)-at) + 1), Insert: fmt.Sprint(i)}
				r.apply("lease", fmt.Sprint("w:", i), p)
				want = want[:at] + p.Insert + want[at+p.Delete:]
			case n < 86:
				r.StartJobs() // and leave them running
			case n < 90:
				r.save()
				saved = want
			case n < 92 && saved != "":
				r.restart()
				want = saved
			case n < 94:
				r.pass(2 * time.Minute)
				saved = want
			case want != "" && r.read("lease") != want:
				t.Fatalf("seed %d, step %d: the text is %q, not %q", seed, i, r.read("lease"), want)
			}
		}
		r.settle()
		r.save()
		for i := 0; i < 100 && len(r.Get("lease").manifest.Image) == 0; i++ { // So short a history is only just worth an image.
			r.apply("lease", fmt.Sprint("more:", i), text.Patch{Insert: "x"})
			r.settle()
			r.save()
		}
		if images, named := r.chunks(chunk.Image, "lease"), len(r.Get("lease").manifest.Image); named == 0 || images > 2*named+2 {
			t.Errorf("seed %d: the disk has %d chunks of images, and the manifest names %d", seed, images, named)
		}
	}
}

func TestApplyingAndSavingLoadNoText(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:1", text.Patch{Insert: "30 days"})
	r.settle()
	r.save()
	r.restart()
	r.apply("lease", "w:2", text.Patch{Delete: 2, Insert: "90"})
	r.settle()
	r.save()
	if r.InMemory() != 0 || len(r.merged) != 0 || r.read("lease") != "90 days" {
		t.Errorf("%d texts were loaded, %v were merged, and it reads %q", r.InMemory(), r.merged, r.read("lease"))
	}
}

func TestASlowDocumentLeavesTheLoopAndItsAuthorPays(t *testing.T) {
	r := newRig(t, 1<<30)
	for _, doc := range []string{"attacked", "bystander"} {
		r.apply(doc, "w:1", text.Patch{Insert: strings.Repeat("words ", 200_000)})
		r.read(doc)
	}
	r.merged, r.perLook = nil, 100*time.Millisecond
	for i := range 30 {
		r.apply("attacked", fmt.Sprint("mallory:", i), text.Patch{Delete: 0, Insert: "x"})
	}
	r.MergeInline()
	if len(r.merged) != 1 {
		t.Fatalf("%d slow edits were merged on the loop, and one is enough to know", len(r.merged))
	}
	r.StartJobs()
	r.jobs.Run(t)
	if len(r.merged) != 2 {
		t.Fatalf("%d slow edits were merged outside the heavy jobs, and two are enough to know", len(r.merged))
	}
	r.StartJobs()
	if !slices.ContainsFunc(r.jobs.Jobs, func(j job.Job) bool { return j.Class == job.Heavy }) || !r.Backlogged(r.Get("attacked")) {
		t.Fatalf("the rest went to %+v, and the document still takes edits", r.jobs.Jobs)
	}

	r.perLook = 0
	r.apply("bystander", "alice:1", text.Patch{Insert: "more "})
	r.MergeInline()
	if got := strings.Join(r.merged, " "); got != "mallory:0 mallory:1 alice:1" {
		t.Errorf("while that job runs, the merged edits are %s", got)
	}
	r.perLook = 100 * time.Millisecond
	r.settle()
	if now := r.clock.Instant; !r.node.Overdrawn("mallory", now) || r.node.Overdrawn("alice", now) || r.node.Overdrawn("mallory", now.Add(time.Minute)) {
		t.Error("it is not just mallory who must wait, and just for a while")
	}
}

// A formatting of the whole text is such a merge. Peak's edits gather behind it, and are no slower for that.
func TestOneSlowMergeCountsOnceInTheBacklog(t *testing.T) {
	const slowMerge, gathered = 300 * time.Millisecond, 600
	r := newRig(t, 1<<30)
	r.apply("lease", "w:0", text.Patch{Insert: "words"})
	r.read("lease")
	for i := range gathered {
		r.apply("lease", fmt.Sprint("alice:", i), text.Patch{Insert: "x"})
	}
	d := r.Get("lease")
	mergeSlowly := func() {
		r.finishMerge(d, &batch{changes: make([]text.Change, 1), times: []time.Duration{slowMerge}})
	}
	if mergeSlowly(); d.MergeBacklog() > slowMerge {
		t.Errorf("one merge of %v makes a backlog of %v", slowMerge, d.MergeBacklog())
	}
	for range 19 {
		mergeSlowly()
	}
	if d.MergeBacklog() < 18*slowMerge {
		t.Errorf("twenty merges of %v make a backlog of only %v", slowMerge, d.MergeBacklog())
	}
}

// Each merge here waits 100 ms for a processor, and then takes 20 µs.
func TestWaitingForAProcessorIsNotHeldAgainstAnEdit(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:0", text.Patch{Insert: "words"})
	r.read("lease")
	r.perLook = 100 * time.Millisecond
	r.node.ProcessorTime = func(work func()) time.Duration {
		work()
		return 20 * time.Microsecond
	}
	for i := range 50 {
		r.apply("lease", fmt.Sprint("alice:", i), text.Patch{Insert: "x"})
		r.settle()
	}
	if r.node.Overdrawn("alice", r.clock.Instant) {
		t.Error("the author is charged for the waiting")
	}
	for i := range 50 {
		r.apply("lease", fmt.Sprint("bob:", i), text.Patch{Insert: "x"})
	}
	if r.Backlogged(r.Get("lease")) {
		t.Error("a millisecond of merging counts as a backlog")
	}
}

// Heavy jobs wait behind other documents' images and pastes, for a second or more.
func TestInterruptedMergesDoNotMakeADocumentHeavy(t *testing.T) {
	cases := map[string]struct{ words, interruptEvery int }{"light, and always interrupted": {1, 1}, "large, and seldom interrupted": {200_000, 30}}
	for name, c := range cases {
		r := newRig(t, 1<<30)
		r.apply("lease", "w:0", text.Patch{Insert: strings.Repeat("words ", c.words)})
		r.read("lease")
		for i := range 60 {
			r.perLook = 0
			if i%c.interruptEvery == 0 {
				r.perLook = 20 * time.Millisecond
			}
			r.apply("lease", fmt.Sprint("alice:", i), text.Patch{Insert: "x"})
			r.MergeInline()
			r.StartJobs()
			merging := r.Get("lease").inJob
			if merging && r.jobs.Jobs[len(r.jobs.Jobs)-1].Class == job.Heavy {
				t.Fatalf("%s: edit %d waits among the heavy jobs", name, i)
			}
			r.settle()
		}
	}
}

func TestADocumentIsOnlyAsFreshAsItsMergedEdits(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:1", text.Patch{Insert: "a"})
	r.read("lease")
	r.clock.FreshAt = 5
	r.SetTime(r.clock)
	r.apply("lease", "w:2", text.Patch{Insert: "b"})
	before := r.Get("lease").FreshAt(9)
	r.settle()
	if after := r.Get("lease").FreshAt(9); before != 5 || after != 9 {
		t.Errorf("it is fresh as of %d, and then %d", before, after)
	}
}

func TestTextsStayWithinTheBudgetAndSmallOnesComeFirst(t *testing.T) {
	const budget, large = 1 << 20, 300 << 10
	r := newRig(t, budget)
	for i := range 8 {
		doc := fmt.Sprint("large-", i)
		r.apply(doc, "w:1", text.Patch{Insert: strings.Repeat("x", large)})
		r.pass(2 * time.Second)
		if got := r.read(doc); len(got) != large || r.node.Used() > budget {
			t.Fatalf("%s has %d characters, and %d bytes are used", doc, len(got), r.node.Used())
		}
	}
	for _, d := range r.Set.open {
		r.Get(d.name) // All are in use now.
	}
	r.apply("medium", "w:1", text.Patch{Insert: strings.Repeat("y", 2*large/3)})
	if got := r.read("medium"); len(got) != 2*large/3 || r.node.Used() > budget {
		t.Errorf("the smaller one has %d characters, and %d bytes are used", len(got), r.node.Used())
	}
	r.Close()
	if r.node.Used() != 0 {
		t.Errorf("%d bytes are still used", r.node.Used())
	}
}

func TestDeletedTextCountsTowardsTheWeight(t *testing.T) {
	r := newRig(t, 1<<30)
	for i := range 10 {
		r.apply("lease", fmt.Sprint("paste:", i), text.Patch{Insert: strings.Repeat("x", 100_000)})
		r.apply("lease", fmt.Sprint("cut:", i), text.Patch{Delete: 100_000})
	}
	if got := r.read("lease"); got != "" || r.Get("lease").Weight() < 900_000 {
		t.Errorf("it has %d characters, and weighs %d", len(got), r.Get("lease").Weight())
	}
}

// Nobody touches the document after its two edits, so it is on the disk for nearly all of the time.
func TestAnIdleDocumentIsPurgedAfterAWeek(t *testing.T) {
	for _, restartEvery := range []int{1000, 24} {
		r := newRig(t, 1<<30)
		r.apply("lease", "w:1", text.Patch{Insert: strings.Repeat("privileged ", 10_000)})
		pasted := r.Get("lease").version
		r.apply("lease", "w:2", text.Patch{Delete: 110_000, Insert: "redacted"})
		for hour := 1; hour <= 9*24; hour++ {
			r.pass(time.Hour)
			if hour == 7*24-1 && !r.Get("lease").Admits(pasted) {
				t.Errorf("with a restart every %d hours, a version is given up in under seven days", restartEvery)
			}
			if hour%restartEvery == 0 {
				r.restart()
			}
		}
		r.restart()
		if got := r.read("lease"); got != "redacted" {
			t.Errorf("it reads %q", got)
		}
		if d := r.Get("lease"); d.Weight() > 50_000 || d.Admits(pasted) {
			t.Errorf("with a restart every %d hours, it weighs %d after nine days, and the old version is admitted: %v", restartEvery, d.Weight(), d.Admits(pasted))
		}
	}
}

// The clock of the next process may stand anywhere.
func TestTheTimeBetweenTwoSessionsDoesNotAgeAVersion(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:1", text.Patch{Insert: "a"})
	first := r.Get("lease").version
	r.apply("lease", "w:2", text.Patch{Insert: "b"})
	for range 24 {
		r.pass(time.Hour)
	}
	r.clock.Instant = r.clock.Instant.Add(365 * 24 * time.Hour)
	r.restart()
	for range 24 {
		r.pass(time.Hour)
	}
	if !r.Get("lease").Admits(first) {
		t.Error("a version was given up after two days")
	}
}

// paste makes a large edit, and puts its payload on the disk.
func (r *rig) paste(doc, editID, words string) (*Edit, chunk.ID) {
	e := r.edit(doc, editID, text.Patch{Insert: words})
	var encoded wire.Writer
	WriteBody(&encoded, &e.Edit)
	payload, data := PackPayload(encoded, SizeOf(&e.Edit), 7)
	e.Patches, e.Payload = nil, payload
	id := chunk.ID{Doc: doc, Ref: payload.Ref}
	var batch kv.Batch
	r.tables.Chunks().Put(&batch, id, data)
	r.tables.Disk.Commit(batch)
	return e, id
}

func TestAnExpectedPayloadIsUnpackedAheadAndGivesItsMemoryBack(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:1", text.Patch{Insert: "."})
	r.read("lease")
	e, id := r.paste("lease", "w:2", "a long paste")
	r.Expect(id)
	r.settle()
	var batch kv.Batch
	r.tables.Chunks().Delete(&batch, id) // So the merge cannot read it again.
	r.tables.Disk.Commit(batch)
	r.Apply(r.Get("lease"), e, nil, r)
	if got := r.read("lease"); got != "a long paste." || r.node.jobs.Used() != 0 {
		t.Errorf("it reads %q, and jobs have %d bytes", got, r.node.jobs.Used())
	}

	_, id = r.paste("lease", "w:3", "never logged")
	r.Expect(id)
	r.settle()
	held := r.node.jobs.Used()
	r.pass(unpackedFor)
	if held == 0 || r.node.jobs.Used() != 0 {
		t.Errorf("a payload with no entry took %d bytes, and still has %d", held, r.node.jobs.Used())
	}
}

func TestALargeEditIsMergedFromItsChunk(t *testing.T) {
	r := newRig(t, 1<<30)
	e, id := r.paste("lease", "w:1", "a long paste")
	r.Apply(r.Get("lease"), e, "a tag", r)
	got := r.read("lease")
	r.save()
	if kept, _ := r.tables.HistoryHasPayload(id); got != "a long paste" || len(r.merged) != 1 || !kept {
		t.Errorf("it reads %q, %v were reported, and the history has the payload: %v", got, r.merged, kept)
	}
}

func TestAMissingChunkOpensAGapInThatDocumentAlone(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "w:1", text.Patch{Insert: "30 days"})
	r.apply("deed", "w:1", text.Patch{Insert: "freehold"})
	r.save()
	r.restart()
	var batch kv.Batch
	batch.DeleteRange(r.tables.Data.Within("lease"), r.tables.Data.Within("lease").End())
	r.tables.Disk.Commit(batch)

	r.read("lease")
	r.settle()
	found, wanted := r.TakeGaps()
	if fmt.Sprint(found, wanted) != "[lease] [lease]" || r.HasAllTexts() || r.read("deed") != "freehold" {
		t.Errorf("gaps %v, wanted %v; the other reads %q", found, wanted, r.read("deed"))
	}
}

func FuzzHistory(f *testing.F) {
	var s openSegment
	s.add(&Edit{Edit: text.Edit{ID: "w:1", Patches: []text.Patch{{Insert: "§ 1"}}}}, time.Time{})
	s.add(&Edit{Edit: text.Edit{ID: "w:2", Base: mesh.Vector{1}, Seen: mesh.Vector{1}, Patches: []text.Patch{{At: 9, Delete: 2}}}}, time.Time{})
	f.Add([]byte(s.edits))
	f.Fuzz(func(t *testing.T, data []byte) {
		l := load{chunks: chunk.Store{Disk: kvtest.NewDisk(), Table: kv.Table("k")}, target: mesh.Vector{9, 9, 9}}
		l.replay(text.New(), mesh.Vector{}, data)
	})
}

func TestLargeMergesWaitForMemoryAndSmallOnesDoNot(t *testing.T) {
	const memory, paste = 16 << 20, 1 << 20
	r := newRig(t, memory)
	docs := []string{"a", "b", "c", "d", "e", "f"}
	for _, doc := range append(docs, "small") {
		r.Text(r.Create(doc, r), mesh.Vector{})
	}
	for _, doc := range docs {
		r.apply(doc, doc, text.Patch{Insert: strings.Repeat("x", paste)})
	}
	r.apply("small", "small", text.Patch{Insert: "x"})
	r.StartJobs()
	if started := len(r.jobs.Jobs); started != 3 || !r.Get("small").inJob {
		t.Errorf("%d jobs began, where there is room for two large ones and the small one", started)
	}
	r.settle()
	if len(r.merged) != len(docs)+1 || r.node.jobs.Used() != 0 {
		t.Errorf("merged %q, and %d bytes are still counted for jobs", r.merged, r.node.jobs.Used())
	}
}

func TestRecordsLeaveEarlyWhenThereAreTooMany(t *testing.T) {
	r := newRig(t, 8*100*recordBytes)
	const want = 60 // The first round's stay until the second's make them too many.
	for round := range 2 {
		for i := range 60 {
			r.apply(fmt.Sprint(round, "-", i), "id", text.Patch{Insert: "x"})
		}
		r.pass(2 * time.Second)
		r.pass(2 * time.Second)
		r.settle()
		r.pass(2 * time.Second)
		if len(r.Set.open) != want || r.node.records.Used() != want*recordBytes {
			t.Errorf("after round %d, %d records are in memory and %d bytes counted; want %d records", round, len(r.Set.open), r.node.records.Used(), want)
		}
	}
}

// Every shard's document falls idle at the same moment, and each then wants a checkpoint.
func TestShardsTakeTurnsToEvict(t *testing.T) {
	const tick = 20 * time.Millisecond
	wantedAt := map[mesh.Instant]mesh.Shard{}
	for shard := range mesh.Shard(mesh.Shards) {
		r := newRig(t, 1<<30)
		r.shard = shard
		r.apply("contract", "w:1", text.Patch{Insert: "words"})
		r.settle()
		start := r.clock.Instant
		for !r.WantsSave() {
			r.clock.Instant = r.clock.Instant.Add(tick)
			if r.clock.Instant.Sub(start) > 2*testTuning.IdleAfter {
				t.Fatalf("shard %d never lets its document go", shard)
			}
			r.SetTime(r.clock)
			r.Evict()
		}
		if other, taken := wantedAt[r.clock.Instant]; taken {
			t.Fatalf("shards %d and %d want a checkpoint at the same tick", other, shard)
		}
		wantedAt[r.clock.Instant] = shard
	}
}

func TestATextIsKeptHoweverManyEditsCameWhileItWasLoading(t *testing.T) {
	r := newRig(t, 1<<30)
	r.apply("lease", "first", text.Patch{Insert: "a"})
	r.save()
	r.restart()
	r.Text(r.Get("lease"), r.Get("lease").version)
	r.StartJobs()
	edits := 2 * reloadBacklogs * testTuning.MaxBacklog
	for i := range edits {
		r.apply("lease", fmt.Sprint("w:", i), text.Patch{Insert: "b"})
	}
	r.settle()
	if len(r.merged) != edits || len(r.skipped) != 0 {
		t.Errorf("of %d edits, %d were merged and %d dropped with the text", edits, len(r.merged), len(r.skipped))
	}
}
