package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/node/backup/objects"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Times never go back within a run. So a clock that is set back ends the run, and the next one notes beside it how far its dates can be believed.
// What must not depend on any clock, the age of a backup and the pace of expiry, goes by the time for which the process has run.

// clockSlack is the step of a clock that is put up with, in milliseconds. A larger one back costs new bases.
const clockSlack = 10_000

var errClockSetBack = errors.New("this node's clock has been set back")

// leap is a gap in a run's dates for which its process did not run. The node was stopped, or its clock was set ahead.
type leap struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// misdated says that a run had ended at a date which was still to come. Its writer's clock may be the wrong one,
// so it only lowers what the run is said to reach, and takes nothing out of a restore.
type misdated struct {
	Segment uint64 `json:"segment"` // The note lapses if the run goes on.
	Right   int64  `json:"right"`   // its last date that can be believed
	Ended   int64  `json:"ended"`   // the date by which it expires
}

// believed lowers one of the run's dates to a time that it has surely reached.
func (r *run) believed(at int64) int64 {
	if r.misdated != nil {
		return min(at, r.misdated.Right)
	}
	return at
}

// forExpiry lowers one of the run's dates, lest its erased words be kept until that comes.
func (r *run) forExpiry(at int64) int64 {
	if r.misdated != nil {
		return min(at, r.misdated.Ended)
	}
	return at
}

func (r *run) loadMisdated(ctx context.Context, from objects.Store) error {
	notes, err := readLatest[misdated](ctx, from, oldMisdatedName(r.name), r.records)
	if i := slices.IndexFunc(notes, func(note misdated) bool { return !r.wentOnFrom(note.Segment) }); i >= 0 {
		r.misdated = &notes[i]
	}
	return err
}

// noteMisdated is called as a run begins, for the others of its site.
func noteMisdated(ctx context.Context, config Config, format wire.Format, c *Catalog, next run) error {
	now := next.End.At
	if now < c.horizon { // It is this clock that is wrong.
		return nil
	}
	for _, r := range c.runs {
		if r.Site != next.Site || r.misdated != nil || r.End.At <= now+clockSlack {
			continue
		}
		note := misdated{Segment: r.End.Segment, Right: r.lastRightDate(now), Ended: r.End.At}
		if r.End.At-now > config.Keep.Milliseconds() { // Otherwise it can wait, and a clock that is behind expires nothing early.
			note.Ended = now
		}
		name := fmt.Sprintf("%s-%010d-%013d", oldMisdatedName(r.name), note.Segment, now)
		if err := putAll(ctx, config.Store, encodeRecords(format, name, oldMisdatedName(r.name), note)); err != nil {
			return err
		}
	}
	return nil
}

// lastRightDate is where the latest leaps begin that together explain how far the run is ahead.
func (r *run) lastRightDate(now int64) int64 {
	unexplained := r.End.At - now
	for i := len(r.Leaps) - 1; i >= 0; i-- {
		if unexplained -= r.Leaps[i].To - r.Leaps[i].From; unexplained <= clockSlack {
			return min(r.Leaps[i].From, now)
		}
	}
	if r.began() > now {
		return 0
	}
	return now
}

// pace keeps a process from moving the horizon faster than time passes, whatever any clocks say.
type pace struct {
	mu      sync.Mutex
	allowed int64 // the latest time that it may count back from, or 0 before the first look
	looked  time.Duration
}

// catchUp is the share by which the horizon may gain on the running time, as it must after the whole cluster was stopped.
const catchUp = 8

// limit takes a time that is known to have come, and the time by the slowest of all three sites' clocks.
func (p *pace) limit(known, byAll int64, running time.Duration) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if passed := (running - p.looked).Milliseconds(); p.allowed != 0 {
		p.allowed += passed
		p.allowed = max(p.allowed, min(p.allowed+passed/catchUp, byAll))
	}
	p.allowed, p.looked = max(p.allowed, known), running
	return p.allowed
}

func errBeforeHorizon(horizon int64) error {
	return fmt.Errorf("this node's clock is before the earliest time that is kept, %s: set it right, or if it is right, ship to a new store", show(horizon))
}
