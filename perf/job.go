package main

import (
	"bytes"
	"encoding/json"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/check/bench"
)

// anyCores leaves a job on the cores that this program was given.
const anyCores = ""

// playIn puts a build's nodes under the final build's load, and records the outcome. A job's last output stays in NAME.log.
// A run that breaks a promise or does not finish is a result too, and no error.
func (j job) playIn(dir, build, cores string) error {
	words := slices.Concat([]string{program("quillmesh-lab"), "bench"}, strings.Fields(j.args), []string{"--binary", program(build), "--data", dir, "--json"})
	if cores != anyCores {
		words = append([]string{"taskset", "-c", cores}, words...)
	}
	cmd := exec.Command(words[0], words[1:]...)
	var report, said bytes.Buffer
	cmd.Stdout, cmd.Stderr = &report, &said
	began := time.Now()
	failure := cmd.Run()
	if err := os.WriteFile(filepath.Join(*workDir, j.name+".log"), slices.Concat(said.Bytes(), report.Bytes()), 0o644); err != nil {
		return err
	}
	figures, broken := readOutcome(report.Bytes(), said.String())
	log.Printf("%s, %s: %.0f s", j.name, build, time.Since(began).Seconds())
	if failure != nil {
		log.Printf("FAILED %s, %s: %s", j.name, build, orLastLine(broken, said.String()))
	}
	return record(j.name, build, figures, strings.Fields(j.figures))
}

func program(name string) string { return filepath.Join(*workDir, name) }

// readOutcome takes the figures of the RESULT line, and adds the resident memory in the report's main window.
func readOutcome(reportJSON []byte, said string) (figures row, broken []string) {
	_, summary, _ := strings.Cut(said, "RESULT ")
	summary, _, _ = strings.Cut(summary, "\n")
	figures = parseRow(summary)
	var report bench.Report
	if json.Unmarshal(reportJSON, &report) != nil || len(report.Windows) == 0 {
		return figures, nil
	}
	var resident bench.Number
	for _, n := range report.Windows[0].Nodes {
		if n.Node != "load" {
			resident = max(resident, n.ResidentMB)
		}
	}
	figures["resident_mb"] = resident.String()
	return figures, report.Failures
}

func orLastLine(reasons []string, said string) string {
	if len(reasons) > 0 {
		return strings.Join(reasons, "; ")
	}
	said = strings.TrimSpace(said)
	return said[strings.LastIndex(said, "\n")+1:]
}
