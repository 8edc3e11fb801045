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
	var (
		holder string
		asJSON bool
	)
	command := &cobra.Command{
		Use:   "holds",
		Short: "List the open holds on the token pool",
		Long:  "List the open holds on the token pool. An administrator sees everyone's, and others see only their own.",
		Args:  cobra.NoArgs,
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, _ []string) error {
		holds, err := allHolds(ctx, c, holder)
		if err != nil {
			return err
		}
		return printHolds(holds, asJSON)
	}).Flags()
	flags.StringVar(&holder, "holder", "", "only this name's holds")
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print a line of JSON for each")
}

func allHolds(ctx context.Context, c *client.Client, holder string) (holds []client.OpenHold, err error) {
	for after, stale := "", false; ; {
		page, err := c.Holds(ctx, holder, after, 1000)
		if err != nil {
			return nil, err
		}
		holds, after, stale = append(holds, page.Holds...), page.Next, stale || page.Stale
		if after != "" {
			continue
		}
		if stale {
			fmt.Fprintln(os.Stderr, "This site is stale: holds may have been made or ended elsewhere.")
		}
		return holds, nil
	}
}

func printHolds(holds []client.OpenHold, asJSON bool) error {
	if asJSON {
		for _, h := range holds {
			if err := printJSONLine(h); err != nil {
				return err
			}
		}
		return nil
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "DOC\tHOLDER\tTOKENS\tEXPIRES\tID\tRESERVATION")
	for _, h := range holds {
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\n", h.Doc, h.Holder, h.Tokens, h.Expires, h.ID, h.Reservation)
	}
	return table.Flush()
}

func init() {
	command := &cobra.Command{
		Use:   "release DOC RESERVATION",
		Short: "Return a hold's tokens to the pool",
		Long: `Return a hold's tokens to the pool. "quillmesh holds" lists each hold's document and reservation.
An administrator may release anyone's. "quillmesh revoke" releases all of a credential's.`,
		Args: cobra.ExactArgs(2),
	}
	addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		return c.Release(ctx, args[0], args[1])
	})
}
