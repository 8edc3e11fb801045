package pool

import (
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// reportLag is how long the board may still show tokens at the account that they came from.
const reportLag = 80 * time.Millisecond

// requests are an account's asks for one span that may still be answered.
type requests struct {
	day    Day
	sent   []sentAsk
	misses int // Asks that came to nothing. Each moves the next round on, past an account that may be dead.
}

type sentAsk struct {
	to     Address
	tokens int64
	due    int64 // The part that has not come.
	urgent bool
	until  mesh.Instant
}

func (r *requests) expire(t *cycle) {
	r.sent = slices.DeleteFunc(r.sent, func(s sentAsk) bool {
		if s.until <= t.Now && s.due == s.tokens {
			r.misses = (r.misses + 1) % accounts
		}
		return s.until <= t.Now || r.day != t.day || !t.outlook.reaches(s.to)
	})
	r.day = t.day
}

func (r *requests) received(now mesh.Instant, from mesh.Shard, tokens int64) {
	for i := range r.sent {
		if s := &r.sent[i]; s.to.Shard == from {
			part := min(s.due, tokens)
			s.due -= part
			tokens -= part
			if s.due == 0 {
				s.until = min(s.until, now.Add(reportLag))
			}
		}
	}
}

// due is what is on its way: in all, and of that, what no giver may refuse.
func (r *requests) due() (all, urgent int64) {
	for _, s := range r.sent {
		all = addCapped(all, s.due)
		if s.urgent {
			urgent = addCapped(urgent, s.due)
		}
	}
	return all, urgent
}

// gather asks first for what waiting requests lack, and then for what the next seconds will need.
func (a *Account) gather(t *cycle, s span) {
	r := &a.requests[s]
	r.expire(t)
	all, urgent := r.due()
	lack := t.needs[s] - addCapped(t.quota[s], urgent)
	// Requests that wait are demand too, though they have not been counted yet.
	rate := a.demand.rate + float64(t.needs[today])/memory.Seconds()
	coming := addCapped(t.quota[s], all)
	floor := t.outlook.floor(s, rate)
	if t.inDoubt || rate == 0 && t.Now < a.pressedUntil {
		floor = 0 // A refill now would take tokens that the waiting account is counting on.
	}
	if lack <= 0 && coming >= floor {
		return
	}
	givers := t.Board.givers(t.outlook, s, rank{a.ticket, a.self})
	for _, sent := range r.sent {
		givers[sent.to.index()].lose(sent.tokens)
	}
	start := firstGiver(&givers, a.self) + r.misses
	if lack > 0 {
		got := a.askAround(t, s, &givers, start, lack, a.ticket, spare)
		for _, hard := range []pressure{firm, utmost} {
			got += a.askAround(t, s, &givers, a.self.index()+r.misses, lack-got, a.ticket, hard)
		}
		coming = addCapped(coming, got)
	}
	if coming < floor {
		a.askAround(t, s, &givers, start, t.outlook.target(s, rate)-coming, 0, spare)
	}
}

// askAround asks one account after another for what it offers, and returns how much it asked for.
func (a *Account) askAround(t *cycle, s span, givers *[accounts]giver, start int, want, ticket int64, p pressure) (asked int64) {
	for n := 0; n < accounts && asked < want; n++ {
		i := (start + n) % accounts
		g := &givers[i]
		tokens := min(g[p], want-asked)
		if tokens <= 0 || i == a.self.index() {
			continue
		}
		g.lose(tokens)
		asked += tokens
		t.asks = append(t.asks, Ask{From: a.self, To: addressAt(i), day: t.day, span: s, tokens: tokens, ticket: ticket, inDoubt: t.inDoubt})
		a.requests[s].sent = append(a.requests[s].sent, sentAsk{addressAt(i), tokens, tokens, ticket != 0, t.Now.Add(askLife)})
	}
	return asked
}

// A giver is what the board says that an account could part with, under each pressure.
type giver [pressures]int64

type pressure int

const (
	spare  pressure = iota // What is above its target. Negative if it is below.
	firm                   // All but what it will spend in the next seconds.
	utmost                 // All.
	pressures
)

func (g *giver) lose(tokens int64) {
	for p := range g {
		g[p] -= tokens
	}
}

func (b *Board) givers(o outlook, s span, asker rank) (givers [accounts]giver) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range givers {
		if r := &b.reports[i]; o.reaches(addressAt(i)) {
			quota := r.quota(s, o.day)
			if r.ticket != 0 && (rank{r.ticket, r.From}).compare(asker) < 0 {
				quota = 0
			}
			givers[i] = giver{quota - o.target(s, float64(r.Rate)), quota - whole(float64(r.Rate)*lastSeconds), quota}
		}
	}
	return givers
}

// firstGiver keeps askers from all turning to the same accounts. It lays the
// shortfalls end to end, and the spare tokens beside them at the same length,
// and returns the account that lies beside the start of the asker's shortfall.
func firstGiver(givers *[accounts]giver, asker Address) int {
	var before, short, plenty float64
	for i, g := range givers {
		if i == asker.index() {
			before = short
		}
		short += float64(max(-g[spare], 0))
		plenty += float64(max(g[spare], 0))
	}
	if givers[asker.index()][spare] >= 0 { // The board has not heard of this shortfall, nor perhaps of its rivals'.
		return int(asker.Shard)*mesh.Sites + int(asker.Site)*accounts/mesh.Sites
	}
	skip := before / short * plenty
	for i, g := range givers {
		skip -= float64(max(g[spare], 0))
		if skip < 0 {
			return i
		}
	}
	return 0
}
