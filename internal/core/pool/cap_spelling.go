package pool

import (
	"maps"
	"slices"
	"strings"
)

// An agent is the same in any case, so it draws, and is capped, under its name in lower case.
// Release 0.4 told the cases apart. A cap that it set with capitals keeps its spelling until it is removed,
// and its agent draws under that, so that an upgrade forgets nothing that was drawn under the cap.

// Spelling gives the name under which an agent draws, and under which its cap is set.
func (cs *Caps) Spelling(agent string) string {
	lower, capitalised := strings.ToLower(agent), cs.capitalised.Load()
	if capitalised == nil || len((*capitalised)[lower]) == 0 {
		return lower
	}
	if own, capped := cs.On(CapKeyOf(AgentPrefix + agent)); capped && own.ID != EachAgent {
		return agent
	}
	return slices.Min((*capitalised)[lower])
}

// noteSpelling needs the lock.
func (cs *Caps) noteSpelling(old, next Cap) {
	agent, isAgent := strings.CutPrefix(next.ID, AgentPrefix)
	lower := strings.ToLower(agent)
	if !isAgent || agent == lower || old.binds() == next.binds() {
		return
	}
	all := map[string][]string{}
	if known := cs.capitalised.Load(); known != nil {
		all = maps.Clone(*known)
	}
	all[lower] = slices.DeleteFunc(slices.Clone(all[lower]), func(spelling string) bool { return spelling == agent })
	if next.binds() {
		all[lower] = append(all[lower], agent)
	}
	cs.capitalised.Store(&all)
}
