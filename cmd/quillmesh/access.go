package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/access"
)

func init() {
	addShareCommand()
	addWallCommand()
	command := &cobra.Command{
		Use: "credentials", Short: "List the credentials that nodes have issued or been shown", Args: cobra.NoArgs,
		Long: `List, as JSON, the credentials that nodes have issued through single sign-on, or been shown.
All that "quillmesh credential" has made, used or not, are in issued.ndjson beside the keys.`,
	}
	addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, _ []string) error {
		return printWholeList(c.Credentials(ctx))
	})
}

func addShareCommand() {
	var share client.Share
	var end string
	command := &cobra.Command{
		Use: "share DOC", Short: "List a document's shares, make one, or end one", Args: cobra.ExactArgs(1),
		Example: "  quillmesh share lease --group tax --role editor",
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		switch {
		case end != "":
			return endShare(ctx, c, args[0], end)
		case share.Name == "" && share.Group == "":
			return printWholeList(c.Shares(ctx, args[0]))
		}
		share.ID = strings.ToLower(rand.Text()[:12])
		fmt.Println(share.ID) // First, since a share whose answer is lost may still have been made.
		return replaceShare(ctx, c, args[0], share)
	}).Flags()
	flags.StringVar(&share.Name, "name", "", "share it with this person or agent")
	flags.StringVar(&share.Group, "group", "", "share it with this group")
	flags.StringVar(&share.Role, "role", "reader", "reader, suggester or editor")
	flags.StringVar(&end, "end", "", "the ID of a share to end, with any that repeat it")
	command.MarkFlagsMutuallyExclusive("name", "group", "end")
}

// replaceShare makes a share, and then ends those that give the same person or group another role, since the highest counts.
func replaceShare(ctx context.Context, c *client.Client, doc string, share client.Share) error {
	if err := c.Share(ctx, doc, share); err != nil {
		return err
	}
	all, err := c.Shares(ctx, doc)
	whom := func(s client.Share) []access.Subject { return access.Subjects([]string{s.Name}, []string{s.Group}) }
	for _, old := range all.Items {
		if old.Role != share.Role && slices.Equal(whom(old), whom(share)) {
			err = errors.Join(err, c.Unshare(ctx, doc, old.ID))
		}
	}
	return err
}

// endShare also ends those that give the same person or group the same role, or their access would go on.
func endShare(ctx context.Context, c *client.Client, doc, id string) error {
	all, err := c.Shares(ctx, doc)
	if i := slices.IndexFunc(all.Items, func(s client.Share) bool { return s.ID == id }); i >= 0 {
		for _, twin := range all.Items {
			if ended := all.Items[i]; twin.ID != id && twin.Role == ended.Role && twin.Name == ended.Name && twin.Group == ended.Group {
				err = errors.Join(err, c.Unshare(ctx, doc, twin.ID))
			}
		}
	}
	return errors.Join(err, c.Unshare(ctx, doc, id))
}

func addWallCommand() {
	var wall client.Wall
	var lift bool
	parts := []string{"docs", "name", "group", "reason", "here"}
	command := &cobra.Command{
		Use: "wall [ID]", Short: "List the ethical walls, raise one, or lift one", Args: cobra.MaximumNArgs(1),
		Long:    "A wall never changes, and its ID cannot be used again. To alter one, raise another and then lift the first.",
		Example: "  quillmesh wall acme-1 --docs 'acme-*' --name ann --group litigation --reason 'acted for the other side'",
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		switch {
		case len(args) == 0 && (lift || slices.ContainsFunc(parts, command.Flags().Changed)):
			return errors.New("give the wall's ID")
		case len(args) == 0:
			return printWholeList(c.Walls(ctx))
		case lift:
			return c.LiftWall(ctx, args[0])
		}
		wall.ID = args[0]
		spread, err := c.RaiseWallAndDescribe(ctx, wall)
		if err == nil {
			printSpread(spread)
		}
		if err == nil && !wall.Here { // A site that is cut off cannot list the documents.
			warnOfUnmatched(ctx, c, wall.Docs)
		}
		return err
	}).Flags()
	addHereFlag(flags, &wall.Here)
	flags.Func("docs", "the matter: `names`, and prefixes that end in \"*\"", addTo(&wall.Docs))
	flags.Func("name", "a `person` or agent to keep out; may be repeated", addTo(&wall.Names))
	flags.StringArrayVar(&wall.Groups, "group", nil, "a group to keep out; may be repeated")
	flags.StringVar(&wall.Reason, "reason", "", "for other administrators to read")
	// --lift lets someone back in. Off so that a slip shuts out and never lets in; turn it on when the wall has ended. Not measured; see
	// journal/decisions/walls.md.
	flags.BoolVar(&lift, "lift", false, "lift the wall")
	for _, part := range parts { // A wall is lifted whole, never for one name.
		command.MarkFlagsMutuallyExclusive(part, "lift")
	}
}

// addTo reads a flag that is a list with commas. An empty one is refused, since the wall would silently lack what was meant.
func addTo(list *[]string) func(string) error {
	return func(value string) error {
		if value == "" {
			return errors.New("it is empty")
		}
		*list = append(*list, strings.Split(value, ",")...)
		return nil
	}
}

func printWholeList[T any](list client.Page[T], err error) error {
	return printList(func(yield func(client.Page[T], error) bool) { yield(list, err) }, true, nil)
}
