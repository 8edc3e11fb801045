package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A row is one run's figures by name. Its "ok" is true, false if a check failed, or "unfinished".
type row map[string]string

// never is the figure for a wait that did not end.
const never = "never"

// parseRow reads name=value pairs.
func parseRow(line string) row {
	r := row{}
	for _, pair := range strings.Fields(line) {
		name, value, _ := strings.Cut(pair, "=")
		r[name] = value
	}
	return r
}

func figure(x float64) string {
	if math.IsInf(x, 0) {
		return never
	}
	return strconv.FormatFloat(math.Round(x*100)/100, 'f', -1, 64)
}

var recording sync.Mutex

// record adds a run of a subject, which is a build or another system, to a result file.
func record(file, subject string, r row, columns []string) error {
	recording.Lock()
	defer recording.Unlock()
	f, err := os.OpenFile(filepath.Join(*resultsDir, file+".csv"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	var lines [][]string
	if info, err := f.Stat(); err == nil && info.Size() == 0 {
		lines = append(lines, append([]string{"subject", "ok"}, columns...))
	}
	line := []string{subject, cmp.Or(r["ok"], "unfinished")}
	for _, name := range columns {
		line = append(line, r[name])
	}
	return errors.Join(csv.NewWriter(f).WriteAll(append(lines, line)), f.Close())
}

// results holds each file's runs.
type results map[string][]row

func readResults(dir fs.FS) (results, error) {
	files, err := fs.Glob(dir, "*.csv")
	all := results{}
	for _, file := range files {
		data, err := fs.ReadFile(dir, file)
		if err != nil {
			return nil, err
		}
		lines, err := csv.NewReader(strings.NewReader(string(data))).ReadAll()
		if err != nil {
			return nil, err
		}
		name := strings.TrimSuffix(file, ".csv")
		for i := 1; i < len(lines); i++ {
			r := row{}
			for column, value := range lines[i] {
				r[lines[0][column]] = value
			}
			all[name] = append(all[name], r)
		}
	}
	return all, err
}

// A sample is one figure from each run that gave it, in rising order.
type sample struct {
	values []float64
	failed int // runs that failed a check or did not finish
}

func (all results) sample(file, subject, name string) (s sample) {
	for _, r := range all[file] {
		if r["subject"] != subject {
			continue
		}
		if r["ok"] != "true" {
			s.failed++
		}
		if x, ok := r.value(name); ok {
			s.values = append(s.values, x)
		}
	}
	slices.Sort(s.values)
	return s
}

// value reads a column, or works out "a/b" or "a-b" from two.
func (r row) value(name string) (float64, bool) {
	if i := strings.IndexAny(name, "/-"); i >= 0 {
		a, hasA := r.value(name[:i])
		b, hasB := r.value(name[i+1:])
		if name[i] == '/' {
			return a / b, hasA && hasB
		}
		return a - b, hasA && hasB
	}
	if r[name] == never {
		return math.Inf(1), true
	}
	x, err := strconv.ParseFloat(r[name], 64)
	return x, err == nil
}

func (s sample) least() float64 { return s.values[0] }
func (s sample) most() float64  { return s.values[len(s.values)-1] }
func (s sample) median() float64 {
	return (s.values[(len(s.values)-1)/2] + s.values[len(s.values)/2]) / 2
}
