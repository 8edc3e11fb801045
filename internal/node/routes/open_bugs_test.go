package routes

import (
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
)

// A link that is merely slow does more harm than one that is cut.
func TestBugASlowLinkIsNotRoutedRound(t *testing.T) {
	known.Bug(t, "K33", "it keeps to a round trip of")
	r := New("a/1", rand.NewPCG(1, 1))
	quick, slow := r.Add("b/1", nil, time.Hour), r.Add("c/1", nil, time.Hour)
	quick.direct, quick.roundTrip, quick.best = true, 80*time.Millisecond, &Conn{reaches: map[string]bool{"c/1": true}}
	if slow.chooseRelay() != quick {
		t.Fatal("a link that is cut has no relay")
	}
	slow.direct, slow.roundTrip = true, 3*time.Second
	if slow.chooseRelay() != quick {
		t.Errorf("it keeps to a round trip of %v, with a relay %v away", slow.roundTrip, quick.roundTrip)
	}
}
