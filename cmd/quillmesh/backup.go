package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

const zipLacks = `A zip is not the full backup. It has no formatting, computed clause numbers, footnotes, suggestions, comments, titles or history,
and no budgets, caps, prices, walls, shares, legal holds or revocations. "quillmesh disk save", at each site, keeps everything.`

func init() {
	var file backupFile
	file.addFlag(addClientCommand(&cobra.Command{
		Use: "backup FILE.zip", Short: `Save the texts and named versions as plain files. The full backup is "disk save"`, Args: cobra.ExactArgs(1),
		Long: `Save every text and named version, who wrote them, and the ledger, as plain files in a zip.

` + zipLacks,
	}, 0, func(ctx context.Context, c *client.Client, args []string) error {
		fmt.Fprintln(os.Stderr, zipLacks)
		return file.save(ctx, args[0], c.Backup)
	}))
}
