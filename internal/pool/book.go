package pool

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// A book is one shard's part of the pool. It is a function of the ops applied
// to it and of the epochs' starts, whatever causal order the ops came in.
//
// Only the newest day that an op has named is open. Nobody who has seen that op
// spends on an earlier day again, so of those the book keeps only the totals.
type book struct {
	epoch   uint64
	roster  mesh.Roster
	day     Day
	purses  [spans]purse
	holds   holds
	steward mesh.Site // Whose log may change the limit.
	history history
}

// A purse is the tokens of one span.
type purse struct {
	quota [mesh.Sites]int64
	given [accounts]int64 // By beneficiary.
	taken [accounts]int64 // By the giving shard, and the site of this one that it named.
}

func newBook(shard mesh.Shard, limit int64) *book {
	b := &book{holds: newHolds(), history: history{founding: limit}}
	for s := range b.purses {
		b.purses[s].quota[0] = share(limit, int(shard), mesh.Shards)
	}
	b.begin(0, mesh.Everyone)
	return b
}

func (b *book) clone() *book {
	c := *b
	c.holds = b.holds.clone()
	c.history.days = slices.Clone(b.history.days)
	c.history.limits = slices.Clone(b.history.limits)
	return &c
}

// begin splits the shard's quota over a new roster. It changes nothing else,
// so a second call on the same state leaves no trace of the first.
func (b *book) begin(epoch uint64, roster mesh.Roster) {
	b.epoch, b.roster = epoch, roster
	for s := range b.purses {
		p := &b.purses[s]
		total, rank := sum(p.quota), 0
		p.quota = [mesh.Sites]int64{}
		for site := range roster.All() {
			p.quota[site] = share(total, rank, roster.Len())
			rank++
		}
	}
}

// agent is the one site that acts for the given one in this epoch: it takes
// its gives, closes its holds and gets its refunds.
func (b *book) agent(site mesh.Site) mesh.Site {
	if b.roster.Has(site) {
		return site
	}
	return b.roster.First()
}

// quota is what a site has of a span, as of a day that is not before the book's.
func (b *book) quota(site mesh.Site, s span, day Day) int64 {
	if day > b.day {
		s = later
	}
	return b.purses[s].quota[site]
}

// taken is how much of a counter has been taken, as of a day that is not before the book's.
func (b *book) taken(counter Address, s span, day Day) int64 {
	if s == today && day > b.day {
		return 0
	}
	return b.purses[s].taken[counter.index()]
}

func (b *book) apply(site mesh.Site, op Op) {
	b.open(op.Day)
	switch op.kind {
	case opCharge:
		b.holds.close(op, op.Day == b.day)
		b.debit(site, op.Day, op.Tokens, -op.frees)
	case opRelease, opDiscard:
		b.holds.close(op, op.Day == b.day)
		b.debit(site, op.Day, 0, -op.frees)
	case opHold:
		if op.Day == b.day {
			b.holds.add(site, op)
		}
		b.debit(site, op.Day, 0, op.Tokens)
	case opPass:
		if op.hold == "" {
			b.steward = op.peer.Site
		} else if op.Day == b.day {
			b.holds.pass(op)
		}
	case opGive, opTake:
		b.move(site, op)
	case opAdjust:
		b.history.adjust(op.Day, op.Tokens)
		b.credit(site, today, op.Day, op.Tokens)
		b.credit(site, later, op.Day, op.Tokens)
	}
}

func (b *book) open(day Day) {
	if day > b.day {
		b.day = day
		b.purses[today] = purse{quota: b.purses[later].quota}
		b.holds.lapse()
	}
}

func (b *book) move(site mesh.Site, op Op) {
	if op.span == today && op.Day < b.day {
		return
	}
	p, i := &b.purses[op.span], op.peer.index()
	if op.kind == opGive {
		p.given[i] += op.Tokens
		b.credit(site, op.span, op.Day, -op.Tokens)
	} else if gain := op.Tokens - p.taken[i]; gain > 0 {
		p.taken[i] = op.Tokens
		b.credit(site, op.span, op.Day, gain)
	}
}

func (b *book) debit(site mesh.Site, day Day, spent, held int64) {
	b.history.add(day, site, spent, held)
	b.credit(site, today, day, -spent-held)
}

// credit changes a site's quota for a day, or for each day after it.
func (b *book) credit(site mesh.Site, s span, day Day, tokens int64) {
	if s == later {
		b.purses[later].quota[site] += tokens
	}
	if s == today && day == b.day || s == later && day < b.day {
		b.purses[today].quota[site] += tokens
	}
}

func (b *book) refund(site mesh.Site, op Op) {
	b.history.add(op.Day, site, -op.Tokens, 0)
	b.credit(b.agent(site), today, op.Day, op.Tokens)
}
