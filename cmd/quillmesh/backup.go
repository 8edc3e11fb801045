package main

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	addClientCommand(&cobra.Command{
		Use: "backup FILE.zip", Short: "Save every text, named version and ledger of a running cluster", Args: cobra.ExactArgs(1),
	}, 0, saveBackup)
	addClientCommand(&cobra.Command{
		Use: "restore FILE.zip", Short: "Load a backup's texts and named versions into a new cluster", Args: cobra.ExactArgs(1),
		Long: `Load a backup's texts and named versions into a new cluster. If it is interrupted, run it again.

Authors, edit IDs, revocations and the ledger are not restored: the ledger stays in the archive, as plain
files. The new cluster's pool starts full, so lower its limit for the day by what was already spent.`,
	}, 0, restoreBackup)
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

// largestText is in bytes: 268 million characters, of four each.
const largestText = 1 << 30

func restoreBackup(ctx context.Context, c *client.Client, args []string) error {
	archive, err := zip.OpenReader(args[0])
	if err != nil {
		return fmt.Errorf("%s: %w", args[0], err)
	}
	defer archive.Close()
	if _, err := fs.Stat(archive, "manifest.json"); err != nil {
		return fmt.Errorf("%s is not a Quillmesh backup: %w", args[0], err)
	}
	for _, file := range archive.File {
		// The reader holds each file to the size that it declares. Ledgers are never read.
		if file.UncompressedSize64 > largestText && !strings.HasPrefix(file.Name, "ledger/") {
			return fmt.Errorf("%s is not a Quillmesh backup: %q is larger than any document", args[0], file.Name)
		}
	}
	docs, _ := fs.Glob(archive, "docs/*") // fails only for a bad pattern
	for _, file := range docs {
		if err := restoreDoc(ctx, c, archive, path.Base(file)); err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
	}
	fmt.Printf("Restored %d documents.\n", len(docs))
	return nil
}

// restoreDoc takes the document through each of its named versions, and then to its last text.
func restoreDoc(ctx context.Context, c *client.Client, archive fs.FS, doc string) error {
	versions, _ := fs.Glob(archive, "versions/"+doc+"/*")
	files := append(versions, "docs/"+doc)
	if _, err := c.Create(ctx, doc); err != nil {
		return err
	}
	now, err := c.Read(ctx, doc, client.ReadOptions{Fresh: true})
	if err != nil {
		return err
	}
	if err := checkRestorable(archive, now.Text, files); err != nil {
		return err
	}
	for i, file := range files {
		text, err := fs.ReadFile(archive, file)
		if err != nil {
			return err
		}
		name, named := path.Base(file), i < len(versions)
		if named {
			if kept, err := c.ReadNamed(ctx, doc, name); err == nil && kept == string(text) {
				continue
			}
		}
		if _, err := rewrite(ctx, c, doc, now, string(text)); err != nil {
			return err
		}
		now, err = c.Read(ctx, doc, client.ReadOptions{Fresh: true})
		if err != nil {
			return err
		}
		if now.Text != string(text) {
			return errors.New("someone edited the document while it was being restored, and going on would delete their words")
		}
		if named {
			if err := c.NameVersion(ctx, doc, name, now.Version); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRestorable refuses to overwrite a text that the backup does not hold.
func checkRestorable(archive fs.FS, present string, files []string) error {
	for _, file := range files {
		if text, err := fs.ReadFile(archive, file); err != nil || strings.HasPrefix(string(text), present) {
			return err
		}
	}
	return errors.New("the cluster has other text under this name, which restoring would overwrite: restore into a new cluster")
}
