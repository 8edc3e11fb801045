package phases

import (
	"testing"
	"time"
)

var start = time.Unix(1e9, 0)

// play times an edit that waits twice for its document, and then 80 ms for votes.
func play(r *Recent, forDocument time.Duration) {
	t := Timer{since: start}
	t.enterAt(Document, start)
	t.enterAt(Step, start.Add(forDocument/2))
	t.enterAt(Document, start.Add(forDocument/2))
	t.enterAt(Votes, start.Add(forDocument))
	r.endAt(&t, start.Add(forDocument+80*time.Millisecond))
}

func TestTheSlowestEditsAreToldFromTheTypical(t *testing.T) {
	var r Recent
	for i := range 1000 {
		if i%100 == 7 {
			play(&r, time.Second)
		} else {
			play(&r, 2*time.Millisecond)
		}
	}
	typical, slowest := r.means(start.Add(2 * time.Second))
	if typical[Document] != 2*time.Millisecond || slowest[Document] != time.Second || typical[Votes] != 80*time.Millisecond || slowest[Votes] != typical[Votes] {
		t.Errorf("typical %v, slowest %v", typical, slowest)
	}
}

func TestOnlyRecentEditsCount(t *testing.T) {
	var r Recent
	play(&r, time.Second)
	if typical, slowest := r.means(start); typical[Document] != time.Second || slowest[Document] != time.Second {
		t.Errorf("of one edit: typical %v, slowest %v", typical, slowest)
	}
	for range kept {
		play(&r, 0)
	}
	if _, slowest := r.means(start); slowest[Document] != 0 {
		t.Errorf("the oldest edit was kept: %v", slowest)
	}
	if typical, _ := r.means(start.Add(2 * maxAge)); typical != nil {
		t.Errorf("after two idle minutes: %v", typical)
	}
}

func TestAnEditThatWasNotDrawnLeavesNothing(t *testing.T) {
	var r Recent
	var timer Timer
	timer.Enter(Votes)
	if r.End(&timer); len(r.samples) != 0 {
		t.Errorf("kept %v", r.samples)
	}
}

func TestLatelyLeavesOutOlderEditsWhereverTheRingBegins(t *testing.T) {
	var r Recent
	for range kept + 5 {
		play(&r, time.Millisecond)
	}
	play(&r, 2*time.Second)
	play(&r, 2200*time.Millisecond)
	if got := r.Lately(Document, start.Add(2300*time.Millisecond)); got != 2100*time.Millisecond {
		t.Errorf("the last two waited %v", got)
	}
	if got := r.Lately(Document, start.Add(time.Minute)); got != 0 {
		t.Errorf("none waited %v", got)
	}
}
