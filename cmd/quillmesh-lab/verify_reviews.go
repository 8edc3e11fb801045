package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/check/verify/reviews"
)

func verifyReviewsCommand() *cobra.Command {
	var check reviews.Check
	cmd := &cobra.Command{
		Use:   "reviews",
		Short: "Check that rival rewrites never garble, decisions are made once, and conflicts and history are whole",
		Long: `Starts a cluster on this machine. Agents rewrite the same 20 sentences with if_unchanged, people race to accept, reject
and settle at three sites, and sites fail. All that they were told is then held against the contract.
The folder keeps the nodes' logs and record.json.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runVerifyReviews(cmd, check) },
	}
	flags := cmd.Flags()
	flags.IntVar(&check.Agents, "agents", 400, "agents that rewrite the same sentences")
	flags.DurationVar(&check.Think, "think", 0, "an agent's mean pause before each rewrite")
	flags.IntVar(&check.Reviewers, "reviewers", 12, "people who decide suggestions, and as many who clash and settle")
	flags.DurationVar(&check.Duration, "duration", time.Minute, "length of the load")
	flags.Uint64Var(&check.Seed, "seed", 0, "fixes the clients' choices and the faults (default: a new one)")
	flags.StringSliceVar(&check.Faults, "faults", nil, "kinds to draw (default: "+strings.Join(reviews.Faults, ", ")+")")
	flags.DurationVar(&check.Longest, "longest-fault", 7*time.Second, "how long a fault may last; 0 for no faults")
	flags.IntVar(&check.Lab.Nodes, "nodes", 1, "nodes a site")
	flags.StringVar(&check.Lab.Binary, "binary", "", serverUsage)
	flags.StringVar(&check.Lab.Dir, "dir", "", "folder for the evidence (default: a new temporary one)")
	return cmd
}

func runVerifyReviews(cmd *cobra.Command, check reviews.Check) error {
	self, err := os.Executable()
	if err == nil {
		err = beginOwnCheck(cmd, &check.Lab, &check.Seed, check.Duration)
	}
	if err != nil {
		return err
	}
	check.Lab.Carrier = []string{self, "verify", "links"}
	record, err := check.Run(cmd.Context())
	if err != nil {
		return err
	}
	verdict := reviews.Judge(record)
	fmt.Fprintf(cmd.OutOrStdout(), "%d faults. %v", len(record.Faults), verdict)
	return endOwnCheck(check.Lab.Dir, record, check.Seed, len(verdict.Findings))
}
