package service

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Closed asks whether this shard's ledgers of the dates before one are complete here, and will stay as they are. Since is when those dates ended.
type Closed struct {
	Before pool.Date
	Since  time.Time
}

// closingTime outlasts the moment for which another site may still spend on a day that has ended, and the journey of its entries.
const closingTime = 3 * time.Second

// A member may have logged a charge that nobody has heard of, if it is silent or its lines are thin. That is committed later, unless it is dropped first.
func (q *Closed) try(s *Service, c *call) *problem.Error {
	account, log := s.state.Account, s.config.Log
	isOfThoseDates := func(e *entry.Entry) bool { return e.Op.IsCharge() && e.Op.Day.Date() < q.Before }
	if s.pool.WallUnconfirmed || s.pool.Wall.Sub(q.Since) < closingTime || account.OwesBefore(q.Before) ||
		!log.Writable() || account.Members()&^log.Heard().With(s.config.Site) != 0 || log.Awaits(isOfThoseDates) {
		return s.answer(c, Answer{})
	}
	if !s.hasAllLoggedBy(s.now().Add(closingTime - s.pool.Wall.Sub(q.Since))) {
		if s.probeFor(c); s.now().Sub(c.arrived) < s.config.Patience/3 {
			return errUnsure
		}
		return s.answer(c, Answer{})
	}
	if !s.sureFor(c) {
		return s.awaitNews(c, errUnsure)
	}
	return s.answer(c, Answer{IsClosed: true})
}

// A logEnd is how long another site's own log was at some time after askedAt.
type logEnd struct {
	seq     uint64
	askedAt mesh.Instant
	isKnown bool
}

// hasAllLoggedBy reports whether all that any other member had logged by some moment is applied here.
// It keeps each member's first word from after that moment, since a busy member's latest is always ahead.
func (s *Service) hasAllLoggedBy(moment mesh.Instant) bool {
	hasAll := true
	for site := range s.state.Account.Members().Without(s.config.Site).All() {
		var latest logEnd
		latest.seq, latest.askedAt, latest.isKnown = s.config.Log.EndOfOwnLog(site)
		kept := &s.logEnds[site]
		if latest.isKnown && (!kept.isKnown || kept.askedAt < moment || latest.seq < kept.seq) { // A new view may have cut the log.
			*kept = latest
		}
		hasAll = hasAll && kept.isKnown && kept.askedAt >= moment && s.state.Applied()[site] >= kept.seq
	}
	return hasAll
}
