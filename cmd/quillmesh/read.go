package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	options, asJSON := client.ReadOptions{Range: &client.Range{}}, false
	command := &cobra.Command{Use: "read DOC", Short: "Print a document, or a range of it", Args: cobra.ExactArgs(1)}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		if !command.Flags().Changed("to") {
			options.Range.To = math.MaxInt
		}
		doc, err := c.Read(ctx, args[0], options)
		if err != nil {
			return err
		}
		if asJSON {
			return printJSONLine(doc)
		}
		if doc.Stale {
			fmt.Fprintf(os.Stderr, "quillmesh: %s is stale, and may lack the last %d ms of edits\n", doc.Site, doc.StalenessMS)
		}
		if _, err = fmt.Print(doc.Text); err != nil {
			return err
		}
		return tellOfStaleReferences(ctx, c, args[0], doc.Version, *options.Range)
	}).Flags()
	flags.IntVar(&options.Range.From, "from", 0, "start at this character")
	flags.IntVar(&options.Range.To, "to", 0, "stop before this character")
	flags.StringVar(&options.At, "at", "", "read exactly this version")
	// --fresh rules out a text that lacks an acknowledged edit. Off because it waits for another site, and fails at one that is cut off; turn it
	// on before acting on what others wrote. Its gain was not measured; see journal/decisions/staying-fresh.md.
	flags.BoolVar(&options.Fresh, "fresh", false, "include every edit acknowledged anywhere so far")
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print the version and staleness too, as JSON")
}

func init() {
	var name string
	var word client.WordOptions
	command := &cobra.Command{
		Use: "export DOC FILE", Short: "Write a document to a .docx or a text file, with every edit acknowledged so far", Args: cobra.ExactArgs(2),
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) (err error) {
		if err := checkFormat(args[1]); err != nil {
			return err
		}
		if isWordFile(args[1]) && name != "" {
			return errors.New("a named version keeps only its text: export it to a name that does not end in .docx")
		}
		if isWordFile(args[1]) {
			return exportWord(ctx, c, args[0], args[1], word)
		}
		if word != (client.WordOptions{}) {
			return errors.New("--clean, --force and --internal are for Word files. A text file has all the text, even words that Word would hide: to send the agreed text, export to a .docx")
		}
		var doc client.Document
		if name != "" {
			doc.Text, err = c.ReadNamed(ctx, args[0], name)
		} else if doc, err = c.Read(ctx, args[0], client.ReadOptions{Fresh: true}); err == nil {
			doc.Text, err = exportedText(ctx, c, args[0], doc)
		}
		if err != nil {
			return err
		}
		if err := saveExport(ctx, args[1], []byte(doc.Text)); err != nil {
			return err
		}
		if name == "" {
			fmt.Fprintf(os.Stderr, "To bring changes back, import the file with --replace --base %s\n", doc.Version)
		}
		return nil
	}).Flags()
	flags.StringVar(&name, "named", "", "export this named version instead")
	// --clean gives a final text. Off because a draft in negotiation needs its tracked changes; turn it on to sign. --force gives it with conflicts
	// open, and is off because their wordings run together. --internal is off because that file must stay in the firm. See journal/decisions/what-goes-out.md.
	flags.BoolVar(&word.Clean, "clean", false, "write only the agreed text to a .docx, with no tracked changes and no comments")
	flags.BoolVar(&word.Force, "force", false, "with --clean, write it even while a conflict is open")
	flags.BoolVar(&word.Internal, "internal", false, "write the firm's own .docx, with internal comments, reasons and outdated suggestions")
	command.MarkFlagsMutuallyExclusive("clean", "internal")
}

// saveExport leaves any earlier file alone unless it can write the whole of the new one.
func saveExport(ctx context.Context, path string, content []byte) error {
	if path == "-" {
		_, err := os.Stdout.Write(content)
		return err
	}
	if found, err := os.Stat(path); err == nil && !found.Mode().IsRegular() { // such as /dev/stdout
		return os.WriteFile(path, content, 0o600)
	}
	if linked, err := filepath.EvalSymlinks(path); err == nil {
		path = linked
	}
	return saveWhole(ctx, path, func(_ context.Context, to io.Writer) error {
		_, err := to.Write(content)
		return err
	})
}

func init() {
	var since string
	command := &cobra.Command{Use: "watch DOC", Short: "Print a document's changes as they happen, a line of JSON each", Args: cobra.ExactArgs(1)}
	addClientCommand(command, 0, func(ctx context.Context, c *client.Client, args []string) error {
		if following, err := printChanges(ctx, c, args[0], since); ctx.Err() == nil || !following {
			return err
		}
		return nil // Ctrl-C or --timeout is how a watch ends.
	}).Flags().StringVar(&since, "since", "", "start from this version rather than from now")
}

// silenceLimit is well beyond the second within which a node sends a watcher some event.
const silenceLimit = 3 * time.Second

// printChanges also reports whether some node was still answering at the end.
func printChanges(ctx context.Context, c *client.Client, doc, since string) (following bool, _ error) {
	if since == "" {
		now, err := c.Read(ctx, doc, client.ReadOptions{Range: &client.Range{}})
		if err != nil {
			return false, err
		}
		since = now.Version
	}
	var heard time.Time
	for event, err := range c.Watch(ctx, doc, since) {
		if err == nil {
			heard = time.Now()
		}
		switch line := map[string]any{"event": event.Kind, "version": event.Version}; {
		case err != nil:
		case event.Kind == client.Change:
			line["edits"] = event.Edits
			err = printJSONLine(line)
		case event.Kind == client.Reset:
			line["text"] = event.Text
			err = printJSONLine(line)
		case event.Stale:
			line["stale"], line["staleness_ms"] = true, event.StalenessMS
			err = printJSONLine(line)
		}
		if err != nil {
			return time.Since(heard) < silenceLimit, err
		}
	}
	return true, nil
}

func printJSONLine(v any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(v)
}
