package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"quillmesh.dev/quillmesh/client"
)

func init() {
	var named string
	var yes bool
	flags := addClientCommand(&cobra.Command{
		Use: "erase DOC", Short: "Erase a document, or one named version, at every site and for good", Args: cobra.ExactArgs(1),
		Long: `Erase a document with its named versions, history, suggestions and comments. Its name cannot be used again.
The ledger keeps its rows. Backups that were taken by hand before still hold the text.`,
	}, usualTimeout, func(ctx context.Context, c *client.Client, args []string) (err error) {
		switch {
		case !yes:
			return errors.New("this cannot be undone: add --yes to go ahead")
		case named != "":
			err = c.DeleteVersion(ctx, args[0], named)
		default:
			err = c.Erase(ctx, args[0])
		}
		if err == nil {
			fmt.Println("Erased. Each site clears its files within 5 minutes of hearing of it.")
		}
		return err
	}).Flags()
	flags.Func("named", "erase only the version of this `name`", func(name string) error {
		if name == "" {
			return errors.New("give the version's name") // An empty variable in a script must not erase the whole document.
		}
		named = name
		return nil
	})
	// --yes lets the erasure go ahead. Off because it cannot be undone; turn it on once you have checked the name. Not measured; see
	// journal/decisions/erasing.md.
	flags.BoolVar(&yes, "yes", false, "confirm that it is to be erased for good")
}
