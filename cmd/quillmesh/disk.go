package main

import (
	"context"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/store"
)

func init() {
	disk := &cobra.Command{
		Use: "disk", Short: "Copy a running node's disk, or put a copy back",
		Long: `A copy holds all that one node has, with edit IDs, authors, revocations and the pool. It is for
the loss of all three sites: a node that loses its disk needs no copy, and refills from the others.

After restoring every node, the edits since the newest copy are gone, and so are their charges.
A version from that lost time gets 410, and credentials revoked in it work until revoked again.`,
	}
	save := addClientCommand(&cobra.Command{
		Use: "save FILE.tar.zst", Short: "Copy the disk of the node at --url, as of one instant", Args: cobra.ExactArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) error {
			if urls, _ := command.Flags().GetStringSlice("url"); len(urls) != 1 {
				return errors.New("name exactly one node with --url")
			}
			return nil
		},
	}, 0, func(ctx context.Context, c *client.Client, args []string) error {
		return saveWhole(ctx, args[0], c.CopyDisk)
	})
	root.RemoveCommand(save)
	disk.AddCommand(save, &cobra.Command{
		Use: "restore FILE.tar.zst DATA_DIR", Short: "Check a copy, and unpack it for the same node to start on", Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			backup, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer backup.Close()
			return store.Restore(args[1], backup)
		},
	})
	root.AddCommand(disk)
}
