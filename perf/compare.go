package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// compare plays plain Peak, Peak on the real contract, and Hot on the two builds in turn, each time on an empty cluster, and prints how they differ.
func compare() error {
	jobs := chosen([]job{
		{name: "peak", args: "peak --plain --warm-up 20s --duration " + duration.String(), figures: steadyFigures},
		{name: "contract", args: "peak --warm-up 20s --duration " + duration.String(), figures: steadyFigures + " structure_p99_ms clause_p99_ms to_check_p99_ms"},
		{name: "hot", args: "hot --rate 8000 --warm-up 5s --duration " + duration.String(), figures: steadyFigures},
	})
	for run := range *runs {
		// Neither build always follows the other's writes to the disk.
		order := []string{baseline, final}
		if run%2 == 1 {
			slices.Reverse(order)
		}
		for _, j := range jobs {
			j.args += fmt.Sprint(" --seed ", run+1)
			for _, build := range order {
				dir := filepath.Join(*workDir, "cluster")
				if err := errors.Join(j.playIn(dir, build, anyCores), os.RemoveAll(dir)); err != nil {
					return err
				}
			}
		}
	}
	all, err := readResults(os.DirFS(*resultsDir))
	if err != nil {
		return err
	}
	table, err := all.comparison(jobs)
	fmt.Print(table)
	return err
}

// comparison has a row for each figure. It fails if any run did.
func (all results) comparison(jobs []job) (table string, err error) {
	table = markdownRow("", "base, median", "tree, median", "tree / base", "base, worst", "tree, worst", "tree / base") + rule(7)
	for _, j := range jobs {
		for _, name := range strings.Fields(j.figures) {
			base, tree := all.sample(j.name, baseline, name), all.sample(j.name, final, name)
			worst := sample.most
			if name == "rate" {
				worst = sample.least
			}
			table += markdownRow(slices.Concat([]string{j.name + " " + name}, beside(base, tree, sample.median), beside(base, tree, worst))...)
		}
		if base, tree := all.sample(j.name, baseline, "rate").failed, all.sample(j.name, final, "rate").failed; base+tree > 0 {
			err = errors.Join(err, fmt.Errorf("%s: %d runs of the base and %d of the tree failed a check or did not finish", j.name, base, tree))
		}
	}
	return table, err
}

// beside gives one figure of each build, and their ratio.
func beside(base, tree sample, of func(sample) float64) []string {
	cells := []string{"none", "none", ""}
	for i, s := range []sample{base, tree} {
		if len(s.values) > 0 {
			cells[i] = figure(of(s))
		}
	}
	if len(base.values) > 0 && len(tree.values) > 0 {
		if ratio := of(tree) / of(base); ratio > 0 && !math.IsInf(ratio, 0) {
			cells[2] = fmt.Sprintf("%.2f", ratio)
		}
	}
	return cells
}
