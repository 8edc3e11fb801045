package service

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/entry"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Closed asks whether this shard's ledgers of the dates before one are complete here, and will stay as they are. Since is when those dates ended.
type Closed struct {
	Before pool.Date
	Since  time.Time
}

// closingTime outlasts the moment for which another site may still spend on a day that has ended, and the journey of its entries.
const closingTime = 3 * time.Second

// A member that is silent may have logged a charge that nobody has heard of. That is committed when it returns, unless it is dropped first.
func (q *Closed) try(s *Service, c *call) *problem.Error {
	account, log := s.state.Account, s.config.Log
	isOfThoseDates := func(e *entry.Entry) bool { return e.Op.IsCharge() && e.Op.Day.Date() < q.Before }
	if s.pool.WallUnconfirmed || s.pool.Wall.Sub(q.Since) < closingTime || account.OwesBefore(q.Before) ||
		!log.Writable() || account.Members()&^log.Heard().With(s.config.Site) != 0 || log.Awaits(isOfThoseDates) {
		return s.answer(c, Answer{})
	}
	if !s.sureFor(c) {
		return s.awaitNews(c, errUnsure)
	}
	return s.answer(c, Answer{IsClosed: true})
}
