package api

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/identity/auth"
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

// spenderOf names whoever used an ID. With security, that is the name of the only credentials that may
// use it, whatever the client has put after that name.
func (s *server) spenderOf(id string) string {
	if s.Verifier != nil {
		return auth.OwnerOf(id)
	}
	// A client adds "/<run>" to its name, to count afresh each time it starts.
	if name, _, hasRun := strings.Cut(id, "/"); hasRun {
		return name
	}
	return document.WriterOf(id)
}

func (s *server) sumAgents(day time.Time) {
	began, spent := time.Now(), map[string]int64{}
	_, err := tokens.ChargesOp.Do(s.reading(s.life), tokens.LedgerQuery{At: day, Visit: func(charge tokens.Charge) error {
		name := s.agentOf(charge)
		if _, known := spent[name]; !known && len(spent) >= countedAgents {
			name = ""
		}
		spent[name] += charge.Tokens
		return nil
	}})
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
