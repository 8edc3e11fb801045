package sim

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// capping stands for the policy list. A change of a cap begins at one process, and goes along with every message but an ask.
type capping struct {
	Capped     CapCoverage
	capChanges []*capChange
	capsOnDisk map[*disk]int // how many of them
}

// CapCoverage counts the days on which a cap was all but used up, and the times that all the rest of one was spent at once.
type CapCoverage struct{ TightAgents, TightMatters, SpentAll, SpentAllInAPair int }

type capChange struct {
	id    string
	limit int64
	done  time.Duration // when every process had it, or 0
}

var capIDs = []string{"agent:w", pool.EachAgent, "matter:m", "matter:n"}

// RunWithCaps is Run with edits, reservations and model calls in three shards, under caps that change.
func RunWithCaps(seed uint64, trace io.Writer) (CapCoverage, error) {
	setup := drawSetup(callSeeds + seed)
	setup.Caps, setup.AllShards, setup.Limit = true, false, mesh.Shards*(1e9+int64(seed%1000)*20)
	setup.Docs = []string{docOfMatter("m", pool.LimitShard), docOfMatter("m", 1), docOfMatter("n", 2)}
	w := NewWorld(seed, setup, trace)
	w.capsOnDisk = map[*disk]int{}
	for range 2 + w.rand.IntN(4) {
		w.after(w.spread(10*time.Second), func() {
			w.changeCap(pick(w, capIDs...), pick[int64](w, pool.NoLimit, 0, 1, 1, 1, 1, 1, 1)*(1+w.rand.Int64N(150*w.dearest)))
		})
	}
	_, err := w.runSeed(seed)
	return w.Capped, err
}

func docOfMatter(matter string, shard mesh.Shard) string {
	for n := 0; ; n++ {
		if doc := fmt.Sprintf("%s.d%d", matter, n); mesh.ShardOf(doc) == shard {
			return doc
		}
	}
}

func (w *World) changeCap(id string, limit int64) {
	if p := w.sites[w.anySite()].process; p != nil {
		limit = max(limit, pool.NoLimit)
		w.tracef("%s caps %s at %d", p.name(), id, limit)
		w.capChanges = append(w.capChanges, &capChange{id: id, limit: limit})
		p.hearCaps(len(w.capChanges))
	}
}

// hearCaps brings a process up to so many changes.
func (p *process) hearCaps(count int) {
	w := p.w
	if count <= p.capsHeard {
		return
	}
	for ; p.capsHeard < count; p.capsHeard++ {
		change := w.capChanges[p.capsHeard]
		p.board.Caps.Set(change.id, change.limit, uint64(p.capsHeard+1)*0x9e3779b97f4a7c15)
	}
	w.capsOnDisk[p.disk] = count
	for i, change := range w.capChanges[:count] {
		if change.done == 0 && !slices.ContainsFunc(w.processes, func(q *process) bool { return !q.dead && q.capsHeard <= i }) {
			change.done = w.now
		}
	}
}

func (w *World) withCaps(m message) (arrive func(*process)) {
	count := m.from.capsHeard
	return func(to *process) {
		if m.kind != "ask" {
			to.hearCaps(count)
		}
		m.arrive(to)
	}
}

// capsAtStart has those that were confirmed too, since a node that starts fetches them before it serves.
func (w *World) capsAtStart(d *disk) (count int) {
	for count < len(w.capChanges) && w.capChanges[count].done != 0 {
		count++
	}
	return max(count, w.capsOnDisk[d])
}

// limitAfter is the cap on an agent or a matter, once so many changes have been made.
func (w *World) limitAfter(count int, id string) int64 {
	limits := map[string]int64{id: pool.NoLimit, pool.EachAgent: pool.NoLimit}
	for _, change := range w.capChanges[:count] {
		limits[change.id] = change.limit
	}
	if limits[id] == pool.NoLimit && strings.HasPrefix(id, pool.AgentPrefix) {
		id = pool.EachAgent
	}
	if limits[id] == pool.NoLimit {
		return math.MaxInt64
	}
	return limits[id]
}

func (w *World) highestCapSince(id string, since time.Duration) (highest int64) {
	for count := len(w.capChanges); ; count-- {
		highest = max(highest, w.limitAfter(count, id))
		if count == 0 || w.capChanges[count-1].done != 0 && w.capChanges[count-1].done < since {
			return highest
		}
	}
}

func capsOf(doc, agent string) []string {
	matter, _, _ := strings.Cut(doc, ".")
	return []string{pool.AgentPrefix + agent, pool.MatterPrefix + matter}
}

// auditCaps holds one day's rows against the caps, as auditBudgets does against budgets.
func (w *World) auditCaps(rows []replica.Charge) {
	spent, bounds := map[string]int64{}, map[string][]int64{}
	for _, row := range rows {
		doc, agent, asked := w.originOf(row)
		for _, id := range capsOf(doc, agent) {
			spent[id], bounds[id] = spent[id]+row.Tokens, append(bounds[id], w.highestCapSince(id, asked))
		}
	}
	for _, id := range []string{"agent:w", "agent:x", "matter:m", "matter:n"} {
		switch bound := slices.Min(append(bounds[id], math.MaxInt64)); {
		case spent[id] > bound:
			w.failf("cap: %s has spent %d of %d", id, spent[id], bound)
		case bound-spent[id] >= w.dearest:
		case pool.CapKeyOf(id).IsAgent():
			w.Capped.TightAgents++
		default:
			w.Capped.TightMatters++
		}
	}
}

// leftUnderCaps is what an edit of a document may still cost today, by a process's applied entries.
func (w *World) leftUnderCaps(p *process, doc string) int64 {
	left := int64(math.MaxInt64)
	for _, id := range capsOf(doc, "w") {
		key, room := pool.CapKeyOf(id), w.limitAfter(len(w.capChanges), id)
		for _, shard := range w.shards {
			use := w.call(p, docIn[shard], &pendingRequest{request: &replica.CapUse{Day: p.Clock().Today, Keys: []pool.CapKey{key}}}).CapUse
			if use == nil || use.Unknown {
				return 0
			}
			room -= use.Used[key]
		}
		left = min(left, room)
	}
	return left
}

// expectToSpendCap leaves idle room with other accounts, and then sends one edit that costs all that is left.
func (w *World) expectToSpendCap(sites mesh.SiteSet) {
	anyOf := func() *process { return w.sites[pick(w, slices.Collect(sites.All())...)].process }
	spend := func(p *process, doc string, tokens int64) replica.Answer {
		read := w.call(p, doc, &pendingRequest{request: &replica.Read{Doc: doc}})
		if read.Err != nil {
			return read
		}
		return w.call(p, doc, w.composeOn(w.docs[doc].texts[read.Version], doc, w.newID(), tokens).pending())
	}
	for range 3 {
		spend(anyOf(), pick(w, w.setup.Docs...), 1)
	}
	w.run(time.Second)
	p, doc := anyOf(), pick(w, w.setup.Docs...)
	left := w.leftUnderCaps(p, doc)
	if w.failure != nil || left <= 0 || left > w.allotted()/2 {
		return
	}
	w.tracef("%s spends the last %d tokens under the caps", p.name(), left)
	switch answer := spend(p, doc, left); {
	case answer.Err != nil && w.leftUnderCaps(p, doc) >= left:
		w.failf("stranded: %s cannot spend the %d tokens that are left under the caps: %v%s", p.name(), left, answer.Err, w.describe())
	case sites == mesh.Everyone:
		w.Capped.SpentAll++
	default:
		w.Capped.SpentAllInAPair++
	}
}
