package history

import (
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/spare"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

func (r *rig) head() head {
	h, _, err := rowsOf(r.docs.Past(r.doc), r.tables.Disk).head()
	r.must(err)
	return h
}

func (r *rig) setLoad(load document.Load) { r.node.Spare.Load = func() document.Load { return load } }

func (r *rig) editSteadily(count int) {
	for range count {
		r.edit("author", 10)
	}
}

func TestABusyNodeIndexesLessThanAJobOnlyForAQueryAndCatchesUpLater(t *testing.T) {
	r := newRig(t, 0)
	r.setLoad(document.Busy)
	r.keeper.config.Tuning.JobEdits = 121
	r.editSteadily(120)
	if indexed := r.head().version.Sum(); indexed != 0 {
		t.Fatalf("%d edits were indexed unasked", indexed)
	}
	r.wantEntries(r.list(r.reader(), Query{}), r.made)

	r.editSteadily(60)
	r.pass(keep / 2) // Any longer, and the index would expire with the history.
	if r.head().version.Vector == r.doc.Version() {
		t.Fatal("a busy node indexed less than a job unasked")
	}
	r.setLoad(document.Working)
	r.pass(time.Second)
	if indexed := r.head().version.Vector; indexed != r.doc.Version() {
		t.Errorf("with time to spare, the index has %v of %v", indexed, r.doc.Version())
	}
}

func TestAnIndexThatIsFarBehindWaitsForAQuietNodeOrForOneQuery(t *testing.T) {
	for name, wake := range map[string]func(*rig){
		"quiet": func(r *rig) { r.setLoad(document.Quiet) },
		"asked": func(r *rig) { r.keeper.Has(r.doc, r.doc.Version()) },
	} {
		r := newRig(t, 0)
		r.setLoad(document.Busy)
		r.editSteadily(200)
		r.refill()
		r.setLoad(document.Working)
		r.pass(time.Hour)
		if indexed := r.head().version.Sum(); indexed != 0 {
			t.Errorf("%d edits were indexed on a working node", indexed)
		}
		wake(r)
		r.pass(time.Second)
		if indexed := r.head().version.Vector; indexed != r.doc.Version() {
			t.Errorf("%s: the index has %v of %v", name, indexed, r.doc.Version())
		}
	}
}

func TestALongReplayEndsSoonAfterItsLastQuery(t *testing.T) {
	r := newRig(t, 0)
	r.setLoad(document.Busy)
	r.editSteadily(300)
	r.refill()
	r.pass(r.keeper.config.Tuning.IdleAfter)
	r.keeper.Has(r.doc, r.doc.Version())
	r.pass(0) // A busy node runs only the job that the query waits for.
	d := r.keeper.get(r.doc.Name())
	if d.replay.text == nil || d.weight == 0 {
		t.Fatal("the query began no replay")
	}
	lacking := d.lacking()
	r.setLoad(document.Working)
	r.pass(r.keeper.config.Tuning.IdleAfter)
	if d.replay.text != nil || d.weight != 0 || d.lacking() != lacking {
		t.Errorf("with nobody asking, %d more edits were replayed, and %d bytes are held", lacking-d.lacking(), d.weight)
	}
	r.wantEntries(r.list(r.reader(), Query{}), r.made)
}

func TestAnIndexThatNobodyWaitsForIsMadeWithinTheBudget(t *testing.T) {
	r := newRig(t, 0)
	r.node.Budget.Steer(spare.Reading{HasEdits: true})
	r.editSteadily(120)
	if r.pass(time.Second); r.head().version.Sum() != 0 {
		t.Fatalf("%d edits were indexed with no budget", r.head().version.Sum())
	}
	r.wantEntries(r.list(r.reader(), Query{}), r.made)

	r.editSteadily(60)
	r.node.Budget.Steer(spare.Reading{Elapsed: time.Second, Delay: time.Second, HasEdits: true})
	if r.pass(time.Second); r.head().version.Vector != r.doc.Version() {
		t.Errorf("a starved node's index has %v of %v", r.head().version.Vector, r.doc.Version())
	}
}

// jobsToAnswer counts those that a query waits for.
func (r *rig) jobsToAnswer() (jobs int) {
	r.load(r.doc.Version())
	for ; ; jobs++ {
		has, err := r.keeper.Has(r.doc, r.doc.Version())
		if r.must(err); has {
			return jobs
		}
		r.keeper.Advance(r.docs, r.clock, true)
		run := r.jobs[0]
		r.jobs = slices.Delete(r.jobs, 0, 1)
		run().Then()
	}
}

// A request can wait for some three jobs, of a second each.
func TestAfterAFloodARangesHistoryHasLittleToWaitFor(t *testing.T) {
	r := newRig(t, 0)
	r.setLoad(document.Busy)
	r.editSteadily(20 * r.keeper.config.Tuning.JobEdits)
	if jobs := r.jobsToAnswer(); jobs > 3 {
		t.Errorf("the first query had to wait for %d jobs", jobs)
	}
}

// The node has no spare time at all until the text has let go of the versions that the index lacks.
func TestBugAnIndexThatAFloodHasOutrunNeedsALongReplay(t *testing.T) {
	known.Bug(t, "known-31", "the first query had to wait for")
	r := newRig(t, 0)
	r.node.Spare.Begin()
	r.editSteadily(20 * r.keeper.config.Tuning.JobEdits)
	if jobs := r.jobsToAnswer(); jobs > 3 {
		t.Errorf("the first query had to wait for %d jobs", jobs)
	}
}

// forbidReplays fails the test if a job of the Keeper's comes to need one.
func (r *rig) forbidReplays() {
	r.keeper.config.Start = func(class job.Class, run func() job.Result) {
		if r.keeper.get(r.doc.Name()).needsReplay() {
			r.Fatalf("at %v, the index needs a replay", r.doc.Version())
		}
		r.start(class, run)
	}
}

func TestASiteThatKeepsUpMergesNoEditForItsIndex(t *testing.T) {
	for _, load := range []document.Load{document.Quiet, document.Working, document.Busy} {
		r := newRig(t, 0)
		r.window = 4 * r.keeper.config.Tuning.JobEdits // as on a real node
		r.setLoad(load)
		r.forbidReplays()
		r.editSteadily(420)
		r.wantEntries(r.list(r.reader(), Query{}), r.made)
		r.wantVersions(r.reader(), r.versions[400:])
	}
}

func TestAKeeperThatClosesDuringAJobGivesBackTheSpareTime(t *testing.T) {
	r := newRig(t, 0)
	r.editSteadily(20)
	r.keeper.get(r.doc.Name()).behind = true
	r.keeper.Advance(r.docs, r.clock, true)
	if r.node.Spare.Available(document.Quiet) {
		t.Fatal("no job has the spare time")
	}
	r.keeper.Close()
	if !r.node.Spare.Available(document.Quiet) {
		t.Error("the other shards would never index again")
	}
}

// A node waits for its replicas' jobs before it stops.
func TestAJobEndsSoonHoweverSlowItsEdits(t *testing.T) {
	for _, closes := range []bool{false, true} {
		r := newRig(t, 0)
		r.editSteadily(25)
		r.load(r.doc.Version())
		r.keeper.get(r.doc.Name()).indexed = new(document.Version)
		var elapsed time.Duration
		r.node.Stopwatch = func() time.Duration {
			elapsed += 250 * time.Millisecond
			return elapsed
		}
		r.keeper.Has(r.doc, r.doc.Version())
		r.keeper.Advance(r.docs, r.clock, true)
		want := uint64(4)
		if closes {
			r.keeper.Close()
			want = 0
		}
		r.jobs[0]()
		if indexed := r.head().version.Sum(); indexed != want {
			t.Errorf("closed: %v; one job indexed %d edits, and not %d", closes, indexed, want)
		}
	}
}

func TestAJobGetsOnThoughThawingTookAllItsTime(t *testing.T) {
	r := newRig(t, 0)
	r.editSteadily(25)
	readings := 0
	r.node.Stopwatch = func() time.Duration {
		readings++
		return time.Duration(min(readings/3, 1)) * time.Minute // The third is after a job's first edit.
	}
	r.keeper.config.Indexed = func() { readings = 0 }
	if jobs := r.jobsToAnswer(); jobs > 2 {
		t.Errorf("it took %d jobs", jobs)
	}
}

// replayPartly leaves an index that is far behind with a replay under way, on a node that has no time to go on with it.
func (r *rig) replayPartly() *kept {
	r.setLoad(document.Busy)
	r.editSteadily(200)
	r.refill()
	r.keeper.Has(r.doc, r.doc.Version())
	r.pass(0)
	r.keeper.Has(r.doc, r.doc.Version())
	r.pass(0)
	d := r.keeper.get(r.doc.Name())
	if d.replay.text == nil || !r.keeper.NeedsLongReplay(d.name) {
		r.Fatal("there is no replay")
	}
	return d
}

func TestAReplayIsFreedOnceItHasCaughtUpOrComeToAStop(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"caught up": func(r *rig) { r.jobsToAnswer() },
		"stopped":   func(r *rig) { r.pass(time.Minute) },
	} {
		r := newRig(t, 0)
		replayed := weak.Make(r.replayPartly().replay.text)
		end(r)
		if runtime.GC(); replayed.Value() != nil || r.keeper.get(r.doc.Name()).weight != 0 {
			t.Errorf("%s: something still holds or counts the text", name)
		}
	}
}

