package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var place, lift bool
	command := addClientCommand(&cobra.Command{
		Use: "legal-hold DOC", Short: "Show, place or lift a hold that keeps a document and its history", Args: cobra.ExactArgs(1),
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) (err error) {
		doc, held := args[0], place
		switch {
		case place:
			err = c.PlaceLegalHold(ctx, doc)
		case lift:
			err = c.LiftLegalHold(ctx, doc)
		default:
			held, err = c.OnLegalHold(ctx, doc)
		}
		if err != nil {
			return err
		}
		if held {
			fmt.Println(doc, "is on legal hold.")
		} else {
			fmt.Println(doc, "is not on legal hold.")
		}
		return nil
	})
	// --place keeps a document and all its history. Off so that the bare command only reports; turn it on when the document must be preserved. Not
	// measured; see journal/decisions/erasing.md.
	command.Flags().BoolVar(&place, "place", false, "refuse to erase the document or its named versions, and keep all its history")
	// --lift lets the document be erased again. Off so that the bare command only reports; turn it on when that duty ends. Not measured; see
	// journal/decisions/erasing.md.
	command.Flags().BoolVar(&lift, "lift", false, "end the hold")
	command.MarkFlagsMutuallyExclusive("place", "lift")
}
