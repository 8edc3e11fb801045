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
	case len(s.values) == 0 && s.failed == 0:
		return "not measured"
	case len(s.values) == 0 || !b.holds(s.median()):
		return "**missed**"
	case s.failed > 0 || !b.holds(s.least()) || !b.holds(s.most()):
		return "**not in every run**"
	}
	return "met"
}

var targets = map[string][]target{
	"peak": {
		{"acknowledged, p50, ms", "peak", "ack_p50_ms", bound{}},
		{"acknowledged, p99, ms", "peak", "ack_p99_ms", atMost(5)},
		{"seen at the other sites, p99, ms", "peak", "visible_p99_ms", atMost(10)},
		{"cores", "peak", "node_cores", bound{}},
		{"with TLS: acknowledged, p99, ms", "secure", "ack_p99_ms", atMost(5)},
		{"with TLS: seen, p99, ms", "secure", "visible_p99_ms", atMost(10)},
		{"with TLS: cores", "secure", "node_cores", bound{}},
		{"cores when idle", "idle", "idle_cores", bound{}},
		{"a site killed: the others' p99, ms", "kill", "ack_p99_ms", atMost(10)},
		{"the same: longest gap, ms", "kill", "longest_gap_ms", atMost(500)},
		{"a site paused: the others' p99, ms", "pause", "ack_p99_ms", atMost(10)},
		{"the same: longest gap, ms", "pause", "longest_gap_ms", atMost(500)},
		{"the pool runs dry: tokens over its limit", "dry-pool", "tokens_over", atMost(0)},
		{"the same: spent, %", "dry-pool", "spent_percent", atLeast(99.9)},
	},
	"day": {
		{"a merge's p99, ms", "day", "ack_p99_ms", atMost(10)},
		{"`if_unchanged`, p99, ms", "day", "if_unchanged_p99_ms", atMost(100)},
		{"a search's p99, ms", "day", "search_p99_ms", atMost(20)},
		{"naming a version, ms", "day", "name_p99_ms", bound{}},
		{"a redline, ms", "day", "redline_p99_ms", bound{}},
		{"cores", "day", "node_cores", atMost(1.5)},
	},
	"hot": {
		{"20,000 edits/s: p99, ms", "warm", "ack_p99_ms", atMost(15)},
		{"the same: cores", "warm", "node_cores", bound{}},
		{"50,000 offered: acknowledged a second", "hot", "rate", bound{}},
		{"the same: p99, ms", "hot", "ack_p99_ms", atMost(25)},
		{"the same: cores", "hot", "node_cores", bound{}},
		{"80,000 offered: acknowledged a second", "flood", "rate", atLeast(80_000)},
	},
	"firm": {
		{"acknowledged a second", "firm", "rate", bound{}},
		{"p50, ms", "firm", "ack_p50_ms", bound{}},
		{"p99, ms", "firm", "ack_p99_ms", atMost(25)},
		{"cores", "firm", "node_cores", bound{}},
	},
	"catch-up": {
		{"its own copy is current in, ms", "stale-disk", "caught_up_ms", atMost(3000)},
		{"the others' p99 meanwhile, ms", "stale-disk", "ack_p99_ms", atMost(25)},
		{"live heap, MB", "stale-disk", "live_heap_mb", atMost(80)},
		{"resident above an idle node's, MB", "stale-disk", "resident_above_idle_mb", bound{}},
	},
}
