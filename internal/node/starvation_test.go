package node

import (
	"testing"
	"time"
)

func TestStarvationNeedsSustainedLatenessAndEndsWithIt(t *testing.T) {
	var s starvation
	for _, step := range []struct {
		what    string
		ticks   int
		late    time.Duration
		starved bool
	}{
		{"ordinary lateness", 100, time.Millisecond, false},
		{"one long pause", 1, 5 * time.Second, false},
		{"lateness below the threshold", 100, 2 * time.Millisecond, false},
		{"half a second of waiting for a core", 10, 10 * time.Millisecond, true},
		{"some relief", 100, 2 * time.Millisecond, true},
		{"ordinary lateness again", 20, time.Millisecond, false},
	} {
		var starved bool
		for range step.ticks {
			starved = s.observe(step.late)
		}
		if starved != step.starved {
			t.Errorf("after %s, starved is %v", step.what, starved)
		}
	}
}
