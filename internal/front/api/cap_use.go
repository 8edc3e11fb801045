package api

import (
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// keepToVisibleUse takes out of some caps' figures what is behind a wall or a restriction. The pool counts by agent and by matter,
// and not by document, so such a figure is added up from the ledger, and lacks the holds.
func (s *server) keepToVisibleUse(c *call, caps []listedCap) (err error) {
	reader := c.who.grant()
	if c.who.access.SeesEveryCharge(reader) {
		return nil
	}
	var byCap map[string]int64
	for i := range caps {
		listed, query := &caps[i], tokens.SpendQuery{Reader: reader, Caller: c.who.name()}
		matter, isMatter := strings.CutPrefix(listed.ID, pool.MatterPrefix)
		switch {
		case listed.Day.IsZero(), c.isOwnCap(listed.ID), isMatter && !c.who.access.WallsOffPartOf(reader, matter):
			continue
		case isMatter:
			query.Only.Matter = matter
			byCap, err = s.spentUnderCaps(c, listed.Day, query) // Whoever is walled may ask about only one cap at a time.
		case byCap == nil:
			byCap, err = s.spentUnderCaps(c, listed.Day, query)
		}
		if err != nil {
			return err
		}
		listed.Used, listed.Partial = byCap[s.policy.Access().OneSpelling(listed.ID)], true
	}
	return nil
}

// spentUnderCaps adds up the charges that a query picks under the ID of each cap. It passes over those that have no agent's name.
func (s *server) spentUnderCaps(c *call, day time.Time, query tokens.SpendQuery) (map[string]int64, error) {
	byAgent, err := s.spentBy(&c.req, day, query)
	delete(byAgent, "")
	rights, byCap := s.policy.Access(), map[string]int64{}
	for agent, spent := range byAgent {
		own := rights.OneSpelling(pool.AgentPrefix + text.LoginOf(agent))
		byCap[own] += spent
		byCap[pool.MatterPrefix+query.Only.Matter] += spent
		if rights.Cap(own).Limit == tokens.NoLimit {
			byCap[pool.EachAgent] = max(byCap[pool.EachAgent], byCap[own])
		}
	}
	return byCap, err
}
