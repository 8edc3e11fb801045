package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
	"quillmesh.dev/quillmesh/internal/ops/spend"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

type usageAnswer struct {
	poolAnswer
	Sites  []spender `json:"sites"`
	Agents []spender `json:"agents" jsonschema:"the largest 1,000, by credential name, or without security by the writers of their edit IDs; may lag behind spent. Whoever is outside a restricted matter gets the charges of all such matters under no name"`
}

type spender struct {
	Name  string `json:"name"`
	Spent int64  `json:"spent"`
}

const (
	shownAgents   = 1000
	countedAgents = 100_000
	// restFactor keeps the adding up of a long ledger to a twentieth of a core.
	restFactor = 20
)

func (s *server) usage(c *call) error {
	day, err := c.day()
	if err != nil {
		return err
	}
	ctx, cancel := c.req.Deadline()
	defer cancel()
	pool, err := tokens.PoolOp.Do(&c.req, day)
	if err != nil {
		return err
	}
	agents, known := s.agentsFor(c.who).on(ctx, pool.Day)
	answer := usageAnswer{poolAnswer: poolOf(pool), Agents: agents}
	answer.Stale = answer.Stale || !known
	for _, site := range slices.Sorted(maps.Keys(pool.SpentBySite)) {
		answer.Sites = append(answer.Sites, spender{site, pool.SpentBySite[site]})
	}
	return c.reply(answer)
}

// agentReport is what each agent has spent, as one kind of reader may see it.
type agentReport struct {
	server *server
	reader *auth.Grant // nil sees all
	totals agentTotals
	pages  *metricsPages
}

func (s *server) newAgentReport(reader *auth.Grant) *agentReport {
	report, registry := &agentReport{server: s, reader: reader}, prometheus.NewRegistry()
	registry.MustRegister(&agentMetrics{agentReport: report})
	report.pages = newMetricsPages(registry)
	return report
}

// agentsFor is for a caller who may read the whole pool's figures. Callers share two reports, since each costs a pass over the ledger.
func (s *server) agentsFor(who caller) *agentReport {
	if who.access.SeesEveryCharge(who.grant()) {
		return s.allAgents
	}
	return s.openAgents
}

func (r *agentReport) on(ctx context.Context, day time.Time) (agents []spender, known bool) {
	return r.totals.of(ctx, day, func(day time.Time) (map[string]int64, error) {
		return r.server.spentBy(r.server.reading(r.server.life), day, tokens.SpendQuery{Reader: r.reader})
	})
}

// agentTotals adds ledgers up by agent, one at a time.
type agentTotals struct {
	mu            sync.Mutex
	last, running *agentSum
	restUntil     time.Time
}

// agentSum may be read once it is done.
type agentSum struct {
	day    time.Time
	done   chan struct{}
	agents []spender
	err    error
}

// of waits for a new sum of a day. If the last sum is that day's too, it waits only briefly, and otherwise gives that one.
func (t *agentTotals) of(ctx context.Context, day time.Time, read func(time.Time) (map[string]int64, error)) (agents []spender, known bool) {
	for ctx.Err() == nil {
		var impatient <-chan time.Time
		t.mu.Lock()
		if t.last != nil && t.last.day.Equal(day) {
			agents, known, impatient = t.last.agents, true, time.After(time.Second/2)
		}
		if t.running == nil && (!known || time.Now().After(t.restUntil)) {
			t.running = &agentSum{day: day, done: make(chan struct{})}
			go t.addUp(t.running, read)
		}
		sum := t.running
		t.mu.Unlock()
		if sum == nil {
			break
		}
		select {
		case <-sum.done:
			if sum.day.Equal(day) && sum.err == nil {
				return sum.agents, true
			} else if sum.day.Equal(day) {
				return agents, known
			}
		case <-impatient:
			return agents, known
		case <-ctx.Done():
		}
	}
	return agents, known
}

// spentBy adds up, by agent, the day's charges that a query picks.
func (s *server) spentBy(request *dispatch.Request, day time.Time, query tokens.SpendQuery) (spent map[string]int64, _ error) {
	spent = map[string]int64{}
	query.Query, query.Secure = spend.Query{Days: []time.Time{day}, By: spend.Grouping{Agent: true}, Limit: csvPage}, s.Verifier != nil
	for {
		page, err := tokens.SpendOp.Do(request, query)
		for _, row := range page.Rows {
			if len(spent) >= countedAgents {
				row.Agent = ""
			}
			spent[row.Agent] += row.Tokens
		}
		if query.After = page.Next; page.Next == "" {
			return spent, err
		}
	}
}

func (t *agentTotals) addUp(sum *agentSum, read func(time.Time) (map[string]int64, error)) {
	began := time.Now()
	spent, err := read(sum.day)
	var agents []spender
	for name, tokens := range spent {
		agents = append(agents, spender{name, tokens})
	}
	slices.SortFunc(agents, func(a, b spender) int { return cmp.Or(cmp.Compare(b.Spent, a.Spent), cmp.Compare(a.Name, b.Name)) })
	sum.agents, sum.err = slices.Clone(agents[:min(len(agents), shownAgents)]), err

	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.last = sum
	}
	close(sum.done)
	t.running, t.restUntil = nil, time.Now().Add(restFactor*time.Since(began))
}
