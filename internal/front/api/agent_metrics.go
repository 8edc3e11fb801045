package api

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// namedAgents bounds the metric's series. One that will empty the pool is soon among them.
const namedAgents = 20

// agentsWait is the longest that a page of metrics waits for a new sum, before it gives the last.
const agentsWait = 250 * time.Millisecond

// agentMetric shows what GET /v1/pool/usage does, and needs the same right.
const agentMetric = poolMetrics + "agent_spent_tokens"

var agentSpent = prometheus.NewDesc(agentMetric,
	"Today's charges of the agents that have spent most. The series with no agent has all the others'.", []string{"agent"}, nil)

// agentMetrics lets an alert name an agent. Pages are collected one at a time, so it needs no lock.
type agentMetrics struct {
	*agentReport
	day     time.Time
	largest []spender
	summed  int64 // the pool's spent, when largest was last asked for
	settled bool  // it has been asked for twice with that, so it is not from before
}

func (m *agentMetrics) Describe(out chan<- *prometheus.Desc) { out <- agentSpent }

// Collect reads no ledger while nothing is spent, so it wakes no idle shard.
func (m *agentMetrics) Collect(out chan<- prometheus.Metric) {
	day, spent, known := m.server.node.SpentToday()
	if !known {
		return
	}
	if !day.Equal(m.day) {
		m.day, m.largest = day, nil
	}
	if spent > 0 && (spent != m.summed || !m.settled) {
		ctx, cancel := context.WithTimeout(m.server.life, agentsWait)
		defer cancel()
		if all, ok := m.on(ctx, day); ok {
			m.largest, m.summed, m.settled = all[:min(len(all), namedAgents)], spent, spent == m.summed
		}
	}
	for _, agent := range m.largest {
		if metric, err := prometheus.NewConstMetric(agentSpent, prometheus.GaugeValue, float64(agent.Spent), agent.Name); err == nil && agent.Name != "" {
			out <- metric
			spent -= agent.Spent
		}
	}
	out <- prometheus.MustNewConstMetric(agentSpent, prometheus.GaugeValue, float64(max(spent, 0)), "")
}
