package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// generated finds a table in the document, between two comments that name it.
var generated = regexp.MustCompile(`(?s)<!-- table (\S+) -->\n.*?<!-- end -->`)

// writeReport leaves the document's prose as it is.
func writeReport() error {
	files, err := renderReport(*resultsDir, *docsDir)
	for name, content := range files {
		if err == nil {
			err = os.WriteFile(filepath.Join(*docsDir, name), []byte(content), 0o644)
		}
	}
	return err
}

// renderReport returns the document and its plots, by their paths within docs.
func renderReport(resultsDir, docsDir string) (map[string]string, error) {
	all, err := readResults(os.DirFS(resultsDir))
	if err != nil {
		return nil, err
	}
	document, err := os.ReadFile(filepath.Join(docsDir, "performance.md"))
	if err != nil {
		return nil, err
	}
	tables := all.tables()
	files := all.plots()
	files["performance.md"] = generated.ReplaceAllStringFunc(string(document), func(old string) string {
		name := generated.FindStringSubmatch(old)[1]
		return fmt.Sprintf("<!-- table %s -->\n%s<!-- end -->", name, tables[name])
	})
	return files, nil
}

func (all results) tables() map[string]string {
	tables := map[string]string{
		"etcd": all.table("site", "etcd", []string{"varnholm", "kestrel-bay", "northmoor"},
			"ack_p50_ms: p50, ms", "ack_p99_ms: p99, ms"),
		"etcd-kill": all.table("site", "etcd-kill", []string{"varnholm", "northmoor"},
			"ack_p50_ms: p50, ms", "ack_p99_ms: p99, ms", "longest_gap_ms: longest gap, ms"),
		"hocuspocus": all.table("edits/s offered", "hocuspocus", []string{"2000", "3000", "4000"},
			"rate: acknowledged", "ack_p50_ms: p50, ms", "ack_p99_ms: p99, ms", "node_cores: cores"),
		"engines": all.table("engine", "engines", []string{"quillmesh", "loro", "yjs"},
			"edits: edits made", "rate: edits/s", "resident_mb: resident, MB", "snapshot_mb: snapshot, MB", "load_ms: load, ms"),
	}
	for name, list := range targets {
		tables[name] = markdownRow("", "target", "first build", "0.3.1", "now", "") + rule(6)
		for _, t := range list {
			cells := []string{t.what, t.bound.String()}
			for _, build := range builds {
				cells = append(cells, all.sample(t.file, build, t.figure).String())
			}
			tables[name] += markdownRow(append(cells, t.bound.judge(all.sample(t.file, final, t.figure)))...)
		}
	}
	return tables
}

// table has a row for each subject of a file. A column is "figure: heading".
func (all results) table(corner, file string, subjects []string, columns ...string) string {
	lines := [][]string{{corner}}
	for _, subject := range subjects {
		lines = append(lines, []string{subject})
	}
	for _, column := range columns {
		name, heading, _ := strings.Cut(column, ": ")
		lines[0] = append(lines[0], heading)
		for i, subject := range subjects {
			lines[i+1] = append(lines[i+1], all.sample(file, subject, name).String())
		}
	}
	table := markdownRow(lines[0]...) + rule(len(lines[0]))
	for _, line := range lines[1:] {
		table += markdownRow(line...)
	}
	return table
}

func markdownRow(cells ...string) string { return "| " + strings.Join(cells, " | ") + " |\n" }
func rule(columns int) string            { return strings.Repeat("| --- ", columns) + "|\n" }

// String is the median, and the range if there is one.
func (s sample) String() string {
	text := "-"
	if len(s.values) > 0 {
		text = number(s.median())
		if least, most := number(s.least()), number(s.most()); least != most {
			text += " (" + least + " to " + most + ")"
		}
	}
	if s.failed > 0 {
		text += fmt.Sprintf(", %d failed", s.failed)
	}
	return text
}

// number keeps about three digits, but does not round 99.99% up to all.
func number(x float64) string {
	switch size := math.Abs(x); {
	case math.IsInf(x, 0) || math.IsNaN(x):
		return never
	case size >= 999.5:
		return humanize.Comma(int64(math.Round(x)))
	case size > 99.9 && size < 100:
		return strconv.FormatFloat(math.Floor(x*1000+1e-6)/1000, 'f', -1, 64)
	case size >= 100:
		return strconv.FormatFloat(x, 'f', 0, 64)
	case size >= 1:
		return strconv.FormatFloat(x, 'f', 1, 64)
	}
	return figure(x)
}
