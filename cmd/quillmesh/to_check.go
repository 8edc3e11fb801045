package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var asJSON bool
	// --json gives output that a program can read. Off because people read this; turn it on in scripts. Not measured; no journal entry.
	addClientCommand(&cobra.Command{
		Use: "to-check DOC", Short: "List the notes, links and references that edits have left in doubt", Args: cobra.ExactArgs(1),
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		now, err := announceBase(ctx, c, args[0], "To confirm, place or remove them")
		if err != nil {
			return err
		}
		return printList(c.ToCheck(ctx, args[0], now), asJSON, printItem)
	}).Flags().BoolVar(&asJSON, "json", false, "print a line of JSON for each")

	addCheck(&cobra.Command{Use: "confirm DOC ITEM...", Short: "Take items off the list to check, as they are", Args: cobra.MinimumNArgs(2)}, client.Confirm)
	addCheck(&cobra.Command{Use: "remove DOC ITEM...", Short: "Remove items to check from the document", Args: cobra.MinimumNArgs(2)}, client.Remove)
	addPlace()
}

func printItem(item client.ItemToCheck) {
	fmt.Printf("%s, %s, %s (%s)", item.ID, item.Kind, item.State, item.Reason)
	if item.At != nil {
		fmt.Printf(" at %d", *item.At)
	}
	if item.Edit != "" {
		fmt.Printf(", after the edit %q", item.Edit)
	}
	fmt.Printf("\n  %q\n", item.Text)
	for _, rival := range item.Rivals {
		fmt.Printf("  someone else wrote %q, which confirming discards\n", rival)
	}
	if item.Value != "" {
		fmt.Printf("  would read %q\n", item.Value)
	}
}

func addBaseOfItems(command *cobra.Command) *string {
	base := command.Flags().String("base", "", `the version that "quillmesh to-check" named`)
	command.MarkFlagRequired("base")
	return base
}

func addCheck(command *cobra.Command, check func(item string) client.Check) {
	base := addBaseOfItems(command)
	addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		checking := client.Checking{Base: *base}
		for _, item := range args[1:] {
			checking.Checks = append(checking.Checks, check(item))
		}
		return sendChecking(ctx, c, args[0], checking)
	})
}

func addPlace() {
	command := &cobra.Command{
		Use: "place DOC ITEM", Short: "Give an item to check a place in the text", Args: cobra.ExactArgs(2),
		Example: `  quillmesh place contract 17 --after "within 30 days." --base VERSION`,
	}
	base := addBaseOfItems(command)
	after := command.Flags().String("after", "", "the `words` that a note or a picture is to follow, some of the clause that a reference is to name, or some of the paragraph that a table's stray lines are to join")
	on := command.Flags().String("on", "", "the `words` that a link or a field is to have")
	command.MarkFlagsOneRequired("after", "on")
	command.MarkFlagsMutuallyExclusive("after", "on")
	addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		found, err := c.Search(ctx, args[0], *after+*on, client.SearchOptions{ReadOptions: client.ReadOptions{At: *base}, MatchCase: true, Limit: 2})
		if err != nil {
			return err
		}
		if len(found.Matches) != 1 {
			return errors.New("those words must occur exactly once: check them, or quote more")
		}
		check := client.Place(args[1], found.Matches[0].To)
		if *on != "" {
			check = client.PlaceOn(args[1], found.Matches[0].From, found.Matches[0].To)
		}
		return sendChecking(ctx, c, args[0], client.Checking{Base: *base, Checks: []client.Check{check}})
	})
}

func sendChecking(ctx context.Context, c *client.Client, doc string, checking client.Checking) error {
	ack, err := c.Check(ctx, doc, checking)
	if isInDoubt(err) {
		return fmt.Errorf("%w\nThe change may have been made. Look at: quillmesh to-check %s", err, doc)
	}
	if err == nil {
		fmt.Printf("For any others, give --base %s\n", ack.Version)
	}
	return err
}
