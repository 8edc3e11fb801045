package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// worker feeds a Record as probes would.
type worker struct {
	Record
	now     mesh.Instant
	process uint64
}

func newWorker() *worker {
	w := &worker{Record: NewRecord(1200 * time.Millisecond)}
	w.work(2 * time.Second)
	return w
}

func (w *worker) work(d time.Duration) {
	w.Worked(w.process, w.now)
	for range d / (100 * time.Millisecond) {
		w.rest(100 * time.Millisecond)
		w.Worked(w.process, w.now)
	}
}

func (w *worker) rest(d time.Duration) { w.now = w.now.Add(d) }

func TestASignOfLifeForgivesOnlyAsMuchTimeAsItLasts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		w, owed := newWorker(), time.Duration(0)
		for range 20 {
			gap, life := time.Duration(3+random.IntN(20))*100*time.Millisecond, time.Duration(random.IntN(12))*100*time.Millisecond
			w.rest(gap)
			w.work(life)
			owed = max(0, owed+gap-life)
			if got := w.Arrears(w.now); got != owed {
				t.Fatalf("the arrears are %v, not %v", got, owed)
			}
		}
		w.work(w.silence)
		if w.Arrears(w.now) != 0 || w.Missed(w.now) || w.Flapping(w.now) {
			t.Fatalf("a whole silence of work leaves %+v", w.Record)
		}
	}
}

func TestOneOutageIsNotHeldAgainstAnyone(t *testing.T) {
	w := newWorker()
	w.rest(time.Hour)
	if !w.Missed(w.now) {
		t.Error("it is not missed while it is away")
	}
	w.process++
	w.work(0)
	w.rest(300 * time.Millisecond)
	w.work(0)
	if w.Missed(w.now) || w.Unsteady(w.now) || w.Flapping(w.now) {
		t.Errorf("its record is %+v", w.Record)
	}
}

func TestASecondOutageBeginsAProbation(t *testing.T) {
	w := newWorker()
	w.process++
	w.work(5 * time.Second)
	w.process++
	w.work(time.Second)
	if !w.Faltering(w.now) {
		t.Error("it does not falter")
	}
	w.work(time.Second)
	if w.Missed(w.now) || !w.Unsteady(w.now) || !w.Missed(w.now.Add(300*time.Millisecond)) {
		t.Errorf("it should be missed at its next gap, and not before: %+v", w.Record)
	}
	w.work(Probation)
	if w.Unsteady(w.now) {
		t.Error("the probation never ends")
	}
}

func TestASiteThatIsUpBetweenItsRestartsIsNotDependable(t *testing.T) {
	d := New(1200 * time.Millisecond)
	for incarnation, want := range []bool{true, true, false} {
		for range 30 {
			d.SetTime(d.now.Add(100 * time.Millisecond))
			d.Answered(1, Answer{SentAt: d.now, Works: true, Incarnation: uint64(incarnation)})
		}
		if d.Dependable(1) != want {
			t.Errorf("after %d restarts, dependable is not %v", incarnation, want)
		}
	}
}
