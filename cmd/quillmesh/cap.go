package main

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	addClientCommand(&cobra.Command{
		Use: "cap [ID [TOKENS]]", Short: "List the caps of agents and matters, show one, or set one", Args: cobra.MaximumNArgs(2),
		Long: `List the caps, show one, or set one. A cap bounds a day's tokens, and counts what has been spent today already.
Its ID is agent:NAME or matter:ID. agent:* is for each agent that has no cap of its own. 0 pauses, and "none" removes the cap.`,
		Example: `  quillmesh cap 'agent:*' 500000
  quillmesh cap agent:drafter 0
  quillmesh cap matter:acme none`,
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		switch len(args) {
		case 0:
			caps, err := c.Caps(ctx)
			return printCaps(caps.Items, err)
		case 1:
			found, _, err := c.Cap(ctx, args[0])
			return printCaps([]client.Cap{found}, err)
		}
		var limit *int64
		if err := changeCap(&limit, args[1]); err != nil || args[1] == "" {
			return fmt.Errorf(`%q is neither a whole number of tokens nor "none"`, args[1])
		}
		return printWaiting(c.SetCap(ctx, args[0], limit))
	})
}

func printCaps(caps []client.Cap, err error) error {
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CAP\tLIMIT\tUSED TODAY")
	for _, c := range caps {
		used := fmt.Sprint(c.Used)
		if c.Partial {
			used += " that you may see"
		}
		fmt.Fprintf(table, "%s\t%s\t%s%s\n", c.ID, capText(c.Limit), used, raceNote(c.Conflict))
	}
	return table.Flush()
}

func raceNote(raced bool) string {
	if raced {
		return "\t(changes raced, and the stricter holds: set it again)"
	}
	return ""
}
