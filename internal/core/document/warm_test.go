package document

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/spare"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// coldRig has documents on its disk only. Each has one edit more than the one before.
func coldRig(t *testing.T, count int) (r *rig, names []string) {
	r = newRig(t, 1<<30)
	for i := range count {
		names = append(names, fmt.Sprint("deed-", i))
		for n := range i + 1 {
			r.apply(names[i], fmt.Sprint("w:", n), text.Patch{Insert: "x"})
		}
	}
	r.save()
	r.restart()
	return r, names
}

func (r *rig) resident(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !r.Get(name).IsResident() })
}

func TestTextsAreWarmedAFewAtATimeAndTheMostEditedFirst(t *testing.T) {
	r, names := coldRig(t, 6)
	r.node.Cores = 4
	for _, name := range names {
		r.Warm(name)
	}
	for _, want := range [][]int{{0, 1}, {0, 1, 4, 5}, {0, 1, 2, 3, 4, 5}} {
		r.StartJobs()
		if got := r.resident(names); !slices.Equal(got, mapped(want, func(i int) string { return names[i] })) {
			t.Fatalf("%v are loaded or loading, and not the numbers %v", got, want)
		}
		r.jobs.Run(t)
	}
	if r.StartJobs(); r.IsWarming() || r.node.turns.taken != 0 {
		t.Errorf("all are loaded, and %d turns are still taken", r.node.turns.taken)
	}
}

func TestAStarvedNodeGoesOnWarmingWithinItsBudget(t *testing.T) {
	r, names := coldRig(t, 6)
	r.node.Cores = 8
	starved := spare.Reading{Elapsed: 50 * time.Millisecond, Cores: 8, Delay: time.Second, HasEdits: true}
	r.node.Budget.Steer(starved)
	r.node.Budget.Spend(spare.Warming, 100*time.Millisecond)
	for _, name := range names {
		r.Warm(name)
	}
	if r.StartJobs(); len(r.resident(names)) != 0 {
		t.Errorf("%v are loading beyond the budget", r.resident(names))
	}
	r.node.Budget.Steer(starved)
	if r.StartJobs(); len(r.resident(names)) != 4 {
		t.Errorf("only %v are loading", r.resident(names))
	}
}

func TestARequestThatCannotGoElsewhereWaitsForNoTurn(t *testing.T) {
	r, names := coldRig(t, 3)
	for _, name := range names {
		r.Warm(name)
	}
	d := r.Get(names[1])
	if !d.WarmsSlowly() {
		t.Error("a text that has no turn is not said to be slow")
	}
	r.Text(d, d.version)
	r.StartJobs()
	if got := r.resident(names); !slices.Equal(got, names[:2]) {
		t.Errorf("%v are loading", got)
	}
}

func TestALearnerWarmsWhatIsEditedAndGivesItsTurnsBack(t *testing.T) {
	r, names := coldRig(t, 3)
	r.WarmEdited(true)
	for _, name := range names {
		r.apply(name, "ann:1", text.Patch{Insert: "y"})
	}
	r.StartJobs()
	if got := r.resident(names); len(got) != 1 {
		t.Errorf("%v are loading", got)
	}
	if r.Close(); r.node.turns.taken != 0 {
		t.Errorf("%d turns are still taken", r.node.turns.taken)
	}
}

// A second Document of one name would save its old record over the other's.
func TestAListedTextThatAwaitsItsTurnLosesNoLaterEdit(t *testing.T) {
	donor := newRig(t, 1<<30)
	donor.apply("lease", "a:1", text.Patch{Insert: "a"})
	r := donor.blankCopy()
	r.AddRecords(donor.answer(r.NextPage()), r)
	r.node.turns.take(1, 1, r.clock.Instant) // Another shard has the only one.
	r.Warm("lease")

	var batch kv.Batch
	_, manifest := r.GapOf("lease")
	for _, ref := range manifest.Chunks() {
		id := chunk.ID{Doc: "lease", Ref: ref}
		data, _ := donor.tables.Chunks().Get(id)
		r.tables.Chunks().Put(&batch, id, data)
	}
	r.tables.Disk.Commit(batch)
	manifest.Replay = 8 * testTuning.MinReplay // That is worth an image once the text is loaded, and not before.
	r.TextArrived("lease", manifest)
	r.save()
	r.settle()
	r.Evict()

	r.apply("lease", "b:1", text.Patch{Insert: "b"})
	r.save()
	r.node.turns.giveBack(1)
	r.settle()
	r.save()
	if r.restart(); r.read("lease") != "ba" {
		t.Errorf("the text is %q", r.read("lease"))
	}
}

func TestATurnIsLeftForAFarBusierTextWhileThatAsks(t *testing.T) {
	var all turns
	now := mesh.Instant(time.Hour)
	if !all.take(10, 1, now) || all.take(1000, 1, now) {
		t.Fatal("there is not exactly one turn")
	}
	all.giveBack(1)
	if all.take(10, 1, now) || !all.take(10, 1, now.Add(2*placeHeldFor)) {
		t.Error("the quiet text went first, or waits for one that has stopped asking")
	}
}
