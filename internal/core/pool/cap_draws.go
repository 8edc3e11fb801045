package pool

import (
	"cmp"
	"iter"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// capRows stands for the document in the rows of a day's draws that are about an agent or a matter. No name has an even hash.
// Only the applied book has these rows.
const capRows = 2

// noMatter is the matter of a Spender whose document is in none. No matter has an odd key.
const noMatter CapKey = 1

// In returns the spender, made to count against caps too. matter may be "". Only format 13 can store it.
func (s Spender) In(matter string) Spender {
	if s.matter = noMatter; matter != "" {
		s.matter = matterKey(matter)
	}
	return s
}

// capKeys has 0 where there is none.
func (s Spender) capKeys() (agent, matter CapKey) {
	switch s.matter {
	case 0:
		return 0, 0
	case noMatter:
		return CapKey(s.agent | 1), 0
	}
	return CapKey(s.agent | 1), s.matter
}

func (k CapKey) row() Spender { return Spender{doc: capRows, agent: uint64(k)} }

// capDraws yields what an op adds to the draws of each agent and matter, or takes off them. It leaves out an overrun.
func (op Op) capDraws() iter.Seq2[CapKey, int64] {
	return func(yield func(CapKey, int64) bool) {
		if op.spender.matter|op.author.matter == 0 {
			return
		}
		holder, holdersMatter := op.spender.capKeys()
		payer, payersMatter := op.payer().capKeys()
		move := func(from, to CapKey) bool {
			if from == to {
				return to == 0 || op.Tokens == op.frees || yield(to, op.Tokens-op.frees)
			}
			return (from == 0 || yield(from, -op.frees)) && (to == 0 || yield(to, op.Tokens))
		}
		_ = move(holder, payer) && move(holdersMatter, payersMatter)
	}
}

// drawUnderCaps follows apply. An overrun counts, as it does against a budget.
func (b *book) drawUnderCaps(site mesh.Site, op Op) {
	for key, tokens := range op.capDraws() {
		b.drawnOn(op.Day).add(key.row(), site, tokens)
	}
	if tokens := op.overrunUnderCaps(); tokens > 0 && op.spender.matter != 0 {
		b.addUnderCaps(site, op.Day, op.spender, tokens)
		b.drawnOn(op.Day).add(overruns.row(), site, tokens)
	}
}

func (b *book) addUnderCaps(site mesh.Site, day Day, s Spender, tokens int64) {
	if tokens == 0 {
		return
	}
	agent, matter := s.capKeys()
	for _, key := range [...]CapKey{agent, matter} {
		if key != 0 {
			b.drawnOn(day).add(key.row(), site, tokens)
		}
	}
}

// A capDay is one agent's or matter's draws on a day's date.
type capDay struct {
	key CapKey
	day Day
}

func (c capDay) compare(o capDay) int {
	return cmp.Or(cmp.Compare(c.day, o.day), cmp.Compare(c.key, o.key))
}

// capDrawsFrom yields the rows of a day's date and of all later dates, as days with its rewinds. One may come several times.
func (a *Account) capDrawsFrom(from Day) iter.Seq2[capDay, [mesh.Sites]int64] {
	return func(yield func(capDay, [mesh.Sites]int64) bool) {
		b, wanted := a.applied, true
		for _, date := range b.draws.datesFrom(from.Date()) {
			early, _ := a.earlyOn(date)
			for key, bySite := range early {
				if !yield(capDay{key, from.On(date)}, bySite) {
					return
				}
			}
		}
		for i := range b.draws {
			if d := &b.draws[i]; wanted && d.day.Date() >= from.Date() {
				d.rows().rows.AscendRange(draw{spender: Spender{doc: capRows}}, draw{spender: Spender{doc: capRows + 1}}, func(row draw) bool {
					wanted = yield(capDay{CapKey(row.spender.agent), from.On(d.day.Date())}, row.bySite)
					return wanted
				})
			}
		}
	}
}

// drawnUnder is what the applied entries of each site have drawn on a date.
func (a *Account) drawnUnder(key CapKey, date Date) [mesh.Sites]int64 {
	early, _ := a.earlyOn(date)
	return plus(a.applied.draws.onDate(date, key.row()), early[key])
}

// CapUse is what some agents and matters have spent or hold in one shard, on one day's date.
type CapUse struct {
	Used    map[CapKey]int64
	Unknown bool // What was drawn on this date is lost.
}

// Add sums another shard's into u.
func (u *CapUse) Add(other CapUse) {
	if u.Used == nil {
		u.Used = map[CapKey]int64{}
	}
	for key, tokens := range other.Used {
		u.Used[key] += tokens
	}
	u.Unknown = u.Unknown || other.Unknown
}

// Of is what counts against one agent's or matter's cap.
func (u CapUse) Of(key CapKey) int64 {
	if key.IsAgent() && key != untoldAgents {
		return u.Used[key] + u.Used[untoldAgents]
	}
	return u.Used[key]
}

// CapUse reads the applied entries. With no keys, it gives every agent and matter that is under a cap.
func (a *Account) CapUse(caps *Caps, day Day, keys []CapKey) CapUse {
	use := CapUse{map[CapKey]int64{}, a.applied.history.drawsLost(day.Date())}
	if untold := sum(a.drawnUnder(untoldAgents, day.Date())); untold != 0 {
		use.Used[untoldAgents] = untold
	}
	for _, key := range keys {
		use.Used[key] = sum(a.drawnUnder(key, day.Date()))
	}
	if len(keys) > 0 {
		return use
	}
	for on, bySite := range a.capDrawsFrom(day) {
		if _, capped := caps.On(on.key); capped && on.day == day && on.key != untoldAgents {
			use.Used[on.key] += sum(bySite)
		}
	}
	return use
}
