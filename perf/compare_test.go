package main

import (
	"strings"
	"testing"
)

func TestAComparisonGivesMediansWorstRunsAndFailures(t *testing.T) {
	all := results{}
	for _, line := range []string{
		"subject=baseline ok=true rate=100 ack_p99_ms=4", "subject=baseline ok=true rate=80 ack_p99_ms=2", "subject=baseline ok=true rate=120 ack_p99_ms=10",
		"subject=final ok=true rate=50 ack_p99_ms=8", "subject=final ok=false rate=20 ack_p99_ms=never", "subject=final ok=true rate=60 ack_p99_ms=6",
	} {
		all["hot"] = append(all["hot"], parseRow(line))
	}
	table, err := all.comparison([]job{{name: "hot", figures: "rate ack_p99_ms node_cores"}})
	for _, want := range []string{
		markdownRow("hot rate", "100", "50", "0.50", "80", "20", "0.25"),
		markdownRow("hot ack_p99_ms", "4", "8", "2.00", "10", "never", ""),
		markdownRow("hot node_cores", "none", "none", "", "none", "none", ""),
	} {
		if !strings.Contains(table, want) {
			t.Errorf("no row %q in\n%s", want, table)
		}
	}
	if err == nil || !strings.Contains(err.Error(), "0 runs of the base and 1 of the tree") {
		t.Errorf("the error is %v", err)
	}
}
