package main

import (
	"math"
	"os"
	"path/filepath"
	"testing"
)

func TestTheDocumentShowsTheCommittedResults(t *testing.T) {
	files, err := renderReport(*resultsDir, *docsDir)
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range files {
		if got, err := os.ReadFile(filepath.Join(*docsDir, name)); err != nil || string(got) != want {
			t.Errorf(`%s does not match the results: run "go run . report" (%v)`, name, err)
		}
	}
}

func TestATargetIsMetOnlyByEveryRun(t *testing.T) {
	for _, c := range []struct {
		bound
		runs sample
		want string
	}{
		{atMost(5), sample{values: []float64{1, 2, 5}}, "met"},
		{atMost(5), sample{values: []float64{1, 2, math.Inf(1)}}, "**not in every run**"},
		{atMost(5), sample{values: []float64{1, 2}, failed: 1}, "**not in every run**"},
		{atMost(5), sample{values: []float64{1, 6, 7}}, "**missed**"},
		{atMost(5), sample{failed: 3}, "**missed**"},
		{atMost(5), sample{}, "not measured"},
		{atLeast(5), sample{values: []float64{5, 6, 7}}, "met"},
		{atLeast(5), sample{values: []float64{1, 4, 7}}, "**missed**"},
	} {
		if got := c.judge(c.runs); got != c.want {
			t.Errorf("%v against %v: got %s, want %s", c.runs, c.bound, got, c.want)
		}
	}
}
