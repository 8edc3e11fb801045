package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/redline"
)

func init() {
	var filter client.HistoryFilter
	var part client.Range
	var asJSON bool
	flags := addClientCommand(&cobra.Command{
		Use: "history DOC", Short: "List who changed what, newest first", Args: cobra.ExactArgs(1),
	}, time.Hour, func(ctx context.Context, c *client.Client, args []string) error {
		var options client.ReadOptions
		if part != (client.Range{To: math.MaxInt32}) {
			options.Range = &part
		}
		filter.Runs = !asJSON
		return printList(c.History(ctx, args[0], filter, options), asJSON, printHistoryEntry)
	}).Flags()
	flags.StringVar(&filter.Author, "author", "", "only this author's changes")
	flags.IntVar(&part.From, "from", 0, "only the changes that made the text from this offset on")
	flags.IntVar(&part.To, "to", math.MaxInt32, "and up to this one")
	// --suggestions shows what was proposed and never applied. Off because that did not change the text; turn it on to see all that an author
	// tried. Not measured; journal/decisions/history-index.md is about the history.
	flags.BoolVar(&filter.Suggestions, "suggestions", false, "also the suggestions that were rejected or outdated")
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print a line of JSON for each edit, without joining keystrokes or shortening long passages")
}

func printHistoryEntry(e client.HistoryEntry) {
	state := e.State
	if e.DecidedBy != "" {
		state += fmt.Sprintf(" by %q", e.DecidedBy)
	}
	fmt.Printf("%s, %s, version %s\n", byline(e.Byline), state, e.Version)
	for _, p := range e.Patches {
		fmt.Printf("  %q becomes %q\n", abridged(p.Deleted), abridged(p.Inserted))
	}
	if e.Reason != "" {
		fmt.Printf("  because: %q\n", e.Reason)
	}
	if e.Rejection != "" {
		fmt.Printf("  rejected because: %q\n", e.Rejection)
	}
}

// abridged keeps an import or a long paste from filling the screen. The JSON has all of it.
func abridged(words string) string {
	const most = 200
	length := utf8.RuneCountInString(words)
	if length <= 2*most {
		return words
	}
	return fmt.Sprintf("%s… (%d characters in all)", clause.Head(words, most), length)
}

var errBadMoment = errors.New("give a time such as 2027-01-05T10:00:00Z, or how long ago, such as 90m")

// parseMoment takes a time, or how long ago it was.
func parseMoment(value string) (time.Time, error) {
	if ago, err := time.ParseDuration(value); err == nil {
		return time.Now().Add(-ago), nil
	}
	moment, err := time.Parse(time.RFC3339, value)
	if err != nil {
		return moment, errBadMoment
	}
	return moment, nil
}

func readEarlier(ctx context.Context, c *client.Client, doc, when string) (client.PastText, error) {
	moment, err := parseMoment(when)
	if err != nil {
		return c.ReadVersion(ctx, doc, when)
	}
	return c.ReadAsOf(ctx, doc, moment)
}

// showWayBack changes nothing, because a command deletes only words that its user has seen.
func showWayBack(ctx context.Context, c *client.Client, doc string, past client.PastText) error {
	now, err := c.Read(ctx, doc, client.ReadOptions{Fresh: true})
	if err != nil {
		return err
	}
	for _, change := range redline.Compare(now.Text, past.Text, 0, time.Now().Add(time.Second)) {
		fmt.Printf("at %d: %q becomes %q\n", change.At, change.Deleted, change.Inserted)
	}
	if err := showNotesOnWayBack(ctx, c, doc, now, past); err != nil {
		return err
	}
	fmt.Println("Formatting, numbering and tables, which are not listed here, would also be as they were then.")
	return fmt.Errorf("nothing has been changed. To make these changes, run: quillmesh earlier %s %s --restore --base %s", doc, past.Version, now.Version)
}

func init() {
	var restore bool
	var base string
	flags := addClientCommand(&cobra.Command{
		Use: "earlier DOC VERSION|TIME", Short: "Print an earlier version, or go back to it", Args: cobra.ExactArgs(2),
		Example: "  quillmesh earlier contract 2027-01-05T10:00:00Z\n  quillmesh earlier contract 90m --restore",
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		past, err := readEarlier(ctx, c, args[0], args[1])
		switch {
		case err != nil:
		case !restore:
			if past.Stale {
				fmt.Fprintln(os.Stderr, "This site is stale: the document may have been erased elsewhere.")
			}
			_, err = fmt.Print(past.Text)
		case base == "":
			err = showWayBack(ctx, c, args[0], past)
		default:
			_, err = c.GoBack(ctx, args[0], base, past.Version)
		}
		return err
	}).Flags()
	// --restore brings an earlier text back. Off because that deletes others' later work; turn it on once you have read what it would change. Not
	// measured; see journal/bugs/0.2/clients-6.md.
	flags.BoolVar(&restore, "restore", false, "make the document read like that again, by one edit; without --base, only show what that would change")
	flags.StringVar(&base, "base", "", "the version of the present text that you have read; what others have written since is kept")

	var since string
	revert := &cobra.Command{Use: "revert DOC AUTHOR", Short: "Suggest undoing what an author has done", Args: cobra.ExactArgs(2)}
	addClientCommand(revert, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		moment, err := parseMoment(since)
		if err != nil {
			return err
		}
		ids, err := c.Revert(ctx, args[0], args[1], moment)
		if isInDoubt(err) {
			return fmt.Errorf("%w\nThe suggestions may have been made. Before you repeat this, look at: quillmesh suggestions %s", err, args[0])
		}
		for _, id := range ids {
			fmt.Println(id)
		}
		return err
	}).Flags().StringVar(&since, "since", "", "a `time`, or how long ago")
	revert.MarkFlagRequired("since")
}
