package document

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// returning is a site that has a snapshot of a large text with conflicts, and all of its image but the details.
type returning struct {
	*rig
	donor    *rig
	manifest Manifest
}

func newReturning(t *testing.T, keptRunning bool) returning {
	r := returning{rig: newRig(t, 1<<30), donor: newRig(t, 1<<30)}
	r.rig.apply("lease", "w:0", text.Patch{Insert: strings.Repeat("rent ", 2000)})
	r.donor.apply("lease", "w:0", text.Patch{Insert: strings.Repeat("rent ", 2000)})
	r.read("lease")
	r.save()
	for n := range 20 {
		r.donor.applyRival(n)
	}
	r.donor.imageNow("lease")
	record, _ := r.donor.tables.Record("lease")
	r.manifest, r.applied = ManifestFrom(record.Manifest), r.donor.applied
	adoption, err := r.tables.Adopt([]*pb.NamedDocument{{Name: "lease", Document: record}})
	r.must(err)
	var batch kv.Batch
	r.must(adoption.AddTo(&batch))
	r.tables.Disk.Commit(batch)
	old := r.Set
	if r.restart(); keptRunning {
		r.Inherit(old)
	}
	r.copy(r.manifest.EarlyChunks())
	r.EarlyTextArrived("lease", r.manifest)
	return r
}

// applyRival replaces the first word, as each other rival has done.
func (r *rig) applyRival(n int) {
	e := r.edit("lease", fmt.Sprint("rival", n, ":1"), text.Patch{Delete: 4, Insert: fmt.Sprint("fee", n)})
	e.Base, e.Author.Name = mesh.Vector{1}, fmt.Sprint("rival", n)
	r.Apply(r.Get("lease"), e, nil, r)
}

func (r returning) copy(refs []chunk.Ref) {
	var batch kv.Batch
	for _, ref := range refs {
		id := chunk.ID{Doc: "lease", Ref: ref}
		data, err := r.donor.tables.Chunks().Get(id)
		r.must(err)
		r.tables.Chunks().Put(&batch, id, data)
	}
	r.tables.Disk.Commit(batch)
}

func (r returning) words() string {
	d := r.Get("lease")
	r.Words(d, d.version)
	r.settle()
	if t, _ := r.Words(d, d.version); t != nil {
		return t.Slice(t.Version(), 0, t.Len(t.Version()))
	}
	return "no text"
}

func (r returning) finishAndCompare() {
	r.t.Helper()
	if r.read("lease") != r.donor.read("lease") || r.conflicts("lease") != r.donor.conflicts("lease") {
		r.t.Errorf("it lists %s, and its donor %s", r.conflicts("lease"), r.donor.conflicts("lease"))
	}
	if d := r.Get("lease"); d.early != nil || r.node.Used() != d.weight || r.node.jobs.Used() != 0 {
		r.t.Errorf("%d bytes are counted for a text of %d, and %d for jobs", r.node.Used(), d.weight, r.node.jobs.Used())
	}
}

func (r returning) copyDetails() {
	r.copy(r.manifest.Chunks())
	r.TextArrived("lease", r.manifest)
}

func TestAnEarlyTextMergesUntilTheWholeTakesItsPlace(t *testing.T) {
	r := newReturning(t, false)
	d := r.Get("lease")
	if got := r.words(); got != r.donor.read("lease") {
		t.Fatalf("before the details it reads %.20q", got)
	}
	if whole, _ := r.Text(d, mesh.Vector{}); whole != nil || r.HasAllTexts() || !r.AwaitsCopy(d, false) || r.AwaitsCopy(d, true) {
		t.Error("it passes for the whole text")
	}
	r.merged, r.skipped = nil, nil
	for n := 20; n < 40; n++ { // An edit comes in each cycle of the exchange.
		if n == 25 {
			r.copyDetails()
		}
		r.applyRival(n)
		r.donor.applyRival(n)
		r.MergeInline()
		r.StartJobs()
		r.jobs.Run(t)
	}
	r.finishAndCompare()
	if len(r.merged) != 20 || !slices.IsSorted(r.merged) || len(r.skipped) > 0 {
		t.Errorf("watchers heard of %v, and not of %v", r.merged, r.skipped)
	}
}

func TestASettlementWaitsForTheWholeText(t *testing.T) {
	for _, isLoaded := range []bool{false, true} {
		r := newReturning(t, false)
		if isLoaded {
			r.words()
		}
		r.settleFirstConflict("w:1")
		if got := r.words(); got != "no text" {
			t.Errorf("without the details it reads %.20q", got)
		}
		r.copyDetails()
		r.finishAndCompare()
	}
}

func TestATextFromBeforeTheSnapshotIsNotGivenUpForAnEarlyOne(t *testing.T) {
	r := newReturning(t, true)
	if now, before := r.words(), r.readEarlier("lease"); now != "no text" || !strings.HasPrefix(before, "rent rent") {
		t.Errorf("it has the texts %.20q and %.20q", now, before)
	}
	r.copyDetails()
	r.finishAndCompare()
}

