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
