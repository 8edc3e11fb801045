package audit

import (
	"hash/maphash"
	"time"

	"golang.org/x/time/rate"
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
)

// limiter bounds how fast the log can grow. Each name and action has its own allowance,
// so one flood hides nothing else, and what is over the allowance is still counted.
type limiter struct {
	allowances  map[allowanceKey]*allowance
	seed        maphash.Seed
	opened      map[uint64]struct{}
	openedSince time.Time
}

type allowanceKey struct{ who, action string }

type allowance struct {
	rate    *rate.Limiter
	skipped int
}

func newLimiter() *limiter {
	return &limiter{allowances: map[allowanceKey]*allowance{}, seed: maphash.MakeSeed(), opened: map[uint64]struct{}{}}
}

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
	if room && a.rate.AllowN(r.Time, 1) {
		return true
	}
	a.skipped++
	return false
}

// summaries returns one record for each allowance that was passed since the last call, and forgets those that are whole again.
func (l *limiter) summaries(now time.Time, site string) (records []Record) {
	for key, a := range l.allowances {
		if a.skipped > 0 {
			records = append(records, Record{Time: now, Who: key.who, Action: key.action, Site: site, Count: a.skipped})
			a.skipped = 0
		} else if a.rate.TokensAt(now) >= float64(a.rate.Burst()) {
			delete(l.allowances, key)
		}
	}
	return records
}
