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
	addNodeCommand(&cobra.Command{
		Use: "retire SITE", Short: "Retire a site that is away, so that the other two may restart without it", Args: cobra.ExactArgs(1),
		Long: `Retire a site that is away, so that the other two may restart without it. They do this by themselves
after 15 seconds, or when one of them is told to stop. Nothing is lost, and the site may return at any time.`,
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		if err := c.Retire(ctx, args[0]); err != nil {
			return err
		}
		fmt.Printf("%s is retired. It will rejoin by itself when it is back.\n", args[0])
		return nil
	})
}

func init() {
	var sure bool
	// --yes lets writes go on without a site that they wait for. Off because acknowledged edits may be lost; turn it on only if that site will not
	// return. Not measured; see journal/decisions/recovery-without-an-operator.md.
	addNodeCommand(&cobra.Command{
		Use: "override SITE", Short: "Go on without a site that is gone for good, at the risk of losing edits", Args: cobra.ExactArgs(1),
		Long: `Go on without a site that is gone for good. Use it only when "quillmesh status" says that writes wait
for disks that will never return: edits that only those disks held are lost, although they were acknowledged.

Given the node's own site, it moves the shards of that site's missing nodes without waiting for the other sites.`,
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		if !sure {
			return errors.New("an override may lose acknowledged edits: read quillmesh override --help, then add --yes")
		}
		if err := c.Override(ctx, args[0]); err != nil {
			return err
		}
		fmt.Println(`The override stands for ten seconds, where writes were already waiting. Check the outcome with "quillmesh status".`)
		return nil
	}).Flags().BoolVar(&sure, "yes", false, "accept that acknowledged edits may be lost")
}

func init() {
	var undo bool
	// --undo puts a drained node back to work without a restart. Off because the command is for draining; turn it on when the maintenance is
	// called off. Not measured; journal/decisions/handover.md is about draining.
	addNodeCommand(&cobra.Command{
		Use: "drain", Short: "Move a node's shards to its neighbours, and wait until it may be stopped", Args: cobra.NoArgs,
	}, 0, func(ctx context.Context, c *client.Client, _ []string) error {
		if err := c.Drain(ctx, !undo); err != nil || undo {
			return err
		}
		return awaitDrained(ctx, c)
	}).Flags().BoolVar(&undo, "undo", false, "let the node host shards again, as a restart also does")
}

func awaitDrained(ctx context.Context, c *client.Client) error {
	for told := -1; ; time.Sleep(250 * time.Millisecond) {
		status, err := fetchStatus(ctx, c)
		if err != nil {
			return err
		}
		self := status.Nodes[0]
		switch {
		case !self.Draining:
			return fmt.Errorf("%s is no longer draining: it has restarted, or someone undid the drain", self.Node)
		case self.Shards == 0 && status.Backfilled:
			fmt.Printf("%s hosts nothing, and its neighbours' copies are complete. It may be stopped.\n", self.Node)
			return nil
		case self.Shards != told:
			told = self.Shards
			fmt.Printf("%s still hosts %d shards.\n", self.Node, told)
		}
	}
}

// addNodeCommand adds a command whose meaning depends on the node that it is sent to.
func addNodeCommand(command *cobra.Command, timeout time.Duration, run func(context.Context, *client.Client, []string) error) *cobra.Command {
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if urls, _ := command.Flags().GetStringSlice("url"); len(urls) != 1 {
			return errors.New("name the one node that is to do this, with --url")
		}
		return nil
	}
	return addClientCommand(command, timeout, run)
}
