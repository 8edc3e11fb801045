package main

import "github.com/dustin/go-humanize"

// A target is one row of the document's tables.
type target struct {
	what         string
	file, figure string
	bound        bound
}

// A bound is a limit from above or below. The zero bound is for a figure that is only shown.
type bound struct {
	words string
	limit float64
}

func atMost(x float64) bound  { return bound{"≤", x} }
func atLeast(x float64) bound { return bound{"≥", x} }

func (b bound) String() string {
	if b.words == "" {
		return ""
	}
	return b.words + " " + humanize.Commaf(b.limit)
}

func (b bound) holds(x float64) bool { return x == b.limit || x < b.limit == (b.words == "≤") }

// judge says "met" only if every run met the target and passed its checks.
func (b bound) judge(s sample) string {
	switch {
	case b.words == "":
		return ""
	case len(s.values) == 0 || !b.holds(s.median()):
		return "**missed**"
	case s.failed > 0 || !b.holds(s.least()) || !b.holds(s.most()):
		return "**not in every run**"
	}
	return "met"
}

var targets = map[string][]target{
	"peak": {
		{"acknowledgement p50, ms", "peak", "ack_p50_ms", bound{}},
		{"acknowledgement p99, ms", "peak", "ack_p99_ms", atMost(5)},
		{"acknowledgement p99.9, ms", "peak", "ack_p999_ms", atMost(20)},
		{"slowest acknowledgement, through purges and snapshots, ms", "peak", "ack_max_ms", atMost(10)},
		{"seen at the other sites, p99, ms", "peak", "visible_p99_ms", atMost(25)},
		{"cores a node", "peak", "node_cores", atMost(0.45)},
		{"the load's own lateness, p99, ms", "peak", "late_p99_ms", bound{}},
		{"cores a node when idle", "idle", "idle_cores", atMost(0.02)},
	},
	"day": {
		{"acknowledgement p99, ms", "day", "ack_p99_ms", atMost(10)},
		{"a search's p99, ms", "day", "search_p99_ms", atMost(20)},
		{"cores a node", "day", "node_cores", atMost(2)},
	},
	"failure": {
		{"killed: p99, ms", "kill", "ack_p99_ms", atMost(10)},
		{"paused: p99, ms", "pause", "ack_p99_ms", atMost(10)},
		{"silently cut off: p99, ms", "cut", "ack_p99_ms", atMost(10)},
		{"slow disk: p99, ms", "slow-disk", "ack_p99_ms", atMost(10)},
		{"killed: longest gap, ms", "kill", "longest_gap_ms", atMost(500)},
		{"paused: longest gap, ms", "pause", "longest_gap_ms", atMost(500)},
		{"silently cut off: longest gap, ms", "cut", "longest_gap_ms", atMost(500)},
		{"slow disk: longest gap, ms", "slow-disk", "longest_gap_ms", atMost(500)},
	},
	"hot": {
		{"15,000 edits/s offered: acknowledged a second", "warm", "rate", bound{}},
		{"15,000 edits/s offered: p99, ms", "warm", "ack_p99_ms", atMost(25)},
		{"15,000 edits/s offered: edits/s for each core", "warm", "rate/node_cores", atLeast(25_000)},
		{"50,000 edits/s offered: acknowledged a second", "hot", "rate", bound{}},
		{"50,000 edits/s offered: p99, ms", "hot", "ack_p99_ms", atMost(25)},
		{"50,000 edits/s offered: edits/s for each core", "hot", "rate/node_cores", atLeast(25_000)},
	},
	"overload": {
		{"the ceiling, edits/s", "ceiling", "ceiling", atLeast(50_000)},
		{"at the ceiling: edits/s for each core", "ceiling", "rate/node_cores", atLeast(25_000)},
		{"100,000 edits/s offered: acknowledged a second", "overload", "rate", bound{}},
		{"meanwhile: resident, MB", "overload", "resident_mb", bound{}},
		{"afterwards: latency is back in, ms", "overload", "recovered_ms", atMost(5000)},
	},
	"catch-up": {
		{"stale disk: identical and not stale in, ms", "stale-disk", "caught_up_ms", atMost(3000)},
		{"empty disk, retired: the same, ms", "empty-disk", "caught_up_ms", atMost(3000)},
		{"stale disk: the others' p99 meanwhile, ms", "stale-disk", "ack_p99_ms", atMost(25)},
		{"empty disk: the others' p99 meanwhile, ms", "empty-disk", "ack_p99_ms", atMost(25)},
		{"live heap, MB", "stale-disk", "live_heap_mb", atMost(50)},
		{"resident above an idle node's, MB", "stale-disk", "resident_above_idle_mb", atMost(150)},
		{"copied to the site, MB", "stale-disk", "snapshot_mb", bound{}},
	},
	"dry-pool": {
		{"tokens over the limit", "dry-pool", "tokens_over", atMost(0)},
		{"spent, %", "dry-pool", "spent_percent", atLeast(99.9)},
		{"spent at the first 429, %", "dry-pool", "first_429_percent", atLeast(99)},
		{"change in the editors' p99, ms (we read \"unchanged\" as 1 ms)", "dry-pool", "ack_p99_ms-editors_p99_before_ms", atMost(1)},
		{"the agents' last edits, p90, ms", "dry-pool", "last_edits_p90_ms", atMost(10)},
		{"refusals from the empty pool, p99, ms", "dry-pool", "refusal_p99_ms", atMost(5)},
	},
	"neighbours": {
		{"p99 alone, before them", "neighbours", "ack_p99_ms", bound{}},
		{"5,000 watchers at one site", "neighbours", "watchers_adds_ms", atMost(10)},
		{"16 MiB pastes", "paste", "paste_adds_ms", atMost(10)},
		{"replace-all in 500 places", "neighbours", "replace_all_adds_ms", atMost(10)},
		{"400 agents in one sentence", "neighbours", "one_sentence_adds_ms", atMost(10)},
		{"a stream of full reads", "neighbours", "full_reads_adds_ms", atMost(10)},
	},
}
