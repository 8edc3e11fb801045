package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var change client.Amendment
	var external, internal bool
	command := &cobra.Command{
		Use: "amend-comment DOC ID", Args: cobra.ExactArgs(2),
		Short: "Reword or share your own comment or reply, or make anyone's internal",
	}
	flags := addClientCommand(command, usualTimeout, func(ctx context.Context, c *client.Client, args []string) (err error) {
		if external || internal {
			change.External = &external
		}
		if change.Revision, err = revisionOf(ctx, c, args[0], args[1]); err != nil {
			return err
		}
		if err = c.Amend(ctx, args[0], args[1], change); isInDoubt(err) {
			return fmt.Errorf("%w\nThe change may have been made. Look at: quillmesh comments %s", err, args[0])
		}
		return err
	}).Flags()
	flags.StringVar(&change.Text, "text", "", "its new `words`")
	// --external and --internal say who may read it. Both are off because a change of words should keep its audience. See journal/decisions/what-goes-out.md.
	flags.BoolVar(&external, "external", false, "let it go to the other side in a Word file")
	flags.BoolVar(&internal, "internal", false, "keep it from the other side")
	command.MarkFlagsOneRequired("text", "external", "internal")
	command.MarkFlagsMutuallyExclusive("external", "internal")

	addClientCommand(&cobra.Command{
		Use: "delete-comment DOC ID", Args: cobra.ExactArgs(2),
		Short: "Delete your own or an agent's reply, or such a comment with its replies",
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) error {
		return c.DeleteComment(ctx, args[0], args[1])
	})
}

func revisionOf(ctx context.Context, c *client.Client, doc, id string) (int, error) {
	comments, err := client.All(c.Comments(ctx, doc, client.ReadOptions{Fresh: true}))
	if err != nil {
		return 0, err
	}
	for _, comment := range comments.Items {
		for _, remark := range append(comment.Replies, comment.Remark) {
			if remark.ID == id {
				return remark.Revision, nil
			}
		}
	}
	return 0, errors.New("there is no such comment: see quillmesh comments " + doc)
}
