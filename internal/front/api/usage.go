package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/ops/spend"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

type usageAnswer struct {
	poolAnswer
	Sites  []spender `json:"sites"`
	Agents []spender `json:"agents" jsonschema:"the largest 1,000, by credential name, or without security by the writers of their edit IDs; may lag behind spent"`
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
	answer := usageAnswer{poolAnswer: poolOf(pool), Agents: s.spentByAgent(ctx, pool.Day)}
	for _, site := range slices.Sorted(maps.Keys(pool.SpentBySite)) {
		answer.Sites = append(answer.Sites, spender{site, pool.SpentBySite[site]})
	}
	return c.reply(answer)
}

// agentTotals is the last sum of a ledger by agent. One sum runs at a time.
type agentTotals struct {
	mu        sync.Mutex
	day       time.Time
	agents    []spender
	summing   chan struct{}
	restUntil time.Time
}

// spentByAgent waits briefly for a new sum, and otherwise gives the last one.
func (s *server) spentByAgent(ctx context.Context, day time.Time) []spender {
	t := s.agents
	t.mu.Lock()
	if t.summing == nil && (time.Now().After(t.restUntil) || !t.day.Equal(day)) {
		t.summing = make(chan struct{})
		go s.sumAgents(day)
	}
	summing := t.summing
	t.mu.Unlock()
	if summing != nil {
		select {
		case <-summing:
		case <-time.After(time.Second / 2):
		case <-ctx.Done():
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.day.Equal(day) {
		return nil
	}
	return t.agents
}

func (s *server) readAgents(day time.Time) (spent map[string]int64, _ error) {
	spent = map[string]int64{}
	query := tokens.SpendQuery{Query: spend.Query{Days: []time.Time{day}, By: spend.Grouping{Agent: true}, Limit: csvPage}, Secure: s.Verifier != nil}
	for {
		page, err := tokens.SpendOp.Do(s.reading(s.life), query)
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

func (s *server) sumAgents(day time.Time) {
	began := time.Now()
	spent, err := s.readAgents(day)
	var agents []spender
	for name, tokens := range spent {
		agents = append(agents, spender{name, tokens})
	}
	slices.SortFunc(agents, func(a, b spender) int { return cmp.Or(cmp.Compare(b.Spent, a.Spent), cmp.Compare(a.Name, b.Name)) })

	t := s.agents
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		t.day, t.agents = day, slices.Clone(agents[:min(len(agents), shownAgents)])
	}
	close(t.summing)
	t.summing, t.restUntil = nil, time.Now().Add(restFactor*time.Since(began))
}
