package pool

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// An early draw is one that was logged before format 13 was on. It names a document and an agent, but no matter, and counts against caps all the same.
//
// Until format 13 first touches a day, the rows that budgets keep are all early. That op first copies their sums, and later early ops add to the copy.
// So the copy is the same in whatever order the ops come, and a book of format 12 has nothing new.
// No document could be refiled then, so its name gives its matter. A book knows no names, and those are looked up only when a cap needs them.

// These stand for the document in the rows of the copy, as capRows does.
const (
	earlyAgentRows = 4
	earlyDocRows   = 6
)

// untoldAgents has the early draws of the agents that a shard did not tell apart. They count against every agent's cap, as in a budget.
const untoldAgents CapKey = anyAgent | 1

// Names visits the names of a shard's documents, erased ones too, with the matter that each name gives. It is false if it cannot yet.
type Names func(visit func(doc, matter string)) bool

// earlyCache is worked out from the applied book.
type earlyCache struct {
	names   Names
	matters map[uint64]CapKey // By document, or 0.
	byDate  map[Date]map[CapKey][mesh.Sites]int64
}

// UseNames must be called before any cap is.
func (a *Account) UseNames(names Names) { a.early.names = names }

// countsCaps reports whether format 13 has touched the day. Its rows come before all others.
func (d drawn) countsCaps() bool {
	first, _ := d.rows.Min()
	return first.spender.doc == capRows
}

// earlyRow is where the copy has what a budget's row has.
func (s Spender) earlyRow() Spender {
	if s.agent == 0 {
		return Spender{doc: earlyDocRows, agent: s.doc}
	}
	return Spender{doc: earlyAgentRows, agent: s.agent | 1}
}

// earlyRows yields the copy, or what it would be made of. A row may come several times.
func (d drawn) earlyRows() iter.Seq2[Spender, [mesh.Sites]int64] {
	return func(yield func(Spender, [mesh.Sites]int64) bool) {
		if d.countsCaps() {
			d.rows.AscendRange(draw{spender: Spender{doc: earlyAgentRows}}, draw{spender: Spender{doc: earlyDocRows + 1}}, func(row draw) bool {
				return yield(row.spender, row.bySite)
			})
			return
		}
		d.rows.Ascend(func(row draw) bool { return yield(row.spender.earlyRow(), row.bySite) })
	}
}

// copyEarly comes before the op is applied.
func (b *book) copyEarly(site mesh.Site, op Op) {
	if op.Tokens|op.frees == 0 || op.spender.matter|op.author.matter == 0 && (op.kind != opShift || b.shiftsEarly(site)) {
		return
	}
	if d := b.drawnOn(op.Day); !d.countsCaps() {
		before := drawn{d.rows.Clone()}
		d.add(Spender{doc: capRows}, site, 0)
		for row, bySite := range before.earlyRows() {
			for site, tokens := range bySite {
				d.add(row, mesh.Site(site), tokens)
			}
		}
	}
}

// shiftsEarly reports whether a site's shifts under a budget count as early draws. They add up to nothing, and the rows that are copied have them.
// Once it has joined a round they must not, since they would move draws that it answers for.
func (b *book) shiftsEarly(site mesh.Site) bool { return b.joinings[site].round == 0 }

// drawEarly follows apply.
func (a *Account) drawEarly(site mesh.Site, op Op) {
	switch op.kind {
	case opShift:
		if a.applied.shiftsEarly(site) {
			a.addEarlyRow(site, op.Day, op.spender, op.Tokens)
			a.addEarlyRow(op.peer.Site, op.Day, op.spender, -op.Tokens)
		}
	case opBudget:
	default:
		a.addEarly(site, op.Day, op.spender, op.overrunUnderCaps()-op.frees)
		a.addEarly(site, op.Day, op.payer(), op.Tokens)
	}
}

func (a *Account) addEarly(site mesh.Site, day Day, s Spender, tokens int64) {
	if s.doc != 0 && s.matter == 0 && tokens != 0 {
		a.addEarlyRow(site, day, s.whole(), tokens)
		if s.agent != 0 {
			a.addEarlyRow(site, day, s, tokens)
		}
	}
}

func (a *Account) addEarlyRow(site mesh.Site, day Day, s Spender, tokens int64) {
	if d := a.applied.drawnOn(day); d.countsCaps() {
		d.add(s.earlyRow(), site, tokens)
	}
	a.early.byDate = nil
}

// earlyOn gives a date's early draws by agent and by matter. It is false, and lacks some matters, while names are lacking.
func (a *Account) earlyOn(date Date) (byKey map[CapKey][mesh.Sites]int64, complete bool) {
	if byKey, known := a.early.byDate[date]; known {
		return byKey, true
	}
	byKey, byDoc := map[CapKey][mesh.Sites]int64{}, map[uint64][mesh.Sites]int64{}
	for i := range a.applied.draws {
		if d := &a.applied.draws[i]; d.day.Date() == date {
			for row, bySite := range d.rows().earlyRows() {
				if row.doc == earlyDocRows {
					byDoc[row.agent] = plus(byDoc[row.agent], bySite)
				} else {
					byKey[CapKey(row.agent)] = plus(byKey[CapKey(row.agent)], bySite)
				}
			}
		}
	}
	complete = a.early.findMatters(byDoc)
	for doc, bySite := range byDoc {
		if matter := a.early.matters[doc]; matter != 0 {
			byKey[matter] = plus(byKey[matter], bySite)
		}
	}
	if a.early.byDate == nil || len(a.early.byDate) > 2*keptDraws {
		a.early.byDate = map[Date]map[CapKey][mesh.Sites]int64{}
	}
	if complete {
		a.early.byDate[date] = byKey
	}
	return byKey, complete
}

// findMatters reads all names if some document is new to it.
func (c *earlyCache) findMatters(docs map[uint64][mesh.Sites]int64) bool {
	found := map[uint64]CapKey{}
	for doc := range docs {
		if _, known := c.matters[doc]; !known {
			found[doc] = 0
		}
	}
	if len(found) == 0 {
		return true
	}
	note := func(doc, matter string) {
		if _, wanted := found[hashName(doc)]; wanted && matter != "" {
			found[hashName(doc)] = matterKey(matter)
		}
	}
	if c.names == nil || !c.names(note) {
		return false
	}
	for doc, matter := range c.matters {
		found[doc] = matter
	}
	c.matters = found
	return true
}

// KnowsCapUse is false while the shard lacks names that it needs to count the draws from a day on.
func (a *Account) KnowsCapUse(from Day) bool {
	for _, date := range a.applied.draws.datesFrom(from.Date()) {
		if _, complete := a.earlyOn(date); !complete {
			return false
		}
	}
	return true
}

// asEnded is the spender of a hold or a debt, in an op that a request makes of it. If that is early, the op counts it under caps from then on.
func (req Request) asEnded(s Spender) Spender {
	if s.matter == 0 && s.doc != 0 {
		s.matter = req.matterInName
	}
	return s
}

// InNamed says which matter the name of the request's document gives, or "". Only format 13 can store what comes of it.
func (req Request) InNamed(matter string) Request {
	req.matterInName = Spender{}.In(matter).matter
	return req
}

func plus(a, b [mesh.Sites]int64) [mesh.Sites]int64 {
	return [mesh.Sites]int64{a[0] + b[0], a[1] + b[1], a[2] + b[2]}
}
