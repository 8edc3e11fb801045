package pool

import (
	"math"

	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	// maxRunway is the most seconds of its own spending that an account gathers or defends.
	maxRunway = 20.0
	// margin is added to the runway. Reports are about this old, so at the very end it is
	// better to keep tokens than to even out differences that have gone.
	margin = 0.25
	// lowWater is the part of its target at which an account asks for more.
	lowWater = 0.7
	// lastSeconds is the runway below which idle accounts keep nothing.
	lastSeconds = 3.0
	// reserveShare is the part of the free tokens that is spread evenly, for first edits.
	reserveShare = 0.125
)

// An outlook sums up the board for one day. Its sums are floats because they
// only steer, and because reports of different ages can add up to more than any limit.
type outlook struct {
	day        Day
	totals     Totals
	reachable  [mesh.Shards]mesh.SiteSet // The accounts that can be expected to answer.
	free       float64                   // Their quota.
	rate       float64                   // Their spending, in tokens a second.
	first      rank                      // Of the one whose requests have waited longest.
	raising    bool                      // Some account, reachable or not, has given notice of a raise.
	awaitsCaps bool                      // A reachable one does.
}

// starving reports whether requests wait at a reachable account.
func (o *outlook) starving() bool { return o.first.ticket != 0 }

// survey needs the lock.
func (b *Board) survey(day Day) outlook {
	if b.fresh && b.outlook.day == day {
		return b.outlook
	}
	o := outlook{day: day}
	o.totals, _ = b.totals(day)
	for i := range b.reports {
		o.raising = o.raising || b.reports[i].raising
		if r, at := &b.reports[i], addressAt(i); b.reachable(at) {
			o.reachable[at.Shard] = o.reachable[at.Shard].With(at.Site)
			o.free += float64(r.quota(today, day))
			o.rate += float64(r.Rate)
			o.awaitsCaps = o.awaitsCaps || r.awaitsCaps
			if own := (rank{r.ticket, at}); own.compare(o.first) < 0 {
				o.first = own
			}
		}
	}
	b.outlook, b.fresh = o, true
	return o
}

func (b *Board) look(day Day) outlook {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.survey(day)
}

// Ample reports whether every account can hold all that it wants, with as much again to spare.
func (b *Board) Ample() bool {
	o := b.look(b.Day())
	return !o.starving() && o.runway() > 2*maxRunway
}

func (o *outlook) reaches(at Address) bool { return o.reachable[at.Shard].Has(at.Site) }

// runway is how many seconds the free tokens will last.
func (o *outlook) runway() float64 { return o.free / max(o.rate, 1e-9) }

// reserve is what every account keeps, so that a cold document's first edit does not wait.
func (o *outlook) reserve() float64 {
	return max(o.free-o.rate*lastSeconds, 0) * reserveShare / accounts
}

// target is the quota that an account spending at the given rate should have.
// When tokens are scarce, targets are such that all accounts run dry together.
func (o *outlook) target(s span, rate float64) int64 {
	if s == later {
		return o.totals.Limit / accounts
	}
	reserve := o.reserve()
	seconds := min((o.free-reserve*accounts)/max(o.rate, rate, 1e-9)+margin, maxRunway)
	return whole(reserve + rate*seconds)
}

// floor is the quota below which an account asks to be filled to its target.
func (o *outlook) floor(s span, rate float64) int64 {
	// An idle account is topped up only when it is far below, since its target moves with the pool.
	idle := o.target(s, 0)
	return idle/4 + whole(float64(o.target(s, rate)-idle)*lowWater)
}

func whole(tokens float64) int64 { return int64(min(tokens, math.MaxInt64/2)) }
