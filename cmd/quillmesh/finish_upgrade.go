package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	addClientCommand(&cobra.Command{
		Use: "finish-upgrade FORMAT", Short: "Turn on a newer format, once every node reads it", Args: cobra.ExactArgs(1),
		Long: `Turn on a newer format, once every node reads it. "quillmesh status" gives its number, and names any node that
holds it back. Until then a node may go back to the build that it ran before. Afterwards none can.`,
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		format, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf(`%q is not a format's number: "quillmesh status" gives that`, args[0])
		}
		if err := c.TurnOnFormat(ctx, format); err != nil {
			return err
		}
		fmt.Printf("Format %d is on at every node.\n", format)
		return nil
	})
}
