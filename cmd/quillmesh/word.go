package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"quillmesh.dev/quillmesh/client"
)

func isWordFile(path string) bool { return strings.EqualFold(filepath.Ext(path), ".docx") }

func importWord(ctx context.Context, c *client.Client, doc, path string) error {
	file, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	report, err := c.ImportWord(ctx, doc, file)
	if isInDoubt(err) {
		return fmt.Errorf("%w\nAn attempt got no clear answer, so this file may have been imported. Before you choose another name, see: quillmesh history %s", err, doc)
	}
	if err != nil {
		return err
	}
	fmt.Printf("%s is at version %s. Paragraphs: %d. Tracked changes, now suggestions: %d. Comments: %d.\n",
		doc, report.Version, report.Paragraphs, report.Suggestions, report.Comments)
	if report.Hidden > 0 {
		fmt.Printf("Passages of hidden text: %d. They are not in the text, and go out in every export but a clean one.\n", report.Hidden)
	}
	if len(report.Kept) > 0 {
		fmt.Println("These will be exported as they came, but cannot be shown or edited here:")
	}
	for _, kept := range report.Kept {
		fmt.Printf("  %s: %d\n", kept.What, kept.Count)
	}
	return nil
}

func exportWord(ctx context.Context, c *client.Client, doc, path string, options client.WordOptions) error {
	if options.Clean {
		sayIfAgreed(ctx, c, doc)
	}
	var file bytes.Buffer
	err := c.ExportWordWith(ctx, doc, options, &file)
	if client.Code(err) == client.Unsettled {
		return fmt.Errorf("%w\nNo file was written. Add --force, or see: quillmesh to-check %[2]s, and quillmesh conflicts %[2]s", err, doc)
	}
	if err != nil {
		return err
	}
	if err := saveExport(ctx, path, file.Bytes()); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Wrote %s.\n", path)
	if err := warnOfConflicts(ctx, c, doc); err != nil {
		return err
	}
	return warnOfItemsToCheck(ctx, c, doc)
}

// warnOfItemsToCheck is needed since a file leaves out what is loose, and does not mark what is unsure.
func warnOfItemsToCheck(ctx context.Context, c *client.Client, doc string) error {
	for page, err := range c.ToCheck(ctx, doc, client.ReadOptions{Fresh: true}) {
		if err != nil {
			return fmt.Errorf("looking for items to check: %w", err)
		}
		if len(page.Items) > 0 {
			fmt.Fprintf(os.Stderr, "Warning: it has items to check, so a clause, a note or a reference may be wrong, missing or misplaced. Before you send it, see: quillmesh to-check %s\n", doc)
			break
		}
	}
	return nil
}

// warnOfConflicts is for a file that may go to the other side, since nothing in it marks where rival wordings run together.
func warnOfConflicts(ctx context.Context, c *client.Client, doc string) error {
	for page, err := range c.Conflicts(ctx, doc, client.ReadOptions{Fresh: true}) {
		if err != nil {
			return fmt.Errorf("looking for conflicts: %w", err)
		}
		if len(page.Items) > 0 {
			fmt.Fprintf(os.Stderr, "Warning: it has rival wordings that nobody has settled. Before you send it, see: quillmesh conflicts %s\n", doc)
			break
		}
	}
	return nil
}
