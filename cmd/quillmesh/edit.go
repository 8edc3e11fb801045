package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/clause"
	"quillmesh.dev/quillmesh/internal/redline"
)

func init() {
	var (
		r     client.Replacement
		patch client.Patch
	)
	command := &cobra.Command{
		Use: "edit DOC", Short: "Make one edit, by quotation or by offset, and print its acknowledgement", Args: cobra.ExactArgs(1),
		Example: `  quillmesh edit contract --old "may terminate" --new "shall terminate"
  quillmesh edit contract --at 0 --delete 5 --new "Draft"`,
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		return editDoc(ctx, c, args[0], r, patch)
	}).Flags()
	flags.StringVar(&r.Old, "old", "", "the words to replace, which must occur once")
	flags.StringVar(&r.New, "new", "", "the words to put in")
	flags.IntVar(&patch.At, "at", 0, "the offset to edit at, instead of --old")
	flags.IntVar(&patch.Delete, "delete", 0, "how many characters to delete there")
	flags.Int64Var(&r.Tokens, "tokens", 0, "what the edit costs the pool")
	flags.StringVar(&r.Base, "base", "", "the version that you read (default: the newest)")
	flags.StringVar(&r.ID, "id", "", "the edit's ID, to send an earlier edit again")
	command.MarkFlagsOneRequired("old", "at")
	command.MarkFlagsMutuallyExclusive("old", "at")
	command.MarkFlagsMutuallyExclusive("old", "delete")
}

func editDoc(ctx context.Context, c *client.Client, doc string, r client.Replacement, patch client.Patch) (err error) {
	if !utf8.ValidString(r.Old) || !utf8.ValidString(r.New) {
		return errors.New("--old and --new must be UTF-8")
	}
	if r.Base == "" {
		now, err := c.Read(ctx, doc, client.ReadOptions{Range: &client.Range{}})
		if err != nil {
			return err
		}
		r.Base = now.Version
	}
	var ack client.Ack
	if patch.Insert = r.New; r.Old != "" {
		ack, err = c.Replace(ctx, doc, r)
	} else {
		ack, err = c.Edit(ctx, doc, client.Edit{ID: r.ID, Base: r.Base, Tokens: r.Tokens, Patches: []client.Patch{patch}})
	}
	switch refusal, refused := errors.AsType[*client.Error](err); {
	case err == nil:
		return printJSONLine(ack)
	case !refused || refusal.Status >= 500 || refusal.Uncertain:
		return fmt.Errorf("%w\nThe edit may have been applied. To find out, repeat the command with --id %s --base %s", err, ack.ID, r.Base)
	case refusal.Code == client.Ambiguous:
		var places strings.Builder
		for _, m := range refusal.Matches {
			fmt.Fprintf(&places, "\n  --at %d --delete %d: %q", m.From, m.To-m.From, m.Before+m.Text+m.After)
		}
		return fmt.Errorf("the old words occur more than once: quote more of them, or choose a place, with --base %s%s", r.Base, &places)
	}
	return err
}

func init() {
	var replace bool
	command := &cobra.Command{Use: "import DOC FILE", Short: "Create a document from a UTF-8 file, or from standard input for -", Args: cobra.ExactArgs(2)}
	addClientCommand(command, time.Minute, func(ctx context.Context, c *client.Client, args []string) error {
		text, err := readTextFile(args[1])
		if err != nil {
			return err
		}
		version, err := setText(ctx, c, args[0], text, replace)
		if err == nil {
			fmt.Printf("%s has %d characters at version %s\n", args[0], utf8.RuneCountInString(text), version)
		}
		return err
	}).Flags().BoolVar(&replace, "replace", false, "if the document has other text, edit the words that differ")
}

func readTextFile(path string) (string, error) {
	read := os.ReadFile
	if path == "-" {
		read = func(string) ([]byte, error) { return io.ReadAll(os.Stdin) }
	}
	bytes, err := read(path)
	if err == nil && !utf8.Valid(bytes) {
		err = fmt.Errorf("%s is not UTF-8 text: convert it first", path)
	}
	return string(bytes), err
}

// editRoom is how much to put in one edit, so that it stays under 16 MiB however JSON escapes it.
const editRoom = 2 << 20

// setText makes a document hold a text, and returns the version that does. It goes on from
// wherever an earlier run stopped. Without replace, it may only add to the end.
func setText(ctx context.Context, c *client.Client, doc, text string, replace bool) (string, error) {
	if _, err := c.Create(ctx, doc); err != nil {
		return "", err
	}
	for {
		now, err := c.Read(ctx, doc, client.ReadOptions{Fresh: true})
		if err != nil || now.Text == text {
			return now.Version, err
		}
		var changes []redline.Change
		if rest, begun := strings.CutPrefix(text, now.Text); begun {
			changes = []redline.Change{{At: now.Length, Inserted: rest}}
		} else if replace {
			changes = redline.Compare(now.Text, text, 0, time.Now().Add(5*time.Second))
		} else {
			return "", fmt.Errorf("%s already has other text: choose another name, or give --replace", doc)
		}
		patches, all := fitPatches(changes)
		ack, err := c.Edit(ctx, doc, client.Edit{Base: now.Version, Patches: patches})
		if err != nil || all {
			return ack.Version, err
		}
	}
}

// fitPatches takes as much of the changes as one edit holds.
func fitPatches(changes []redline.Change) (patches []client.Patch, all bool) {
	const overhead = 10 // a patch's own JSON, in the same worst-case units
	room := editRoom
	for _, change := range changes {
		insert := clause.Head(change.Inserted, room)
		patches = append(patches, client.Patch{At: change.At, Delete: utf8.RuneCountInString(change.Deleted), Insert: insert})
		if room -= utf8.RuneCountInString(insert) + overhead; room <= 0 {
			return patches, false
		}
	}
	return patches, true
}
