package main

import (
	"context"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var file backupFile
	file.addFlag(addClientCommand(&cobra.Command{
		Use: "backup FILE.zip", Short: `Save the texts and named versions as plain files. The full backup is "disk save"`, Args: cobra.ExactArgs(1),
		Long: `Save every text and named version, who wrote them, and the ledger, as plain files in a zip.

This is not the full backup. It has no history, edit IDs or revocations, and its ledger cannot be restored.
For those, run "quillmesh disk save" at every node.`,
	}, 0, func(ctx context.Context, c *client.Client, args []string) error {
		return file.save(ctx, args[0], c.Backup)
	}))
}
