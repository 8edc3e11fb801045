package transfer

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/health"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Wait times a request whose answer may be large. Such an answer can rightly take long, and is costly to send twice.
// So time alone is a poor sign that it was lost, and the Wait goes by what the link does.
type Wait struct {
	askedAt, sentAt mesh.Instant // of this attempt, and of its last reminder
	quietSince      mesh.Instant
	late            int // attempts since the link was last replaced
}

// Verdict is what to do about a request that has had no answer.
type Verdict uint8

const (
	// Patience means that there is nothing to do.
	Patience Verdict = iota
	// Remind means that the request, or a small answer, may have been lost. A donor ignores the reminder if a large answer is on its way.
	Remind
	// Silent means that nothing large is arriving from the donor, so no answer is on its way. It is time for a new attempt.
	Silent
	// Late means that other things are arriving, but that the answer should have been among them. It is time for a new attempt too.
	Late
)

// silentAfter is so many retries: time to dial the connections for a large answer, with TLS, on the longest link.
const silentAfter = 2

// NewWait is for a request that is sent now.
func NewWait(now mesh.Instant) Wait { return Wait{askedAt: now, sentAt: now, quietSince: now} }

// Judge takes it that the caller does as it says. The answer's travelTime doubles with each attempt that was late, since the link may only be slow.
// Reminders go out whenever the link is replaced, and also after each retry if somebody is waiting.
func (w *Wait) Judge(link health.Link, now mesh.Instant, retry, travelTime time.Duration, awaited bool) Verdict {
	replaced := link.ReplacedSince(w.sentAt)
	if replaced {
		w.late = 0
	}
	w.quietSince = max(w.quietSince, link.ReplacedAt, link.ArrivingAt)
	switch {
	case now.Sub(w.quietSince) >= silentAfter*retry:
		*w = NewWait(now)
		return Silent
	case now.Sub(w.askedAt) >= retry+travelTime<<min(w.late, 5):
		w.askedAt, w.sentAt, w.late = now, now, w.late+1
		return Late
	case replaced || awaited && now.Sub(w.sentAt) >= retry:
		w.sentAt = now
		return Remind
	}
	return Patience
}
