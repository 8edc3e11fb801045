package pool

import "strings"

// An agent is the same in any case, so it draws under its name in lower case. Release 0.4 told the cases apart, and the books have only hashes.
// So a cluster that was upgraded changes over at the start of a date, before which each spelling keeps its own draws.

// By says whose budget and caps a request counts against.
func (r Request) By(doc, agent string) Request {
	r.Spender = SpenderOf(doc, agent)
	if lower := strings.ToLower(agent); lower != agent {
		r.agentInLowerCase = hashName(lower)
	}
	return r
}

// Spelled gives a request the key under which its agent draws today.
func (a *Account) Spelled(v Inputs, r Request) Request {
	if r.agentInLowerCase != 0 && v.Board.Caps.IgnoresCaseOn(a.day(v).Date()) {
		r.Spender.agent = r.agentInLowerCase
	}
	return r
}

// inOtherCase gives a cap on a request's agent that does not count the key under which the agent still draws.
// Only a spelling that is stored has the same cap at every node, so any other is refused until it is stored too.
func (cs *Caps) inOtherCase(key CapKey, r Request) (Cap, bool) {
	lower := CapKey(r.agentInLowerCase)
	if lower == 0 || key == lower || key != CapKey(r.Spender.agent) || cs.ignoresCaseFrom.Load() == nil {
		return Cap{}, false
	}
	cs.mu.RLock()
	defer cs.mu.RUnlock()
	c := cs.byKey[lower]
	c.InOtherCase = true
	return c, c.binds() && !cs.byKey[key].binds()
}

// IgnoreCaseFrom sets the first date on which agents draw under their names in lower case. Until it is called, none does.
func (cs *Caps) IgnoreCaseFrom(date Date) { cs.ignoresCaseFrom.Store(&date) }

// IgnoresCaseOn reports whether agents draw so on a date.
func (cs *Caps) IgnoresCaseOn(date Date) bool {
	from := cs.ignoresCaseFrom.Load()
	return from != nil && date >= *from
}

// InLowerCase gives the ID that all the spellings of an agent's cap share. A matter's ID has only one spelling.
func InLowerCase(id string) string {
	if strings.HasPrefix(id, AgentPrefix) {
		return strings.ToLower(id)
	}
	return id
}
