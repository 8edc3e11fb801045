package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

func init() {
	var asJSON, everyShard bool
	command := &cobra.Command{Use: "status", Short: "Show nodes, shards, lag and quota, as one site sees them", Args: cobra.NoArgs}
	flags := addClientCommand(command, 5*time.Second, func(ctx context.Context, c *client.Client, _ []string) error {
		status, err := fetchStatus(ctx, c)
		if err != nil {
			return err
		}
		if asJSON {
			return printJSONLine(status)
		}
		printStatus(os.Stdout, status, everyShard)
		return nil
	}).Flags()
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	// --shards shows which shard is behind. Off because 64 lines would bury the summary; turn it on when the summary shows trouble. Not measured;
	// no journal entry.
	flags.BoolVar(&everyShard, "shards", false, "give each shard a line of its own")
}

func fetchStatus(ctx context.Context, c *client.Client) (status node.Status, err error) {
	raw, err := c.Status(ctx)
	if err == nil {
		err = json.Unmarshal(raw, &status)
	}
	return status, err
}

// printBudget leaves out the shares that are nearly empty.
func printBudget(out io.Writer, s node.Status) {
	for _, warning := range []string{s.Disk.Warning, s.Memory.Warning} {
		if warning != "" {
			fmt.Fprintf(out, "Warning: %s\n", warning)
		}
	}
	fmt.Fprintf(out, "Its disk has %d MB free, and its memory's budget is %d MB", s.Disk.FreeBytes/1e6, s.Memory.BudgetBytes/1e6)
	for _, share := range s.Memory.Shares {
		if share.UsedBytes >= 1e6 {
			fmt.Fprintf(out, "; %s use %d of %d MB", share.Name, share.UsedBytes/1e6, share.LimitBytes/1e6)
		}
	}
	fmt.Fprintln(out, ".")
}

func printStatus(out io.Writer, s node.Status, everyShard bool) {
	readiness := "ready"
	if !s.Ready {
		readiness = "not ready"
	}
	fmt.Fprintf(out, "%s/%s is %s.\n", s.Site, s.Node, readiness)
	if s.Serving == node.ThroughAnotherSite {
		fmt.Fprintln(out, "It serves some documents through another site.")
	}
	if s.Backfilled {
		fmt.Fprintf(out, "%s holds a full copy.\n", s.Site)
	} else {
		fmt.Fprintf(out, "%s does not hold a full copy yet: restart no other site.\n", s.Site)
	}
	if s.FullCopyInSeconds > 0 {
		fmt.Fprintf(out, "At the present rate, the copying will take about %v more.\n", time.Duration(s.FullCopyInSeconds)*time.Second)
	}
	for _, why := range s.Waiting {
		fmt.Fprintf(out, "Waiting: %s\n", why)
	}
	printAccessGivenUp(out, s)
	for _, warning := range s.Clocks {
		fmt.Fprintf(out, "Warning: %s\n", warning)
	}
	printBudget(out, s)
	fmt.Fprintln(out, s.Format)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nSITE\tNODE\tSTATE\tROUND TRIP\tSHARDS\tBUILD\tURL\tMEMORY")
	slices.SortFunc(s.Nodes, func(a, b node.NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Node, b.Node))
	})
	for _, n := range s.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%.0f ms\t%d\t%s\t%s\t%s\n",
			n.Site, n.Node, nodeState(n), n.RoundTripMS, n.Shards, cmp.Or(n.Build, "-"), n.URL, memoryOf(n))
	}
	table.Flush()
	fmt.Fprintln(table, "\nNODE\tSHARDS\tSTATE\tMEMBERS\tENTRIES\tOTHERS LACK\tSTALENESS\tQUOTA")
	for _, r := range shardRows(s.Shards, everyShard) {
		shards := fmt.Sprint(r.count)
		if everyShard {
			shards = fmt.Sprint("#", r.Shard)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%d\n", cmp.Or(r.Node, "-"), shards, r.State, r.members, r.entries, r.lag, staleness(r.StalenessMS), r.Quota)
	}
	table.Flush()
}

func memoryOf(n node.NodeStatus) string {
	if n.MemoryBytes == 0 {
		return "-"
	}
	return memory.Size(n.MemoryBytes).String()
}

func nodeState(n node.NodeStatus) string {
	switch {
	case n.Refused != "":
		return "refused: " + n.Refused
	case !n.Up:
		return "down"
	case n.Failing:
		return "disk full or failing"
	case n.SlowDisk:
		return "disk slow"
	case n.Draining:
		return "draining"
	case n.Relayed:
		return "relayed"
	}
	return "up"
}

func staleness(ms int64) string {
	if d := time.Duration(ms) * time.Millisecond; d < 10*365*24*time.Hour {
		return d.String()
	}
	return "unknown"
}

// shardRow sums the shards of one node that are in the same state.
type shardRow struct {
	node.ShardStatus
	members string
	count   int
	entries uint64
	lag     int64
}

func shardRows(shards []node.ShardStatus, apart bool) (rows []shardRow) {
	for _, s := range shards {
		members := cmp.Or(strings.Join(s.Roster, " "), "-")
		if s.Retired != "" {
			members += " (" + s.Retired + " retired)"
		}
		if s.MovingTo != "" {
			s.State += ", moving to " + s.MovingTo
		}
		i := slices.IndexFunc(rows, func(r shardRow) bool { return !apart && r.Node == s.Node && r.State == s.State && r.members == members })
		if i < 0 {
			i, rows = len(rows), append(rows, shardRow{ShardStatus: s, members: members})
			rows[i].Quota = 0
		}
		r := &rows[i]
		r.count, r.Quota, r.StalenessMS = r.count+1, r.Quota+s.Quota, max(r.StalenessMS, s.StalenessMS)
		r.entries += s.Applied[0] + s.Applied[1] + s.Applied[2]
		for _, lag := range s.Lag {
			r.lag += lag
		}
	}
	if !apart {
		slices.SortStableFunc(rows, func(a, b shardRow) int { return cmp.Compare(a.Node, b.Node) })
	}
	return rows
}
