package placement

import (
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestAHandicapRisesOnlyWhileANeighbourCouldHelpAndFallsLate(t *testing.T) {
	var s Strain
	now := mesh.Instant(time.Hour)
	after := func(d time.Duration, lateOf10 int, mayBeRelieved bool) int {
		for i := range int(d / time.Second) {
			now = now.Add(time.Second)
			s.Observe(now, i%10 < lateOf10, mayBeRelieved)
		}
		return s.Handicap
	}
	got := []int{
		after(time.Hour, 10, false), after(time.Hour, 4, true), after(20*time.Second, 10, true), after(time.Minute, 8, true),
		after(time.Hour, 10, true), after(25*time.Minute, 0, true), after(10*time.Minute, 0, true), after(2*time.Hour, 0, true),
	}
	if want := []int{0, 0, 1, 3, 4, 4, 3, 0}; !slices.Equal(got, want) {
		t.Errorf("the handicaps were %v, want %v", got, want)
	}
}
