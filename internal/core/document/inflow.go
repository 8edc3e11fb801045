package document

import (
	"math"
	"time"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A text holds every edit of the last WindowTime, so its share of memory allows only so many edits in that time. If a flood
// could take them all at once, the document would then take none until they had expired. So edits are rate limited while
// the room that is left could not keep up reservedShare of the rate that the memory allows for ever.
// A shorter burst, or any steady rate that fits, is never limited.

const (
	reservedShare = 0.75
	// inflowBurst is how much of its rate a limited document may take at once.
	inflowBurst = 250 * time.Millisecond
	// A payer is taken for a typist while it has offered no more than typistEdits in this second and the last.
	typistEdits = 30
)

// inflow is the rate limit of one document at one site. Each site may always take a third of the rate, and
// more while all three together take less than the whole. The other sites' edits are counted as they are applied here.
type inflow struct {
	rate    float64 // in edits a second; infinite if there is no need for a limit
	ratedAt mesh.Instant

	own, common float64 // the edits that this site may take now, and that all may. Either can be a debt.
	fromAfar    uint64  // the other sites' edits that have been counted
	earnedAt    mesh.Instant

	offered, offeredBefore capacity.Tally // edits by payer, in this second and the last
	secondBegan            mesh.Instant
}

// TakeInflow reports whether a document may take another edit from this site now, and if so counts it.
func (s *Set) TakeInflow(d *Document, payer string) bool {
	if d.version.Sum()-d.window.watermark.Sum() <= s.tuning.WindowEdits {
		d.inflow = nil
		return true
	}
	now, fromAfar := s.now.Instant, d.version.Sum()-d.version[s.site]
	if d.inflow == nil {
		d.inflow = &inflow{rate: math.Inf(1), ratedAt: now.Add(-inflowBurst)}
	}
	f := d.inflow
	if math.IsInf(f.rate, 1) {
		// A limit begins with a burst earned, or the document would take nothing for that long.
		f.own, f.common, f.fromAfar, f.earnedAt = 1, 0, fromAfar, now.Add(-inflowBurst)
	}
	if now.Sub(f.ratedAt) >= inflowBurst {
		f.rate, f.ratedAt = s.allowedRate(d), now
	}
	isTypist := f.isTypist(payer, now)
	return math.IsInf(f.rate, 1) || f.take(isTypist, fromAfar, now)
}

// isTypist also counts an edit that the payer offers.
func (f *inflow) isTypist(payer string, now mesh.Instant) bool {
	if now.Sub(f.secondBegan) >= time.Second {
		f.offered, f.offeredBefore, f.secondBegan = capacity.Tally{}, f.offered, now
	}
	f.offered.Add(payer, 1)
	return f.offered.Of(payer)+f.offeredBefore.Of(payer) <= typistEdits
}

// take lets a typist borrow a little of the site's share, which the flood then waits for.
func (f *inflow) take(isTypist bool, fromAfar uint64, now mesh.Instant) bool {
	earned, burst := f.rate*now.Sub(f.earnedAt).Seconds(), max(mesh.Sites, f.rate*inflowBurst.Seconds())
	f.own = min(f.own+earned/mesh.Sites, burst/mesh.Sites)
	// The debt is bounded, so that it does not outlast its flood.
	f.common = min(max(f.common+earned-float64(fromAfar-f.fromAfar), -4*burst), burst)
	f.fromAfar, f.earnedAt = fromAfar, now
	switch {
	case f.own >= 1, isTypist && f.own >= 1-burst/mesh.Sites:
		f.own--
	case f.common < 1:
		return false
	}
	f.common--
	return true
}

// allowedRate is infinite while a text has room to grow at the reserved rate, whenever its present versions expire. Otherwise it is that rate.
func (s *Set) allowedRate(d *Document) float64 {
	edits := d.version.Sum()
	usable := edits - d.window.watermark.Sum()
	fit := float64(usable) * float64(s.node.MaxWeight(Size{})) / float64(max(d.weight, 1)) // edits, if they all weigh alike
	// An edit's memory is freed some time after it expires: it waits for every site's promise, and then for a sweep.
	delay := s.tuning.WindowTime / 4
	reserved := reservedShare * fit / (s.tuning.WindowTime + delay).Seconds()
	held := usable // until the next candidate expires
	for _, c := range d.window.candidates {
		left := s.tuning.WindowTime - s.now.Instant.Sub(c.at)
		// The newest WindowEdits are kept at any age, so waiting would not free those.
		if left > 0 && held > s.tuning.WindowEdits && float64(held)+reserved*(left+delay).Seconds() > fit {
			return reserved
		}
		held = edits - c.version.Sum()
	}
	return math.Inf(1)
}
