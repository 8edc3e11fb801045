package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	addClientCommand(&cobra.Command{
		Use: "backup FILE.zip", Short: `Save the texts and named versions as plain files. The full backup is "disk save"`, Args: cobra.ExactArgs(1),
		Long: `Save every text and named version, who wrote them, and the ledger, as plain files in a zip.

This is not the full backup. It has no history, edit IDs or revocations, and its ledger cannot be restored.
For those, run "quillmesh disk save" at every node.`,
	}, 0, saveBackup)
}

func saveBackup(ctx context.Context, c *client.Client, args []string) error {
	return saveWhole(ctx, args[0], c.Backup)
}

// saveWhole leaves either a whole archive or the file that was there before.
func saveWhole(ctx context.Context, file string, fetch func(context.Context, io.Writer) error) error {
	partial, err := os.CreateTemp(filepath.Dir(file), ".quillmesh-backup-")
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	if err := errors.Join(fetch(ctx, partial), partial.Sync(), partial.Close()); err != nil {
		return err
	}
	return os.Rename(partial.Name(), file)
}
