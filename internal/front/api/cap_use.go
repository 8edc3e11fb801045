package api

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// keepToVisibleUse takes out of some caps' figures what is behind a wall or a restriction. The pool counts by agent and by matter,
// and not by document, so such a figure is added up from the ledger, and lacks the holds.
func (s *server) keepToVisibleUse(c *call, caps []listedCap) (err error) {
	reader := c.who.grant()
	if c.who.access.SeesEveryCharge(reader) {
		return nil
	}
	var byAgent map[string]int64
	for i := range caps {
		listed, query := &caps[i], tokens.SpendQuery{Reader: reader, Caller: c.who.name()}
		matter, isMatter := strings.CutPrefix(listed.ID, pool.MatterPrefix)
		switch {
		case listed.Day.IsZero(), listed.ID == pool.AgentPrefix+c.who.name(), isMatter && !c.who.access.WallsOffPartOf(reader, matter):
			continue
		case isMatter:
			query.Only.Matter = matter
			byAgent, err = s.spentBy(&c.req, listed.Day, query) // Whoever is walled may ask about only one cap at a time.
		case byAgent == nil:
			byAgent, err = s.spentBy(&c.req, listed.Day, query)
		}
		if err != nil {
			return err
		}
		listed.Used, listed.Partial = s.usedUnder(listed.ID, byAgent), true
	}
	return nil
}

// usedUnder passes over the charges that have no agent's name.
func (s *server) usedUnder(id string, byAgent map[string]int64) (used int64) {
	if agent, isAgent := strings.CutPrefix(id, pool.AgentPrefix); isAgent && id != pool.EachAgent {
		return byAgent[agent]
	}
	for agent, spent := range byAgent {
		switch {
		case agent == "":
		case id != pool.EachAgent:
			used += spent
		case s.policy.Access().Cap(pool.AgentPrefix+agent).Limit == tokens.NoLimit:
			used = max(used, spent)
		}
	}
	return used
}
