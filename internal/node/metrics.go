package node

import (
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quillmesh.dev/quillmesh/internal/node/placement"
)

// Metrics reads the node's state when it is scraped, so it costs an edit nothing.
func (n *Node) Metrics() prometheus.Collector { return collector{n} }

type collector struct{ *Node }

const readyHelp = "Whether this node has caught up and may answer."

// Describe names one metric, which is enough for a registry to know the collector by.
func (collector) Describe(out chan<- *prometheus.Desc) {
	out <- prometheus.NewDesc("quillmesh_ready", readyHelp, nil, nil)
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	m := meter(out)
	m.gauge("ready", readyHelp, one(c.KeepsUp()))
	m.gauge("audit_log_incomplete", "Whether this node has yet to fetch some of the audit log.", one(!c.audit.Current()))
	for _, node := range c.describeNodes(c.directory.Layout())[1:] {
		id := node.Site + "/" + node.Node
		m.gauge("peer_up", "Whether another node answers.", one(node.Up), "peer", id)
		m.gauge("peer_relayed", "Whether it is reached only through a third.", one(node.Relayed), "peer", id)
		m.gauge("peer_round_trip_seconds", "The direct link's round trip.", node.RoundTripMS/1000, "peer", id)
	}
	if today, complete := c.board.Totals(c.clock.Today()); complete {
		m.gauge("pool_limit_tokens", "Today's limit.", float64(today.Limit))
		m.gauge("pool_spent_tokens", "Today's charges, as this site knows them.", float64(today.Spent))
		m.gauge("pool_held_tokens", "Today's open reservations.", float64(today.Held))
	}
	m.counter("requests_passed_on_total", "Requests that another site has taken in the place of this one.", c.passed.Load())
	c.collectShards(m)
	c.collectWork(m)
	c.collectBudget(m)
	c.collectShipping(m)
}

func (c collector) collectBudget(m meter) {
	memory, disk := c.budget.describeMemory(), c.budget.describeDisk()
	m.gauge("memory_budget_bytes", "The most that this node should have resident.", float64(memory.BudgetBytes))
	for _, share := range memory.Shares {
		m.gauge("memory_used_bytes", "What a part of the node uses of its share of the budget.", float64(share.UsedBytes), "share", share.Name)
		m.gauge("memory_limit_bytes", "A part's share of the budget.", float64(share.LimitBytes), "share", share.Name)
	}
	m.gauge("scrub_seconds", "How long the node has been clearing erased text out of its files, or 0.", c.disk.Scrubbing().Seconds())
	m.gauge("overdue_damaged_stores", "Stores that were set aside over five minutes ago, and may hold erased text.",
		float64(len(c.overdueLeftovers.get())))
	m.gauge("disk_free_bytes", "Free space on the disk that holds the data.", float64(disk.FreeBytes))
	m.gauge("disk_reserve_bytes", "With less than this free, the node refuses edits.", float64(disk.ReserveBytes))
}

func (c collector) collectShards(m meter) {
	states := map[string]int{"recovering": 0, "waiting": 0, "backfilling": 0, "live": 0}
	lag := map[string]int64{}
	var staleness, quota int64
	var docs int
	shards, _ := c.describeHere(c.life, struct{}{})
	for _, s := range shards {
		states[s.State]++
		staleness, quota, docs = max(staleness, s.StalenessMS), quota+s.Quota, docs+s.Docs
		for site, entries := range s.Lag {
			lag[site] += entries
		}
	}
	const waiting = "Shards hosted here that take no edits, even through another site."
	if wait := c.writesWait(shards); wait != nil {
		m.gauge("writes_waiting_shards", waiting, float64(wait.Shards),
			"waits_for", "paid_edits_stopped", "override_risk", strings.Join(wait.For, ", "), strconv.FormatBool(wait.PaidEditsStopped), string(wait.Override.Risk))
	} else {
		m.gauge("writes_waiting_shards", waiting, 0, "waits_for", "paid_edits_stopped", "override_risk", "", "", "")
	}
	for state, count := range states {
		m.gauge("replicas", "Replicas hosted here.", float64(count), "state", state)
	}
	for site, entries := range lag {
		m.gauge("lag_entries", "Committed entries that another site lacks.", float64(entries), "site", site)
	}
	m.gauge("staleness_seconds", "The worst staleness of a replica here.", (time.Duration(staleness) * time.Millisecond).Seconds())
	m.gauge("pool_quota_tokens", "What the replicas here may spend without asking.", float64(quota))
	m.gauge("documents_in_memory", "Documents loaded here.", float64(docs))
}

// collectWork sums the running replicas' counters. A sum falls when one stops, which Prometheus takes for a restart.
func (c collector) collectWork(m meter) {
	var applied, viewChanges, checkpoints, sent, installed, pulled uint64
	var snapshotBytes, checkpointBytes int
	for shard := range placement.All.Each() {
		if h := c.replicas.Running(shard); h != nil {
			s := h.Condition()
			applied, viewChanges, checkpoints = applied+s.Applied.Sum(), viewChanges+s.ViewChanges, checkpoints+s.Checkpoints
			sent, installed = sent+s.SnapshotsSent, installed+s.SnapshotsInstalled
			pulled += uint64(s.PulledChunkBytes)
			snapshotBytes, checkpointBytes = max(snapshotBytes, s.LastSnapshotBytes, s.InstalledSnapshotBytes), max(checkpointBytes, s.LastCheckpointBytes)
		}
	}
	m.counter("entries_applied_total", "Log entries that the replicas here reflect.", applied)
	m.counter("meetings_total", "View changes of the replicas here.", viewChanges)
	m.counter("checkpoints_total", "Checkpoints written.", checkpoints)
	m.counter("snapshots_sent_total", "Snapshots sent to other sites.", sent)
	m.counter("snapshots_installed_total", "Snapshots installed from other sites.", installed)
	m.counter("chunk_bytes_pulled_total", "Bytes of texts, history and large edits fetched from other sites.", pulled)
	m.gauge("snapshot_bytes", "The largest of the replicas' latest snapshots, sent or installed, without the chunks that it lists.", float64(snapshotBytes))
	m.gauge("checkpoint_bytes", "The largest of the replicas' latest checkpoints.", float64(checkpointBytes))
}

type meter chan<- prometheus.Metric

// gauge takes the labels' names, and then their values.
func (m meter) gauge(name, help string, value float64, label ...string) {
	half := len(label) / 2
	desc := prometheus.NewDesc("quillmesh_"+name, help, label[:half], nil)
	if metric, err := prometheus.NewConstMetric(desc, prometheus.GaugeValue, value, label[half:]...); err == nil {
		m <- metric
	}
}

func (m meter) counter(name, help string, value uint64) {
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("quillmesh_"+name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// SpentToday is what this site's shards last reported. It asks none of them.
func (n *Runtime) SpentToday() (day time.Time, tokens int64, known bool) {
	today := n.clock.Today()
	totals, known := n.board.Totals(today)
	return today.Start(n.Period()), totals.Spent, known
}
