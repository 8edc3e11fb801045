package health

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

func TestASiteIsHeardUntilItsLongerRouteCouldHaveBroughtAnAnswer(t *testing.T) {
	const silence, roundTrip = 1200 * time.Millisecond, 2 * time.Second
	for _, quietBefore := range []time.Duration{0, silence / 2, silence} {
		d, now := New(silence), mesh.Instant(1)
		d.SetTime(now)
		d.Answered(1, Answer{SentAt: now})
		now = now.Add(quietBefore)
		d.SetTime(now)
		d.SetLinks([mesh.Sites]Link{1: {AnswersFrom: now.Add(roundTrip)}})
		if d.SetTime(now.Add(roundTrip)); d.Heard().Has(1) != (quietBefore < silence) {
			t.Errorf("after a silence of %v and a round trip, its grade is %v", quietBefore, d.Grade(1))
		}
		if d.SetTime(now.Add(roundTrip + silence)); d.Heard().Has(1) {
			t.Error("it is heard, though no answer came")
		}
	}
}
