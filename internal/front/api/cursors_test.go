package api

import (
	"fmt"
	"strings"
	"testing"
)

func TestOneNameCannotCrowdOutOthersCursors(t *testing.T) {
	r := rooms{byDoc: map[string]*room{}}
	room := r.enter("lease")
	for i := range 2 * maxCursors {
		r.hear(fmt.Appendf(nil, "lease\nmallory\nmallory/%d\n{}", i))
	}
	r.hear([]byte("lease\nann\nann/1\nann's"))
	if events, _ := r.since(room, 0); !strings.Contains(string(events), "ann's") || len(room.cursors) != maxOwnCursors+1 {
		t.Errorf("there are %d cursors", len(room.cursors))
	}
}
