package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var (
		day            string
		asJSON, ledger bool
	)
	command := &cobra.Command{Use: "pool", Short: "Show the token pool", Args: cobra.NoArgs}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, _ []string) error {
		if ledger {
			return printLedger(ctx, c, day)
		}
		return printPool(ctx, c, day, asJSON)
	}).Flags()
	flags.StringVar(&day, "day", "", "the start of a pool day, in RFC 3339 (default: today)")
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	// --ledger shows what the sum is made of. Off because a day has a line for each paid edit; turn it on to check a bill. Not measured; no
	// journal entry.
	flags.BoolVar(&ledger, "ledger", false, "print every charge instead, a line of JSON each")
}

func printPool(ctx context.Context, c *client.Client, day string, asJSON bool) error {
	p, err := c.Pool(ctx, day)
	if err != nil {
		return err
	}
	if asJSON {
		return printJSONLine(p)
	}
	fmt.Printf("day   %s\nlimit %12d\nspent %12d\nheld  %12d\nleft  %12d\n", p.Day, p.Limit, p.Spent, p.Held, p.Limit-p.Spent-p.Held)
	if p.Overrun > 0 || p.Unrecovered > 0 {
		fmt.Printf("Providers billed %d tokens on this day beyond what the pool could cover. Of all such overruns, %d tokens are still to be withheld.\n", p.Overrun, p.Unrecovered)
	}
	if p.Stale {
		fmt.Println("This site is stale: more may have been spent elsewhere.")
	}
	return nil
}

func printLedger(ctx context.Context, c *client.Client, day string) error {
	charges, err := c.Charges(ctx, day)
	for i := 0; err == nil && i < len(charges); i++ {
		err = printJSONLine(charges[i])
	}
	return err
}

func init() {
	command := &cobra.Command{Use: "limit TOKENS", Short: "Change the pool's limit, today's included", Args: cobra.ExactArgs(1)}
	addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		limit, err := strconv.ParseInt(args[0], 10, 64)
		if err != nil {
			return fmt.Errorf("%q is not a whole number of tokens", args[0])
		}
		if err = c.SetLimit(ctx, limit); err == nil {
			fmt.Printf("The limit is now %d tokens a day.\n", limit)
		}
		return err
	})
}
