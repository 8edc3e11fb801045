package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var sure bool
	// --yes lets the period become shorter. Off because history that is deleted cannot be brought back; turn it on once the period has been checked.
	// Not measured; see journal/decisions/unequal-flags.md.
	addClientCommand(&cobra.Command{
		Use: "retention [PERIOD]", Short: "Show or change how long the cluster keeps history", Args: cobra.MaximumNArgs(1),
		Long: `Show or change how long the cluster keeps history. Give a period such as 400d or 36h, or 0 for ever.
Every node follows a change within two minutes.`,
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		retention, err := c.Retention(ctx)
		if err == nil && len(args) == 1 {
			retention, err = changeRetention(ctx, c, retention, args[0], sure)
		}
		switch {
		case err != nil:
		case !retention.IsSet:
			fmt.Println("Nothing expires yet. The cluster takes the longest --history of its nodes, within a minute of hearing them all.")
		case retention.Period == 0:
			fmt.Println("History is kept for ever.")
		case retention.Period%day == 0:
			fmt.Printf("History is kept for %dd.\n", retention.Period/day)
		default:
			fmt.Printf("History is kept for %v.\n", retention.Period)
		}
		return err
	}).Flags().BoolVar(&sure, "yes", false, "accept that a shorter period deletes history for good")
}

func changeRetention(ctx context.Context, c *client.Client, was client.Retention, spelt string, sure bool) (client.Retention, error) {
	var given days
	if err := given.Set(spelt); err != nil {
		return was, err
	}
	period := time.Duration(given)
	if isShorter := period != 0 && (was.Period == 0 || period < was.Period); isShorter && !sure {
		return was, errors.New("a shorter period deletes the older history of every document that is not on legal hold, for good: add --yes")
	}
	return client.Retention{Period: period, IsSet: true}, c.IfMatch(was.ETag).SetRetention(ctx, period)
}
