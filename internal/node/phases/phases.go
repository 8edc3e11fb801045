// Package phases records where a sample of edits wait at the node that hosts their shard, and tells the typical ones from the slowest.
package phases

import (
	"math/rand/v2"
	"time"
)

// Phase is one thing that an edit can wait for.
type Phase uint8

const (
	Admission Phase = iota // at the gate of a busy node
	Queue                  // for its shard's next step
	Step                   // in that step, behind other inputs
	Document               // for a load, a merge or a look-up, before it can be logged
	Elsewhere              // for tokens, or a view change
	Votes                  // for two sites' syncs, and the round trip between them
	Merge                  // once committed, for the text and the end of that cycle
	Wake                   // once answered, for a core to run its caller
	count
)

var names = [count]string{"admission", "queue", "step", "document", "elsewhere", "votes", "merge", "wake"}

// oneIn is how seldom an edit is timed. The others never read the clock.
const oneIn = 16

// Timer follows one edit. Its zero value does nothing. It may pass between goroutines, as its edit does.
type Timer struct {
	since   time.Time
	current Phase
	spent   [count]time.Duration
}

// MayStart begins the phase Admission, if this edit is drawn.
func (t *Timer) MayStart() {
	if rand.N(oneIn) == 0 {
		t.since = time.Now()
	}
}

// Enter ends the current phase. A phase may be entered again.
func (t *Timer) Enter(next Phase) {
	if !t.since.IsZero() {
		t.enterAt(next, time.Now())
	}
}

func (t *Timer) enterAt(next Phase, now time.Time) {
	t.spent[t.current] += now.Sub(t.since)
	t.since, t.current = now, next
}
