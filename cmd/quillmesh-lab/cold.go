package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/internal/check/cold"
)

func init() {
	o := cold.Options{Memory: 8 << 30}
	cmd := &cobra.Command{
		Use: "cold FOLDER", Short: "Measure what many unused documents cost", Args: cobra.ExactArgs(1),
		Long: `Fills the stores of a local cluster in FOLDER with small documents, unless an earlier run has, and measures it.
The folder is kept. Ten million documents take about 25 GB. See docs/bench.md.`,
		Example: "  quillmesh-lab cold --documents 1000000 /var/tmp/million\n  quillmesh-lab cold --only lists /var/tmp/million",
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := findServer(&o.Binary); err != nil {
				return err
			}
			o.Dir, o.Out = args[0], cmd.OutOrStdout()
			return cold.Run(cmd.Context(), o)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Documents, "documents", 100_000, "how many a new folder gets")
	flags.StringSliceVar(&o.Only, "only", nil, "take only these steps: "+strings.Join(cold.Steps(), ", "))
	flags.IntVar(&o.Requests, "requests", 100, "of each kind that is timed")
	flags.DurationVar(&o.Idle, "idle", 10*time.Second, "how long to watch the idle nodes")
	flags.IntVar(&o.Missed, "missed", 80_000, "new documents that a site misses while it is away")
	flags.Var(&o.Memory, "memory", "each node's budget")
	flags.IntVar(&o.Port, "port", 0, "the first of the nodes' ports for clients (default: free ones)")
	flags.StringVar(&o.Binary, "binary", "", serverUsage)
	root.AddCommand(cmd)
}
