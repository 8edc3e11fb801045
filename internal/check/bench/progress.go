package bench

import (
	"context"
	"fmt"
	"time"
)

// stage names what the run is doing now.
func (r *run) stage(name string) { r.doing.Store(&name) }

// showProgress rewrites one line each second on a terminal, and adds one every five elsewhere.
func (r *run) showProgress(ctx context.Context) {
	every, format := 5*time.Second, "%s\n"
	if r.Terminal {
		every, format = time.Second, "\r\x1b[K%s"
		defer fmt.Fprint(r.Progress, "\r\x1b[K")
	}
	for sleep(ctx, every) == nil {
		fmt.Fprintf(r.Progress, format, r.progress())
	}
}

// progress describes the edits that were due in the last second but one, which should all have ended.
func (r *run) progress() string {
	now := r.now()
	line := fmt.Sprintf("%4.0fs %s", now.Seconds(), *r.doing.Load())
	var waits []time.Duration
	acks := 0
	for _, s := range r.homes {
		for rec := range s.records.between(now-2*time.Second, now-time.Second) {
			if wait, _ := rec.answered.get(); rec.ended() == acknowledged {
				waits, acks = append(waits, wait-r.floor(s, nil)), acks+1
			} else {
				waits = append(waits, never)
			}
		}
	}
	if len(waits) == 0 {
		return line
	}
	line += fmt.Sprintf(": %d sent, %d in flight, %d/s acknowledged", r.sent(), r.inFlight(), acks)
	if missing := len(waits) - acks; missing > 0 {
		return line + fmt.Sprintf(", %d/s not", missing)
	}
	return line + fmt.Sprintf(", p99 floor + %v ms", spread(waits).P99)
}

func (r *run) sent() (edits int) {
	for _, s := range r.homes {
		edits += s.records.len()
	}
	return edits
}

func (r *run) inFlight() (edits int64) {
	for _, s := range r.homes {
		edits += s.inFlight.Load()
	}
	return edits
}