func TestAnEarlyTextMakesRoomForTheWhole(t *testing.T) {
	r := newReturning(t, false)
	r.words()
	r.node.limit = r.node.Used() * 3 / 2
	r.copyDetails()
	if r.settle(); r.Get("lease").HasEarlyText() {
		t.Error("the early text stays")
	}
	r.finishAndCompare()
}

// The law: whatever happens between the two steps of a copy, each text that is given out is the donor's at that version, and the whole one comes with nothing lost.
func TestAnEarlyTextIsRightWhateverComesBeforeTheWhole(t *testing.T) {
	t.Parallel()
	earlyReads := 0
	for seed := range uint64(100) {
		r, random := newReturning(t, false), rand.New(rand.NewPCG(seed, 0))
		r.donor.tuning.MinReplay = 1 << 40 // It keeps the image that is being copied.
		var ended []job.Result
		hasArrived := false
		for n := 20; n < 220; n++ {
			d := r.Get("lease")
			switch step := random.IntN(100); {
			case step < 20:
				r.applyRival(n)
				r.donor.applyRival(n)
			case step < 21:
				r.settleFirstConflict(fmt.Sprint("w:", n))
			case step < 45:
				r.MergeInline()
				r.StartJobs()
			case step < 57 && len(r.jobs.Jobs) > 0:
				i := random.IntN(len(r.jobs.Jobs))
				ended = append(ended, r.jobs.Jobs[i].Run())
				r.jobs.Jobs = slices.Delete(r.jobs.Jobs, i, i+1)
			case step < 70 && len(ended) > 0:
				r.must(ended[0].Err)
				ended[0].Then()
				ended = ended[1:]
			case step < 73:
				r.Warm("lease")
			case step < 75 && d.text != nil:
				r.node.release(d) // as another text does that needs its room
			case step < 78:
				r.save()
			case step < 80:
				r.clock.Instant = r.clock.Instant.Add(2 * r.tuning.IdleAfter)
				r.SetTime(r.clock)
				r.Evict()
			case step < 81:
				r.save()
				r.restart()
				ended = nil
			case step < 85 && !hasArrived:
				r.EarlyTextArrived("lease", r.manifest)
			case step < 87 && !hasArrived && n > 100:
				r.copyDetails()
				hasArrived = true
			default:
				if got, _ := r.Words(d, mesh.Vector{}); got != nil {
					r.donor.read("lease")
					want, at := r.donor.Get("lease").text, got.Version()
					if got.Slice(at, 0, got.Len(at)) != want.Slice(at, 0, want.Len(at)) {
						t.Fatalf("seed %d: it reads otherwise at %v", seed, at)
					} else if got.IsEarly() {
						earlyReads++
					}
				}
			}
		}
		for _, result := range ended {
			result.Then()
		}
		if !hasArrived {
			r.copyDetails()
		}
		d := r.Get("lease")
		r.Text(d, d.version)
		if r.settle(); d.wanted {
			t.Fatalf("seed %d: a reader of the whole text is never told to ask again", seed)
		}
		r.finishAndCompare()
		r.save()
		r.restart()
		r.finishAndCompare()
	}
	if earlyReads < 100 {
		t.Errorf("only %d reads met an early text", earlyReads)
	}
}

// settleFirstConflict does so at both sites, if there is one.
func (r returning) settleFirstConflict(id string) {
	r.donor.read("lease")
	whole := r.donor.Get("lease").text
	for c := range whole.Freeze().Conflicts(whole.Version(), 0) {
		for _, site := range []*rig{r.rig, r.donor} {
			e := site.edit("lease", id, text.Patch{At: c.From, Delete: c.To - c.From, Insert: "price"})
			e.Settles = &text.Settlement{ID: c.ID, From: c.From, To: c.To}
			site.Apply(site.Get("lease"), e, nil, site)
		}
		break
	}
}

func TestAnEarlyTextStaysWhenAnImageFallsDue(t *testing.T) {
	r := newReturning(t, false)
	r.words()
	d := r.Get("lease")
	d.needsImage = true
	r.activate(d)
	if r.settle(); !d.HasEarlyText() {
		t.Error("it was given up")
	}
}

func TestARecordThatLeavesMemoryTakesTheLoadOfItsEarlyTextAlong(t *testing.T) {
	r := newReturning(t, false)
	d := r.Get("lease")
	r.Words(d, d.version)
	r.StartJobs()
	r.clock.Instant = r.clock.Instant.Add(2 * r.tuning.IdleAfter)
	r.SetTime(r.clock)
	r.Evict()
	if r.settle(); r.byName["lease"] != nil || r.node.Used() != 0 {
		t.Errorf("its record is kept: %v, and %d bytes are counted", r.byName["lease"] != nil, r.node.Used())
	}
}