func TestOldImagesAreThinnedOut(t *testing.T) {
	const usual = time.Second
	images := []image{{replay: usual}, {replay: acrossHole, weight: 1}}
	for range 100 {
		images = thinned(append(images, image{replay: usual}), usual)
	}
	if images[0].replay != usual || images[1].weight != 1 {
		t.Error("an image beside the hole is gone")
	}
	var total time.Duration
	for i, kept := range images[2:] {
		total += kept.replay
		if isRecent := i >= len(images)-5; kept.replay > 5*usual || isRecent && kept.replay > usual {
			t.Errorf("image %d of %d follows %v of replay", i+2, len(images), kept.replay)
		}
	}
	if total != 100*usual || len(images) > 35 {
		t.Errorf("%d images are kept, for %v of replay", len(images), total)
	}
}

func TestAThinnedImageLeavesTheDisk(t *testing.T) {
	r := newRig(t, 0)
	r.keeper.config.Tuning.ImageAfter = 200 * time.Microsecond
	r.keeper.config.Tuning.JobEdits = 5
	written := map[mesh.Vector]image{}
	for range 10 {
		r.editSteadily(15)
		r.reader()
		r.pass(time.Minute)
		for _, i := range r.head().images {
			written[i.version] = i
		}
	}
	h := r.head()
	var unneeded kv.Batch
	r.must(h.deleteOtherImages(&unneeded, r.docs.Past(r.doc)))
	if len(unneeded) > 0 || len(h.images) == 0 || len(h.images) == len(written) {
		t.Errorf("%d of %d images are kept, and %d chunks of others", len(h.images), len(written), len(unneeded))
	}
	if needed := thinned(h.images, r.keeper.config.Tuning.ImageAfter); len(needed) < len(h.images) {
		t.Errorf("%d images are kept, and %d would do", len(h.images), len(needed))
	}
	past := r.docs.Past(r.doc)
	for _, once := range written {
		for _, ref := range once.chunks {
			isOnDisk, err := imageStore(past).Has(chunk.ID{Doc: past.Name, Ref: ref})
			r.must(err)
			if isNeeded := slices.ContainsFunc(h.images, func(i image) bool { return slices.Contains(i.chunks, ref) }); isOnDisk != isNeeded {
				t.Errorf("a chunk of image %v is on the disk: %v, and needed: %v", once.version, isOnDisk, isNeeded)
			}
		}
	}
	r.wantVersions(r.reader(), r.versions)
}

