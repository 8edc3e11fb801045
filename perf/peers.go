package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
)

var (
	engineFigures     = strings.Fields("edits rate resident_mb snapshot_mb load_ms")
	hocuspocusFigures = strings.Fields("rate ack_p50_ms ack_p99_ms late_p99_ms node_cores")
)

// runPeers measures the other systems side by side.
func runPeers() error {
	if err := writeTrace(*workDir); err != nil {
		return err
	}
	return inLanes(6, []task{npmEngine("yjs"), npmEngine("loro"), runEtcd, hocuspocus(2000, 3000), hocuspocus(4000)})
}

func npmEngine(name string) task {
	return func(cores string) error {
		r, err := node(cores, "engine.js", name)
		if err != nil {
			return err
		}
		return recordEngine(name, r)
	}
}

// recordEngine checks the text that an engine loaded from its own snapshot, as far as it got.
func recordEngine(name string, r row) error {
	edits, err := strconv.Atoi(r["edits"])
	if err != nil {
		return err
	}
	c := newContract()
	for range c.edits(edits) {
	}
	r["ok"] = strconv.FormatBool(r["sha256"] == digest(c.String()))
	return record("engines", name, r, engineFigures)
}

func digest(s string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(s))) }

func hocuspocus(rates ...int) task {
	return func(cores string) error {
		for _, rate := range rates {
			r, err := node(cores, "hocuspocus-load.js", strconv.Itoa(rate))
			if err == nil {
				err = record("hocuspocus", strconv.Itoa(rate), r, hocuspocusFigures)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// node runs a script that prints name=value pairs.
func node(cores, script, argument string) (row, error) {
	cmd := exec.Command("taskset", "-c", cores, "node", "--expose-gc", "--max-old-space-size=8000", "peers/"+script, *workDir, argument)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", script, argument, err)
	}
	return parseRow(string(out)), nil
}
