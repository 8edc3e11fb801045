package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
)

const durationsFile = "internal/check/runner/durations.txt"

// durations are seconds, by test or job. They only order and batch the jobs, so a wrong one costs only time.
type durations map[string]float64

const (
	quickSeconds   = 1 // A short test that starts no node and takes less is not recorded.
	unknownSeconds = 30
)

// guess is for a test with no record.
func guess(clustered, long bool) float64 {
	switch {
	case clustered && long:
		return unknownSeconds
	case clustered:
		return 5
	}
	return quickSeconds / 4.0
}

func readDurations() (durations, error) {
	content, err := os.ReadFile(durationsFile)
	if err != nil {
		return nil, err
	}
	recorded := durations{}
	for line := range strings.Lines(string(content)) {
		name, seconds, _ := strings.Cut(strings.TrimSpace(line), "\t")
		if recorded[name], err = strconv.ParseFloat(seconds, 64); err != nil {
			return nil, fmt.Errorf("%s: %w", durationsFile, err)
		}
	}
	return recorded, nil
}

// update writes the file anew. After a run of everything, it forgets the tests that are gone.
func (d durations) update(took durations, everything bool) error {
	if everything {
		clear(d)
	}
	maps.Copy(d, took)
	var content []byte
	for _, name := range slices.Sorted(maps.Keys(d)) {
		content = fmt.Appendf(content, "%s\t%.1f\n", name, max(0.1, d[name]))
	}
	return os.WriteFile(durationsFile, content, 0o644)
}