func TestSitesDifferOnlyInWhatIsOlderThanHistoryIsKept(t *testing.T) {
	early, late := newRig(t, 0), newRig(t, 0)
	early.age()
	late.age()
	early.clock.WallConfirmed = true
	early.pass(0)
	one, other := early.list(early.reader(), Query{}), late.list(late.reader(), Query{})
	if len(one) >= len(other) {
		t.Fatalf("nothing has expired: the sites list %d and %d changes", len(one), len(other))
	}
	isOld := func(e *Entry) bool { return e.UnixMS < early.clock.Wall.Add(-keep).UnixMilli() }
	if one, other = slices.DeleteFunc(one, isOld), slices.DeleteFunc(other, isOld); len(one) == 0 || !reflect.DeepEqual(one, other) {
		t.Errorf("of the changes that must be kept, one site lists %d and another %d, or they differ", len(one), len(other))
	}
}

func TestAHeavyHistoryDoesNotWaitForATinyOneThatIsBeingRead(t *testing.T) {
	r := newRig(t, 1)
	r.node.CountReplay(1000, r.clock.Now)
	if !r.node.RoomToReplay(0, 1<<30*4/5, true) {
		t.Error("it has no room")
	}
}

func TestATextThatNobodyWaitsForLeavesWhenAReplayLacksRoom(t *testing.T) {
	r := newRig(t, 1)
	kept := r.replayPartly()
	if r.pass(20 * time.Second); kept.replay.text == nil {
		t.Fatal("it left though there was room")
	}
	r.node.AwaitReplayRoom(r.clock.Now)
	if r.pass(0); kept.replay.text != nil {
		t.Error("it stays")
	}
}
