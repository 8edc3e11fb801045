package directory

import (
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/liveness"
	"quillmesh.dev/quillmesh/internal/node/probe"
)

// Peer is what this node knows of another.
type Peer struct {
	ID   string // SITE/NODE
	Site mesh.Site
	Name string

	configured  bool
	detector    liveness.Detector // of its pongs
	foreign     atomic.Bool
	introduced  atomic.Bool // the links know its name
	direct      atomic.Bool
	displacedAt atomic.Int64 // when it said that it listens to another process of this node's name, if that was its last word

	endedRun atomic.Uint64 // the last of its processes that is known to have ended

	// These are kept only for a neighbour.
	rounds atomic.Int32 // of probes, since it last answered
	lateAt atomic.Int64

	mu      sync.Mutex
	tracker *probe.Tracker
	pongs   pongs
	news    News
	digests // of its table
	run     uint64
}

// Grade is the failure detector's verdict, from its answers to probes by any route.
func (p *Peer) Grade(now mesh.Instant) liveness.Grade { return p.detector.Grade(now) }

// Up reports whether that is liveness.Up.
func (p *Peer) Up(now mesh.Instant) bool { return p.Grade(now) == liveness.Up }

// Down reports whether that is liveness.Down.
func (p *Peer) Down(now mesh.Instant) bool { return p.Grade(now) == liveness.Down }

// LateAfter is far beyond a round trip within a site.
const LateAfter = 2 * ProbeEvery

// Late reports whether a neighbour has left a probe unanswered for so long that another site would have been quicker.
// It counts rounds and not time, so that a pause of this process is not blamed on the neighbour.
func (p *Peer) Late() bool { return p.rounds.Load() > int32(LateAfter/ProbeEvery) }

// Steady reports whether a neighbour has worked for long enough since it was last late.
func (p *Peer) Steady(now mesh.Instant) bool {
	lateAt := mesh.Instant(p.lateAt.Load())
	return lateAt == 0 || now.Sub(lateAt) > replica.Standard.Silence
}

// RoundTrip is that of the last probe that it answered.
func (p *Peer) RoundTrip() time.Duration {
	reading := p.Clock()
	return reading.Heard.Sub(reading.Asked)
}

// HeardAt is when its last pong came, or zero.
func (p *Peer) HeardAt() mesh.Instant { return p.detector.HeardAt() }

// HasAnswered reports whether it has ever answered this process.
func (p *Peer) HasAnswered() bool { return p.HeardAt() != 0 }

// Configured reports whether this node was told of it at its start.
func (p *Peer) Configured() bool { return p.configured }

// Foreign reports whether it belongs to another cluster.
func (p *Peer) Foreign() bool { return p.foreign.Load() }

// AskedAt is when the last probe that it answered was sent.
func (p *Peer) AskedAt() mesh.Instant {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.tracker.Sent()
}

// LastAnswer names the process that answered that probe, and says when.
func (p *Peer) LastAnswer() (run uint64, heardAt mesh.Instant) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.run, p.HeardAt()
}

func (p *Peer) lastRun() uint64 {
	run, _ := p.LastAnswer()
	return run
}

// News is what it said of itself then.
func (p *Peer) News() News {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.news
}

// ClockReading is another node's wall clock, as it was at some time between two instants.
type ClockReading struct {
	Wall         time.Time
	Asked, Heard mesh.Instant
}

// Clock is the reading in its last pong.
func (p *Peer) Clock() ClockReading {
	p.mu.Lock()
	defer p.mu.Unlock()
	return ClockReading{p.news.Wall, p.tracker.Sent(), p.HeardAt()}
}

// Report is another node's replica, as one pong described it.
type Report struct {
	replica.Status
	Asked   mesh.Instant // it was in that state after this
	Leaving bool         // it is about to hand its shard off
	Failing bool         // its node's disk is, so it may soon stop
}

// Report is the last word on the peer's replica of a shard. That is current
// if the peer runs one, and said so lately enough not to be graded Down for it. The peer may be nil.
func (p *Peer) Report(shard mesh.Shard, now mesh.Instant) (report Report, current bool) {
	if p == nil {
		return Report{}, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	status, runs := p.tracker.Status(shard)
	report = Report{Asked: p.tracker.Sent(), Leaving: p.news.Leaving.Has(shard), Failing: p.news.Failing}
	if status != nil {
		report.Status = *status
	}
	return report, runs && liveness.GradeOf(report.Asked, now) != liveness.Down
}
