package loop

import (
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Rounds says how a loop's input gathers under load.
//
// An edit takes about five steps at each site, and most of a step's cost is the same however little it does. A loop that never
// waits therefore spends whatever cores it finds on ever smaller steps, commits and messages. So on a busy node,
// input and timers wait for the next round, and a replica takes one step in each. An acknowledgement waits for four rounds at most.
type Rounds struct {
	// RatePerMillisecond is the entries a second for which a round lasts each millisecond.
	// The busiest replica's entries count half, since those share their steps anyway.
	RatePerMillisecond float64
	// At a rate that would give less than the shortest round, nothing waits.
	Shortest, Longest time.Duration
}

// StandardRounds are those of every real node.
var StandardRounds = Rounds{RatePerMillisecond: 2000, Shortest: 2 * time.Millisecond, Longest: 4 * time.Millisecond}

// measureEvery is how often the length of a round is chosen.
const measureEvery = 250 * time.Millisecond

// rounds is a loop's present rounds. The loop's lock guards it.
type rounds struct {
	Rounds
	length     time.Duration // zero while nothing waits
	measuredAt mesh.Instant
	announced  mesh.Instant // the last round for which the environment was asked to wake the loop
}

// Round is how long input now gathers, which is zero unless the loop is busy.
func (l *Loop) Round() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rounds.length
}

// next is the first round after an instant, or else that instant.
func (r *rounds) next(after mesh.Instant) mesh.Instant {
	if r.length == 0 || after == never {
		return after
	}
	return after.Add(r.length - time.Duration(after)%r.length)
}

// measure chooses the length anew, if that is due, from the entries that the replicas have applied since the last time.
func (r *rounds) measure(places []place, now mesh.Instant) {
	elapsed := now.Sub(r.measuredAt)
	if elapsed < measureEvery {
		return
	}
	var all, busiest int
	for i := range places {
		p := &places[i]
		all, busiest, p.applied = all+p.applied, max(busiest, p.applied), 0
	}
	milliseconds := float64(all-busiest/2) / elapsed.Seconds() / r.RatePerMillisecond
	r.length, r.measuredAt = min(time.Duration(milliseconds)*time.Millisecond, r.Longest), now
	if r.length < r.Shortest {
		r.length = 0
	}
}
