package audit

import (
	"hash/maphash"
	"time"

	"golang.org/x/time/rate"

	"quillmesh.dev/quillmesh/internal/core/capacity"
)

const (
	summariseEvery = time.Minute

	// One person's openings of one document make one record an hour.
	openedFor = time.Hour
	// maxOpened bounds the memory for that. Beyond it, openings are recorded again sooner.
	maxOpened = 1 << 16

	// What each name may add of each action, at once and from then on.
	actBurst, actEvery         = 10_000, time.Second
	refusalBurst, refusalEvery = 1000, time.Minute

	// Beyond alwaysKept bytes, a name's records must leave as much room on the disk as they have taken. Else they are counted, by the hour.
	alwaysKept        = 1 << 20
	heavySummaryEvery = time.Hour
	// keyBytes is what a record takes on disk beside its JSON.
	keyBytes = 80
)

// limiter bounds how fast, and how far, each name can make the log grow.
// Each name and action has its own allowance, so one flood hides nothing else, and what is over the allowance is still counted.
type limiter struct {
	allowances  map[allowanceKey]*allowance
	seed        maphash.Seed
	opened      map[uint64]struct{}
	openedSince time.Time
	taken       capacity.Tally // of the disk, by each name
	hasRoom     func(bytes int64) bool
}

type allowanceKey struct{ who, action string }

type allowance struct {
	rate       *rate.Limiter
	skipped    int
	summarised time.Time
}

func newLimiter(hasRoom func(bytes int64) bool) *limiter {
	return &limiter{hasRoom: hasRoom, allowances: map[allowanceKey]*allowance{}, seed: maphash.MakeSeed(), opened: map[uint64]struct{}{}}
}

// heavy reports whether a name has taken its part of the disk.
func (l *limiter) heavy(who string) bool {
	taken := l.taken.Of(who)
	return taken > alwaysKept && !l.hasRoom(taken)
}

// mayBeNeededWhenFull are the administrators' acts that make room, or that cannot wait for it.
var mayBeNeededWhenFull = map[string]bool{"erase": true, "delete_version": true, "legal_hold": true, "lift_legal_hold": true, "set_limit": true}

// tooHeavy reports whether a record is only counted, because of what its name has taken.
func (l *limiter) tooHeavy(r Record) bool { return !mayBeNeededWhenFull[r.Action] && l.heavy(r.Who) }

// admit reports whether to keep a record. Without room for it, it is only counted.
func (l *limiter) admit(r Record, room bool) bool {
	if r.Action != Opened {
		return l.charge(r, room)
	}
	if r.Time.Sub(l.openedSince) >= openedFor || len(l.opened) >= maxOpened {
		clear(l.opened)
		l.openedSince = r.Time
	}
	key := maphash.Comparable(l.seed, [2]string{r.Who, r.Doc})
	_, repeated := l.opened[key]
	if repeated || !l.charge(r, room) {
		return false
	}
	l.opened[key] = struct{}{}
	return true
}

func (l *limiter) charge(r Record, room bool) bool {
	key := allowanceKey{r.Who, r.Action}
	a := l.allowances[key]
	if a == nil {
		a = &allowance{rate: rate.NewLimiter(rate.Every(actEvery), actBurst)}
		if r.Action == Refused {
			a.rate = rate.NewLimiter(rate.Every(refusalEvery), refusalBurst)
		}
		l.allowances[key] = a
	}
	if room && !l.tooHeavy(r) && a.rate.AllowN(r.Time, 1) {
		return true
	}
	a.skipped++
	return false
}

// summaries returns one record for each allowance that was passed since the last call, and forgets those that are whole again.
// A heavy name's wait, unless this call is the last.
func (l *limiter) summaries(now time.Time, site string, last bool) (records []Record) {
	for key, a := range l.allowances {
		if !last && l.heavy(key.who) && now.Sub(a.summarised) < heavySummaryEvery {
			continue
		}
		if a.skipped > 0 {
			records = append(records, Record{Time: now, Who: key.who, Action: key.action, Site: site, Count: a.skipped})
			a.skipped, a.summarised = 0, now
		} else if a.rate.TokensAt(now) >= float64(a.rate.Burst()) {
			delete(l.allowances, key)
		}
	}
	return records
}
