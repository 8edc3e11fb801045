package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/check/verify/calls"
	"quillmesh.dev/quillmesh/internal/lab"
)

func verifyCallsCommand() *cobra.Command {
	var check calls.Check
	cmd := &cobra.Command{
		Use:   "calls",
		Short: "Check that model calls are all charged, once, within the limit and the budgets",
		Long: `Starts a cluster on this machine with a stand-in provider that keeps its own bill. Agents call it near the limit,
on short days, while streams break at either end and sites fail. The ledgers are then held against the bill.
The folder keeps the nodes' logs and record.json.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runVerifyCalls(cmd, check) },
	}
	flags := cmd.Flags()
	flags.Uint64Var(&check.Seed, "seed", 0, "fixes the agents' choices and the faults (default: a new one)")
	flags.DurationVar(&check.Duration, "duration", time.Minute, "length of the load")
	flags.IntVar(&check.Agents, "agents", 96, "calls under way at once")
	flags.DurationVar(&check.Lab.PoolPeriod, "pool-period", 3*time.Second, "length of a pool day")
	flags.IntVar(&check.Lab.Nodes, "nodes", 1, "nodes a site")
	flags.StringSliceVar(&check.Faults, "faults", nil, "kinds to draw (default: "+strings.Join(calls.Faults, ", ")+")")
	flags.DurationVar(&check.Longest, "longest-fault", 7*time.Second, "how long a fault may last; 0 for no faults")
	flags.StringVar(&check.Lab.Dir, "dir", "", "folder for the evidence (default: a new temporary one)")
	flags.StringVar(&check.Lab.Binary, "binary", "", serverUsage)
	return cmd
}

func runVerifyCalls(cmd *cobra.Command, check calls.Check) error {
	if err := beginOwnCheck(cmd, &check.Lab, &check.Seed, check.Duration); err != nil {
		return err
	}
	record, err := check.Run(cmd.Context())
	if err != nil {
		return err
	}
	verdict := calls.Judge(record)
	fmt.Fprintf(cmd.OutOrStdout(), "%d faults. %v", len(record.Faults), verdict)
	return endOwnCheck(check.Lab.Dir, record, check.Seed, len(verdict.Findings))
}

// beginOwnCheck fills in what the flags left open, for a check that has a cluster and a record of its own.
func beginOwnCheck(cmd *cobra.Command, cluster *lab.Config, seed *uint64, duration time.Duration) error {
	err := findServer(&cluster.Binary)
	if err == nil && cluster.Dir == "" {
		cluster.Dir, err = os.MkdirTemp("", "quillmesh-verify-")
	}
	if err != nil {
		return err
	}
	*seed = cmp.Or(*seed, 1+rand.Uint64N(1e9))
	fmt.Fprintf(cmd.OutOrStdout(), "--seed %d, %v, evidence in %s\n", *seed, duration, cluster.Dir)
	return nil
}

// endOwnCheck keeps the record, and fails if there were findings.
func endOwnCheck(dir string, record any, seed uint64, findings int) error {
	evidence, _ := json.Marshal(record) // It holds only plain data.
	if err := os.WriteFile(filepath.Join(dir, "record.json"), evidence, 0o644); err != nil {
		return err
	}
	if findings > 0 {
		return fmt.Errorf("seed %d broke a promise", seed)
	}
	return nil
}
