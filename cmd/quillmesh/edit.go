package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var (
		r     client.Replacement
		patch client.Patch
	)
	command := &cobra.Command{
		Use: "edit DOC", Short: "Make one edit, by quotation or by offset, and print its acknowledgement", Args: cobra.ExactArgs(1),
		Example: `  quillmesh edit contract --old "may terminate" --new "shall terminate"
  quillmesh edit contract --at 0 --delete 5 --new "Draft" --base VERSION`,
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		return editDoc(ctx, c, args[0], r, patch)
	}).Flags()
	flags.StringVar(&r.Old, "old", "", "the words to replace, which must occur once")
	flags.StringVar(&r.New, "new", "", "the words to put in")
	flags.IntVar(&patch.At, "at", 0, "the offset to edit at, instead of --old")
	flags.IntVar(&patch.Delete, "delete", 0, "how many characters to delete there")
	flags.Int64Var(&r.Tokens, "tokens", 0, "what the edit costs the pool")
	flags.StringVar((*string)(&r.Mode), "mode", "merge", "merge, suggest or if_unchanged")
	flags.StringVar(&r.Reason, "reason", "", "why, for reviewers and the history")
	flags.StringVar(&r.Base, "base", "", "the version that you read (default: the newest); needed with --delete")
	flags.StringVar(&r.ID, "id", "", "the edit's ID, to send an earlier edit again")
	command.MarkFlagsOneRequired("old", "at")
	command.MarkFlagsMutuallyExclusive("old", "at")
	command.MarkFlagsMutuallyExclusive("old", "delete")
}

func editDoc(ctx context.Context, c *client.Client, doc string, r client.Replacement, patch client.Patch) (err error) {
	if !utf8.ValidString(r.Old) || !utf8.ValidString(r.New) {
		return errors.New("--old and --new must be UTF-8")
	}
	if r.Base == "" && patch.Delete > 0 {
		return errors.New("--delete needs --base, the version that you counted in (read --json prints it): " +
			"in a newer text the same offsets may be someone else's words")
	}
	if r.Base == "" {
		now, err := c.Read(ctx, doc, client.ReadOptions{Range: &client.Range{}, Fresh: true})
		if err != nil {
			return err
		}
		r.Base = now.Version
	}
	var ack client.Ack
	patch.Insert = r.New
	if r.Old != "" {
		ack, err = c.Replace(ctx, doc, r)
	} else {
		ack, err = c.Edit(ctx, doc, client.Edit{ID: r.ID, Base: r.Base, Tokens: r.Tokens, Mode: r.Mode, Reason: r.Reason, Patches: []client.Patch{patch}})
	}
	switch refusal, _ := errors.AsType[*client.Error](err); {
	case err == nil && ack.State == client.StateOutdated:
		return errors.Join(printJSONLine(ack), errors.New("the words have changed since the base, so the edit was not applied: it stays as an outdated suggestion"))
	case err == nil:
		return printJSONLine(ack)
	case isInDoubt(err):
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

// isInDoubt reports whether a request that failed may have taken effect all the same.
func isInDoubt(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return err != nil && (!refused || refusal.Status >= 500 || refusal.Uncertain)
}
