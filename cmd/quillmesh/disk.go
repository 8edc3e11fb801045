package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/format2"
	"quillmesh.dev/quillmesh/internal/node/store"
)

func init() {
	disk := &cobra.Command{
		Use: "disk", Short: "Take a full backup, or restore one",
		Long: `A full backup is a copy of what each site's disks hold. It keeps everything: documents with their formatting, reviews
and history, the ledger, the pool, budgets, walls and revocations. It is for the loss of all three sites: a node that loses its
disk needs no copy, and refills from the others.

To take one, run "disk save" for one node of each site. To restore one, stop all the nodes, run
"disk restore" on each with its site's copy, and start them all with the same command lines as before.

The edits since the backup are then gone, and so are their charges. A version from that lost
time gets 410, and its revocations, walls, legal holds and erasures are undone. So a secure cluster
lets in only administrators, until one has made those again and has run "quillmesh reopen".`,
	}
	var file backupFile
	save := addClientCommand(&cobra.Command{
		Use: "save FILE.tar.zst", Short: "Copy all that the disks hold at the site of --url", Args: cobra.ExactArgs(1),
		Long: `Copy all that the disks hold at the site of --url, from all its nodes, while they run. A full backup needs this for each site.
If a node there is down, cut off, catching up or mending damage, the command waits for it, until --timeout.`,
		PreRunE: func(command *cobra.Command, _ []string) error {
			if urls, _ := command.Flags().GetStringSlice("url"); len(urls) != 1 {
				return errors.New("name exactly one node with --url")
			}
			return nil
		},
	}, 0, func(ctx context.Context, c *client.Client, args []string) error {
		return saveDisk(ctx, c, &file, args[0])
	})
	root.RemoveCommand(save)
	file.addFlag(save)
	var key backupKey
	restore := &cobra.Command{
		Use: "restore FILE.tar.zst DATA_DIR", Short: "Check a copy, and unpack it for a node of the same site to start on", Args: cobra.ExactArgs(2),
		Long: `Check a copy, and unpack it into DATA_DIR for a node of the same site to start on. DATA_DIR must not hold a store.

A copy made by version 0.1 is converted to this build's format. In place of the file you may give the data
directory of a node that is stopped, or the store from it. That is only read, so it is the way to upgrade from 0.1.`,
		RunE: func(command *cobra.Command, args []string) error {
			return restoreDisk(command.Context(), args[0], args[1], &key)
		},
	}
	key.addFlag(restore)
	disk.AddCommand(save, restore)
	root.AddCommand(disk)
}

// saveDisk starts again if the copy breaks off, as it does at damage, which the site then mends.
func saveDisk(ctx context.Context, c *client.Client, file *backupFile, name string) error {
	const longestPause = time.Minute
	for pause := time.Second; ; pause *= 2 {
		err := file.save(ctx, name, c.CopyDisk)
		if !errors.Is(err, client.ErrBrokenOff) || pause > longestPause {
			return err
		}
		fmt.Fprintf(os.Stderr, "%v. The node's log says why. Starting again in %v.\n", err, pause)
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return err
		}
	}
}

func restoreDisk(ctx context.Context, source, dir string, key *backupKey) error {
	converter := store.Converter{Format: format2.Format, Convert: format2.Convert}
	backup, err := os.Open(source)
	if err != nil {
		return err
	}
	defer backup.Close()
	defer context.AfterFunc(ctx, func() { backup.Close() })() // An interrupt ends the reading, and what was unpacked is removed.
	info, err := backup.Stat()
	if err != nil {
		return err
	}
	if info.IsDir() {
		return node.RestoreDiskFrom(dir, source, converter)
	}
	if !info.Mode().IsRegular() && key.file == "" {
		return node.RestoreDisk(dir, backup, converter) // A pipe, such as from a program that decrypts.
	}
	plain, err := key.open(backup)
	if err != nil {
		return err
	}
	return node.RestoreDisk(dir, plain, converter)
}
