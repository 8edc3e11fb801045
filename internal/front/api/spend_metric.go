package api

import (
	"bytes"
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

const (
	// agentsInMetrics bounds the series of one scrape.
	agentsInMetrics = 50
	// agentsEvery keeps frequent scrapes from loading the shards, which each sum asks.
	agentsEvery = 10 * time.Second
	// agentsLast is how long a sum is given. Each scrape gets the one that an earlier scrape began.
	agentsLast = 5 * time.Minute
)

// agentsMetric is today's spend by agent, as Prometheus text.
type agentsMetric struct {
	made time.Time
	text []byte
}

// newAgentsMetric never keeps a scrape waiting, least of all while a site is down.
func (s *server) newAgentsMetric() *recent[agentsMetric] {
	return &recent[agentsMetric]{find: s.findAgentsMetric, lasts: agentsEvery, found: time.Unix(0, 0)}
}

// findAgentsMetric is empty while the sum cannot be had.
func (s *server) findAgentsMetric() agentsMetric {
	ctx, cancel := context.WithTimeout(s.life, answerWithin)
	defer cancel()
	pool, err := tokens.PoolOp.Do(s.reading(ctx), time.Time{})
	if err != nil {
		return agentsMetric{}
	}
	agents, _ := s.agents.of(ctx, pool.Day, s.readAgents)
	return agentsMetric{time.Now(), agentsAsText(agents)}
}

// agentsAsText takes the largest first.
func agentsAsText(agents []spender) []byte {
	registry, spent := prometheus.NewRegistry(), prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "quillmesh_pool_agent_spent_tokens",
		Help: "Today's charges in the whole cluster, of the 50 agents that have the most.",
	}, []string{"agent"})
	registry.MustRegister(spent)
	for _, agent := range agents[:min(len(agents), agentsInMetrics)] {
		if agent.Name == "" || agent.Spent == 0 { // People's edits have a row too.
			continue
		}
		if series, err := spent.GetMetricWithLabelValues(agent.Name); err == nil { // A label must be UTF-8.
			series.Set(float64(agent.Spent))
		}
	}
	var text bytes.Buffer
	families, _ := registry.Gather() // Neither can fail, with one valid gauge and a buffer.
	for _, family := range families {
		_, _ = expfmt.MetricFamilyToText(&text, family)
	}
	return text.Bytes()
}

// writeAgentsMetric is only for a caller who may ask GET /v1/pool/usage. The sums have every document, so they would show what is behind a wall.
func (s *server) writeAgentsMetric(c *call) {
	if c.who.permit(toReadAll, "") != nil {
		return
	}
	if latest := s.agentsMetric.get(); time.Since(latest.made) < agentsLast {
		c.w.Write(latest.text)
	}
}
