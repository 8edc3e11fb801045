package service

import (
	"cmp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// CapUse asks for this shard's part of what agents and matters have used on a day. With no Keys, it asks of all that are capped.
type CapUse struct {
	Day  pool.Day
	Keys []pool.CapKey
}

func (q *CapUse) try(s *Service, c *call) *problem.Error {
	if !s.state.Account.KnowsCapUse(q.Day) {
		return errAwaitsCap
	}
	use := s.state.Account.CapUse(&s.config.Board.Caps, q.Day, q.Keys)
	return s.answer(c, Answer{CapUse: &use})
}

var errAwaitsCap = problem.New(problem.Behind, "the shards are adding up what is left under a cap, which needs all of them: "+
	"send the same request again shortly, to any site")

// underCaps has a request count for its agent and its matter, so that a cap that is set later in the day knows of it.
func (s *Service) underCaps(doc string, request pool.Request) pool.Request {
	if !s.config.Format.On().Has(wire.Caps) {
		return request
	}
	if doc == "" {
		doc, _, _ = strings.Cut(request.Hold, "\n") // The ID of a hold or a debt begins with its document.
	}
	inName := document.MatterInName(doc)
	if request.Hold != "" {
		request = request.InNamed(inName)
	}
	if drawsAnew(request) && request.Spender != (pool.Spender{}) {
		request.Spender = request.Spender.In(cmp.Or(s.refiledIn(doc), inName))
	}
	return request
}

// errOverCap says whether waiting can help.
func errOverCap(by pool.Cap, tokens int64) *problem.Error {
	var why *problem.Error
	switch {
	case by.Limit == 0:
		why = problem.New(problem.NoHeadroom, "%s is paused: have an administrator raise its cap", by.ID)
	case by.InOtherCase:
		why = problem.New(problem.NoHeadroom, "%s spells this agent's name in another case, and so cannot count its tokens until the second midnight after the upgrade: "+
			"have an administrator set that cap again in the agent's own spelling", by.ID)
	case tokens > by.Limit:
		why = problem.New(problem.NoHeadroom, "a whole day's cap for %s is only %d tokens: spend fewer, or have an administrator raise the cap", by.ID, by.Limit)
	default:
		why = problem.New(problem.NoHeadroom, "too little is left of today's cap for %s, which is %d tokens: "+
			"spend fewer, wait for the next day, or have an administrator raise the cap", by.ID, by.Limit)
	}
	why.Cap = by.ID
	return why
}
